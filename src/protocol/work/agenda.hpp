#pragma once

#include <map>
#include <optional>
#include <vector>

#include "protocol/work/move/feeds.hpp"
#include "protocol/work/move/shadows.hpp"
#include "protocol/work/tiles/share.hpp"

namespace bellows::protocol {

/// What the order has this node compute. Work writes it.
struct ComputeState {
  std::shared_ptr<const wire::Layout> layout;  ///< In force; null if it predates this node.
  std::vector<TileId> owned;
  Step step = kNoStep;        ///< Of the order's cursor.
  Step horizon = 0;           ///< That the order lets tiles reach.
  std::optional<Step> reach;  ///< While the order brakes: how far they have promised to go at most.
  Seconds began_at = 0;
  std::map<Step, SharedCursor> cursors;  ///< Back to the oldest shadow's.
};

/// Says which tile computes next, while tiles are moving or kernels are long. A kernel cannot be
/// interrupted, so one that starts late, or in the way of another, lengthens the superstep by most
/// of its cost.
class Agenda {
 public:
  Agenda(const Context& context, const ComputeState& compute, const Replicas& replicas,
         const Feeds& feeds, const Shadows& shadows, const Share& share)
      : context_(context),
        compute_(compute),
        replicas_(replicas),
        feeds_(feeds),
        shadows_(shadows),
        share_(share) {}

  /// Chooses the order of this superstep's long kernels.
  void begin();
  /// As Replicas::Rules.
  std::optional<Run> next_run(const Replica& replica) const;
  Seconds earliest_start(const Replica& replica, const Run& run) const;

 private:
  bool is_owned(TileId tile) const {
    return compute_.layout && owner_of(*compute_.layout, tile) == context_.self();
  }
  std::int64_t rank_as_owner(const Replica& replica) const;
  std::int64_t rank_as_shadow(const Replica& replica) const;
  std::int64_t place_among_long(const Replica& replica) const;
  Seconds yields_until(const Replica& replica) const;
  bool may_start(const Replica& replica, const Run& run) const;
  bool leaves_time_for_own_tiles(const Replica& shadow, Seconds step_s) const;

  const Context& context_;
  const ComputeState& compute_;
  const Replicas& replicas_;
  const Feeds& feeds_;
  const Shadows& shadows_;
  const Share& share_;
  Seconds long_cost_ = kNever;
  Seconds longest_ = 0;
  bool keeps_order_ = false;
};

}  // namespace bellows::protocol
