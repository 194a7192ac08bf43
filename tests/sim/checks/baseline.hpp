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

  /// A newcomer that crawls cannot be told from a slow machine. So one that has crawled `since` may
  /// set the pace, but only up to what the job would take without it: as it did before a grow, or
  /// with its tiles on the others in a drain.
  Seconds with_crawlers(Seconds since) const;

 private:
  Seconds without(const Holdings& holdings, const std::set<NodeId>& crawlers) const;

  Cluster& cluster_;
  std::map<std::uint64_t, Holdings> layouts_;
  std::map<NodeId, Seconds> before_;  ///< The baseline when each was first given tiles.
  std::set<NodeId> drained_onto_;
};

}  // namespace bellows::sim
