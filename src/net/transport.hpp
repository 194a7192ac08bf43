#pragma once

#include <memory>
#include <string>
#include <variant>
#include <vector>

#include "base/types.hpp"
#include "protocol/carrier.hpp"
#include "wire/message.pb.h"
#include "wire/peer.hpp"

namespace bellows::net {

class ChannelSet;

struct Arrival {
  wire::Peer from;
  wire::Lane lane = wire::Lane::kControl;
  wire::Message message;
};

/// Messages to a node may have been lost, and those still queued for it on that lane are dropped.
struct LinkFailure {
  NodeId node = 0;
  wire::Lane lane = wire::Lane::kControl;
  wire::Suspicion::Sign sign = wire::Suspicion::RESET;
  std::string why;
  bool of_chunks =
      false;  ///< It was the carrier's connection, so chunks were lost and no messages.
};

using Event = std::variant<Arrival, LinkFailure>;

/// How one incarnation of a node reaches the others. This is all that another fabric, such as UCX,
/// would have to provide. For one thread, and nothing happens outside poll() and drain().
class Transport {
 public:
  virtual ~Transport() = default;

  /// Where others reach this node. It means nothing outside the transport.
  virtual const std::string& address() const = 0;

  /// Messages to one peer on one lane arrive in order, or poll() gives a LinkFailure.
  virtual void send(const wire::Peer& to, wire::Lane lane, const wire::Message& message) = 0;

  /// For the bytes of tiles. What it has to tell comes from poll() too. It outlives the transport,
  /// idle.
  virtual std::shared_ptr<protocol::Carrier> carrier() = 0;

  /// For faces, likewise.
  virtual std::shared_ptr<ChannelSet> channels() = 0;

  /// Drops the connections to a node and what is queued on them, with no LinkFailure.
  virtual void disconnect(NodeId node) = 0;

  /// Sends and receives until there are events, the doorbell rings, or `timeout` has passed. A
  /// batch is bounded, and the control lane comes first in it. For the first `doze` seconds the
  /// thread need not be woken for what arrives.
  virtual std::vector<Event> poll(Seconds timeout, Seconds doze = 0) = 0;

  /// Sends what is queued, for at most `timeout`, and discards what arrives.
  virtual void drain(Seconds timeout) = 0;
};

}  // namespace bellows::net
