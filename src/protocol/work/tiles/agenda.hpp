#pragma once

#include <functional>
#include <span>

#include "protocol/work/tiles/replicas.hpp"

namespace bellows::protocol {

/// Shares a node's threads among kernels that are long. A kernel cannot be interrupted, so one that
/// starts late, or in the way of another, lengthens the superstep by most of its cost.
class Agenda {
 public:
  /// Shorter kernels cannot make a stall that matters, in whatever order they run.
  static constexpr Seconds kShort = 0.1;

  Agenda(Context& context, const Replicas& replicas);

  /// Chooses the order of a superstep that began at that time, among the replicas that will run in
  /// it.
  void begin(Seconds at, const std::function<bool(TileId)>& runs);

  bool is_long(const Replica& replica) const { return replica.cost >= long_cost_; }
  /// Among the long ones. The lowest goes first, and all fit in 32 bits.
  std::int64_t place(const Replica& replica) const;

  /// Until when the free threads are better kept for tiles that should go before this
  /// one but are still being copied, or lack a face.
  Seconds yields_until(const Replica& replica,
                       const std::function<bool(const Replica&)>& is_due) const;

  /// Whether the `owned` tiles can still finish this superstep, and then the next, each within
  /// `step_s`, if `shadow` starts now. One that `may_end_now` no longer waits for this node.
  bool has_room_for(const Replica& shadow, std::span<const TileId> owned, Step step, Seconds step_s,
                    bool may_end_now) const;

 private:
  Context& context_;
  const Replicas& replicas_;
  const std::uint32_t threads_;
  Seconds began_at_ = 0;
  Seconds long_cost_ = kNever;
  Seconds longest_ = 0;
  bool keeps_order_ = false;
};

}  // namespace bellows::protocol
