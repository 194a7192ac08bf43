#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "net/reactor.hpp"
#include "net/tcp.hpp"
#include "support/temp_folder.hpp"

namespace bellows::net {

inline wire::Message numbered(std::uint64_t number, std::size_t size = 0) {
  wire::Message message;
  message.mutable_news()->set_version(number);
  message.mutable_news()->mutable_packed()->assign(size, static_cast<char>('a' + number % 26));
  return message;
}

/// A transport, and all that it has given so far.
struct End {
  explicit End(const TcpOptions& options)
      : transport(make_tcp_transport(options)), peer{options.id, transport->address()} {}

  void poll(Seconds timeout = 0) {
    for (Event& event : transport->poll(timeout)) {
      if (auto* arrival = std::get_if<Arrival>(&event)) {
        arrivals.push_back(std::move(*arrival));
      } else {
        failures.push_back(std::get<LinkFailure>(event));
      }
    }
  }

  std::unique_ptr<Transport> transport;
  wire::Peer peer;
  std::vector<Arrival> arrivals;
  std::vector<LinkFailure> failures;
};

/// Polls the ends in turn until `done`. The limit is only there to end a test that has failed.
[[nodiscard]] inline bool run_until(const std::vector<End*>& ends,
                                    const std::function<bool()>& done) {
  const Clock::time_point give_up = from_now(60);
  while (!done()) {
    if (Clock::now() > give_up) return false;
    for (End* end : ends) end->poll(0.0002);
  }
  return true;
}

class NetTest : public ::testing::Test {
 protected:
  TcpOptions options() const {
    TcpOptions made = tcp_options(credentials_, {});
    made.listen = "";
    made.failure_timeout = 60;
    return made;
  }

  const testing::TempFolder job_;
  const Credentials credentials_ = create_credentials(job_.path());
};

}  // namespace bellows::net
