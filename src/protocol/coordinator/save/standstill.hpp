#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <tuple>

#include "protocol/coordinator/state/coordinator_state.hpp"

namespace bellows::protocol {

/// Finds a goal that has stopped getting on, whatever the cause. While it stays open, no other save
/// can begin. Nodes limit their own waits for copies, but not in a resize, and none of them can
/// tell that the catalog has not heard of what it holds.
class Standstill {
 public:
  explicit Standstill(CoordinatorState& state) : state_(state) {}

  /// To be called often for an open goal. Says what it lacks, once it should be given up.
  std::optional<std::string> review(const wire::Goal& goal, const wire::GoalTally& tally);

 private:
  struct Look {
    Seconds at = 0;
    Step step = 0;
    std::uint32_t revision = 0;
    std::tuple<bool, bool, std::size_t> reached;  ///< By the tally, and the catalog's copies.
  };

  std::string describe(const wire::Goal& goal, const wire::GoalTally& tally) const;

  CoordinatorState& state_;
  std::map<std::uint64_t, Look> looks_;  ///< The last at each cut.
  Seconds sent_at_ = -kNever;            ///< When a superstep last carried bytes of a save.
  int times_ = 0;  ///< Each doubles the patience, in case the job is only very slow.
};

}  // namespace bellows::protocol
