#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "grid/engine.hpp"
#include "wire/peer.hpp"

namespace bellows::protocol {

/// Carries faces between owners, without the protocol's thread at either end.
///
/// It is only a short cut, and judges nobody. A face that it takes either arrives, or is given back
/// within seconds, or both, and in no order. The protocol then sends it as a message, and so it is
/// the messages that find out about a link that is cut or crawls.
class Channels {
 public:
  struct Returned {
    NodeId to = 0;
    std::uint64_t era = 0;
    std::vector<grid::Face> faces;
  };

  /// Is called on any thread, even on several at once. Says whether Node::advance() is due.
  using Receiver = std::function<bool(std::uint64_t era, std::vector<grid::Face> faces)>;

  virtual ~Channels() = default;

  /// In place of any before, to which calls may still be under way.
  virtual void deliver_to(Receiver receiver) = 0;

  /// On any thread, and it never waits. False if there is no channel to that node just now, and
  /// then `faces` are left as they were.
  virtual bool send(const wire::Peer& to, std::uint64_t era, std::vector<grid::Face>& faces) = 0;

  /// What it has given up on; Node::advance() is called when there is some. With `all`, it first
  /// gives up on every face that is not known to have arrived.
  virtual std::vector<Returned> take_back(bool all) = 0;
};

}  // namespace bellows::protocol
