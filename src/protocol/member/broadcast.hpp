#pragma once

#include <memory>

#include "protocol/core/context.hpp"
#include "protocol/member/courier.hpp"

namespace bellows::protocol {

/// Passes the record and the order down the tree.
class Broadcast {
 public:
  explicit Broadcast(Context& context) : context_(context), courier_(context) {}

  /// Takes a record as this node's view, unless it has a newer one.
  void adopt(wire::Record record);
  void adopt(wire::Order order);

  void receive(const wire::Peer& from, const wire::News& news);
  void receive(wire::Order order);
  void signed_by(NodeId node) { courier_.signed_by(node); }

  /// Sends the whole record, to a child that could not read a delta.
  void tell(const wire::Peer& peer);
  /// Tells a node that it is out.
  void dismiss(const wire::Peer& peer);

  void advance();
  /// No heartbeat has come all the way from the coordinator for a failure timeout.
  bool is_adrift() const;
  /// This node is the coordinator, and hears its members.
  void anchor() { anchored_at_ = context_.now(); }

 private:
  void adopt(std::shared_ptr<const View> view, const wire::News* received);
  void forward(const View* previous, const wire::News* received);
  void dismiss_holders(const wire::Record& previous);
  void dismiss_released_below(NodeId node, const View& previous);
  void send_order(NodeId child, bool is_bare = false);
  void send_orders();
  void ask_for_record(wire::Peer peer);

  Context& context_;
  Courier courier_;
  Seconds next_heartbeat_ = 0;
  Seconds next_repeat_ = -kNever;  ///< Until then, heartbeats carry only the time.
  Seconds anchored_at_ = context_.now();
  wire::Peer asked_;  ///< For the whole record.
  Seconds ask_again_at_ = 0;
};

}  // namespace bellows::protocol
