#pragma once

#include <cstdint>
#include <map>
#include <utility>

#include "protocol/core/context.hpp"

namespace bellows::protocol {

/// Passes reports and inventories up the tree: this node's own, and those from below.
class Relay {
 public:
  explicit Relay(Context& context) : context_(context) {}

  void receive(wire::Reports reports);
  void queue(wire::Inventory inventory);
  void advance();

  /// At the root: those that have come since the last call.
  std::map<NodeId, wire::Report> take_reports();
  std::map<NodeId, wire::Inventory> take_inventories();

 private:
  void queue(wire::Report report);
  void send(NodeId parent);

  Context& context_;
  std::map<NodeId, wire::Report> reports_;
  std::map<NodeId, wire::Inventory> inventories_;
  std::uint64_t reported_serial_ = 0;
  std::pair<std::uint64_t, NodeId> path_;  ///< The shape, and the parent in it.
  Seconds next_repeat_ = 0;
  Seconds next_batch_ = 0;
};

}  // namespace bellows::protocol
