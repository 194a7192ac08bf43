#include "net/socket_options.hpp"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <optional>
#include <string>

namespace bellows::net {
namespace {

/// What a socket that began with that congestion control ends up with. Nothing if it is not
/// allowed.
std::optional<std::string> tuned_from(const std::string& first) {
  const int tcp = socket(AF_INET, SOCK_STREAM, 0);
  const bool is_set = setsockopt(tcp, IPPROTO_TCP, TCP_CONGESTION, first.data(), first.size()) == 0;
  tune_connected(tcp);
  std::array<char, 17> name{};
  socklen_t size = name.size() - 1;
  getsockopt(tcp, IPPROTO_TCP, TCP_CONGESTION, name.data(), &size);
  close(tcp);
  return is_set ? std::optional<std::string>(name.data()) : std::nullopt;
}

TEST(SocketOptions, ReplaceBbr) {
  const auto tuned = tuned_from("bbr");
  if (!tuned) GTEST_SKIP() << "this machine has no BBR";
  EXPECT_TRUE(tuned == "cubic" || tuned == "reno") << *tuned;
}

TEST(SocketOptions, KeepAnyOtherCongestionControl) {
  EXPECT_EQ(tuned_from("reno"), "reno");
}

}  // namespace
}  // namespace bellows::net
