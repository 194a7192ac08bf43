#pragma once

#include <memory>
#include <vector>

#include "protocol/core/context.hpp"

namespace bellows::protocol {

/// Passes the record and the order down the tree.
class Broadcast {
 public:
  explicit Broadcast(Context& context) : context_(context) {}

  /// Takes a record as this node's view, unless it has a newer one.
  void adopt(wire::Record record);
  void adopt(wire::Order order);

  void receive(const wire::Peer& from, const wire::News& news);
  void receive(const wire::Peer& from, wire::Order order);

  /// Sends the whole record: to a child that is behind, or to a node that should know it is out.
  void tell(const wire::Peer& peer);

  void advance();

 private:
  void adopt(std::shared_ptr<const View> view, const wire::News* received);
  void forward(const View* previous, const wire::News* received);
  void send_order(NodeId child);
  void ask_for_record(const wire::Peer& from);

  Context& context_;
  std::vector<NodeId> children_;
  Seconds next_heartbeat_ = 0;
  Seconds behind_since_ = kNever;
};

}  // namespace bellows::protocol
