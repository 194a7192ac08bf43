#pragma once

#include <set>
#include <utility>

#include "sim/world/cluster.hpp"

namespace bellows::sim {

/// How soon the leavers can be free, by the scenario's link rates and kernel times. It takes from
/// the job only which tiles go where, and none of its estimates.
class DrainClock : public Watcher {
 public:
  explicit DrainClock(Cluster& cluster);

  void on_record(const wire::Record& before, const wire::Record& written) override;
  void on_fault(const Fault& fault) override;

  /// If the job may stall for as long as it likes.
  Seconds soonest() const;
  /// If no superstep may stall by more than `limit`.
  Seconds soonest_with_stalls_of(Seconds limit) const;

 private:
  using Move = std::pair<TileId, NodeId>;

  void plan(const wire::Layout& from, const wire::Resize& drain);
  Seconds time_to_seed(const wire::Layout& from, const std::set<Move>& moves) const;
  double time_missed(const wire::Layout& from, const std::set<Move>& moves) const;
  double seed_bytes(TileId tile) const;

  Cluster& cluster_;
  std::set<Move> moves_;
  std::uint64_t drain_ = 0;
  bool starts_afresh_ = true;
  Seconds seeded_at_ = 0;
  Seconds step_s_ = 0;
  double missed_s2_ = 0;  ///< Seconds of crossing times seconds of kernel, at the worst receiver.
};

}  // namespace bellows::sim
