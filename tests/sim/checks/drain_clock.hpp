#pragma once

#include <compare>
#include <map>
#include <set>
#include <vector>

#include "sim/world/cluster.hpp"

namespace bellows::sim {

/// How soon the leavers can be free, by the scenario's link rates and kernel times. It takes from
/// the job which tiles go where and how large their seeds are, and none of its estimates.
class DrainClock : public Watcher {
 public:
  explicit DrainClock(Cluster& cluster) : cluster_(cluster) {}

  void on_delivery(NodeId from, const Process& to, const wire::Message& message) override;
  void on_record(const wire::Record& before, const wire::Record& written) override;
  void on_fault(const Fault& fault) override;

  /// If the job stands still while the seeds cross, so that there is nothing to replay.
  Seconds soonest() const;
  /// If a superstep has only `spare` for replaying those that the shadows missed.
  Seconds soonest_with(Seconds spare) const;

 private:
  struct Move {
    TileId tile = 0;
    NodeId from = 0;
    NodeId to = 0;
    auto operator<=>(const Move&) const = default;
  };
  /// The seeds that one plan added.
  struct Leg {
    Seconds not_before = 0;
    std::set<Move> moves;
  };

  void plan(const wire::Record& record);
  Seconds seeded_at() const;
  Seconds time_to_seed(const std::set<Move>& moves) const;
  double missed() const;
  double seed_bytes(TileId tile) const;

  Cluster& cluster_;
  std::map<std::pair<NodeId, std::uint64_t>, TileId> pulls_;
  std::map<TileId, std::uint64_t> seed_bytes_;
  std::set<Move> moves_;
  std::vector<Leg> legs_;
  bool starts_afresh_ = true;
  Seconds disturbed_until_ = 0;
  Seconds queued_s_ = 0;  ///< What was on the wire already.
  Seconds step_before_s_ = 0;
  Seconds step_s_ = 0;  ///< Before or after, whichever is slower.
};

}  // namespace bellows::sim
