#pragma once

#include <map>
#include <optional>
#include <vector>

#include "protocol/core/context.hpp"

namespace bellows::protocol {

/// Passes tallies and reports up the tree.
class Gather {
 public:
  explicit Gather(Context& context) : context_(context) {}

  void view_changed();
  void receive(NodeId from, wire::Tally tally);
  void receive(wire::Reports reports);

  /// This node's own share. Era, shape and layout_known are filled in here.
  void set_own(wire::Tally own);

  void advance();

  /// At the root: all working members combined, or null until each has sent one for this shape.
  const wire::Tally* total() const { return total_ ? &*total_ : nullptr; }
  /// At the root: those that have come since the last call.
  std::map<NodeId, wire::Report> take_reports();

 private:
  std::optional<wire::Tally> combine() const;
  void send_tally();
  void queue(wire::Report report);
  void send_reports();

  Context& context_;
  NodeId parent_ = 0;
  std::vector<NodeId> working_children_;
  wire::Tally own_;
  std::map<NodeId, wire::Tally> heard_;
  bool stale_ = true;
  std::optional<wire::Tally> total_;
  Seconds next_heartbeat_ = 0;

  std::map<NodeId, wire::Report> reports_;
  std::uint64_t reported_serial_ = 0;
  Seconds next_repeat_ = 0;
  Seconds next_batch_ = 0;
};

}  // namespace bellows::protocol
