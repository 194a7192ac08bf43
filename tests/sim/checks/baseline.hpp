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

 private:
  Cluster& cluster_;
  std::map<std::uint64_t, Holdings> layouts_;
};

}  // namespace bellows::sim
