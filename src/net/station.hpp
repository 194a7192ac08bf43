#pragma once

#include <array>
#include <memory>
#include <string>
#include <vector>

#include "net/frames.hpp"
#include "net/reactor.hpp"
#include "net/tcp.hpp"
#include "net/tls.hpp"

namespace bellows::net {

/// What all the connections of one TCP transport share.
struct Station {
  /// Used only within one connection's turn, so that an idle connection has no buffers.
  struct Scratch {
    std::array<char, kBatchBytes> received;
    std::array<char, kBatchBytes + TlsSession::kCarriedBytes> opened;
    Bytes sealed;
  };

  explicit Station(const TcpOptions& chosen)
      : options(chosen), tls(chosen.credentials), reactor(chosen.doorbell) {}

  const TcpOptions options;
  const TlsContext tls;
  Reactor reactor;
  std::string address;
  const std::unique_ptr<Scratch> scratch = std::make_unique_for_overwrite<Scratch>();
  std::vector<Event> events;  ///< For the next poll() to give.
};

}  // namespace bellows::net
