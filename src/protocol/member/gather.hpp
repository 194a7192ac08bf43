#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "protocol/core/context.hpp"

namespace bellows::protocol {

/// Passes tallies up the tree, in each of its shapes that is in use.
class Gather {
 public:
  explicit Gather(Context& context) : context_(context) {}

  void view_changed();
  void receive(NodeId from, wire::Tally tally);

  /// This node's own share. Era, shape and layout_known are filled in here.
  void set_own(wire::Tally own);

  void advance();

  /// At the root: all working members combined, by the newest shape in which each has sent a
  /// tally. Null if there is none.
  const wire::Tally* total() const;

 private:
  /// Of one shape. Mixing two could miss a subtree, or count it twice.
  struct Count {
    std::map<NodeId, wire::Tally> heard;
    std::optional<wire::Tally> total;
    bool is_stale = true;
    NodeId told = 0;
    Seconds next_heartbeat = 0;
    Seconds next_repeat = -kNever;  ///< Until then, heartbeats are bare.
  };

  std::optional<wire::Tally> combine(const Place& place, const Count& count) const;
  void advance(const Place& place, Count& count);

  Context& context_;
  wire::Tally own_;
  std::map<std::uint64_t, Count> counts_;
};

}  // namespace bellows::protocol
