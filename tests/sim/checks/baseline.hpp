#pragma once

#include <map>
#include <set>

#include "sim/checks/step_time.hpp"

namespace bellows::sim {

/// What a superstep would take undisturbed, in whichever is slower of the layouts that are in force
/// and those that are being moved to.
class Baseline {
 public:
  explicit Baseline(Cluster& cluster) : cluster_(cluster) {}

  void on_record(const wire::Record& written);
  void forget_layouts_before(std::uint64_t number);

  /// With every machine in good health.
  Seconds nominal() const;

  /// One that has crawled `since` its resize began may keep the job as slow as it was before. It
  /// may make it slower only in a drain whose other nodes cannot hold the tiles: the job must then
  /// run on that machine as it is, or stop.
  Seconds with_crawlers(Seconds since) const;

 private:
  bool can_do_without(const Holdings& holdings, const std::set<NodeId>& crawlers) const;

  Cluster& cluster_;
  std::map<std::uint64_t, Holdings> layouts_;
  std::map<NodeId, Seconds> before_;  ///< The baseline when each was first given tiles.
  std::set<NodeId> drained_onto_;
};

}  // namespace bellows::sim
