#include "net/address.hpp"

#include <gtest/gtest.h>
#include <ifaddrs.h>
#include <net/if.h>

namespace bellows::net {
namespace {

bool has_a_network() {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) return false;
  bool has_one = false;
  for (const ifaddrs* at = first; at != nullptr; at = at->ifa_next) {
    has_one = has_one || (at->ifa_addr != nullptr && at->ifa_addr->sa_family == AF_INET &&
                          (at->ifa_flags & (IFF_RUNNING | IFF_LOOPBACK)) == IFF_RUNNING);
  }
  freeifaddrs(first);
  return has_one;
}

TEST(Address, ANameThatDebianGivesToLoopbackMeansTheMachinesOwnAddress) {
  // No literal to us, but the resolver makes 127.0.1.1 of it, as /etc/hosts does of a host name.
  EXPECT_EQ(local_address("127.0.257").is_loopback(), !has_a_network());
  EXPECT_TRUE(local_address("127.0.1.1").is_loopback());
  EXPECT_TRUE(local_address("localhost").is_loopback());
}

}  // namespace
}  // namespace bellows::net
