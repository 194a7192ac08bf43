#pragma once

#include "plan/planner.hpp"

namespace bellows::plan {

/// A node that sends all its state has a few receivers, which are busy with others in turn.
inline constexpr double kUneven = 1.25;
/// The kept save is moved only if the leavers own less than this share.
inline constexpr double kMostRepaired = 0.3;

/// The few figures on which the time of a release depends.
struct Drain {
  Seconds seeding_s = 0;  ///< For the seeds to cross the busiest link.
  Seconds saving_s = 0;   ///< The same for the second copies; zero without a save.
  double leaving = 1;     ///< The leavers' share of the state, if the kept save can be moved.
  Seconds step_s = 0;
  Seconds new_step_s = 0;   ///< A superstep on the nodes that stay.
  Seconds step_left_s = 0;  ///< Of the one under way.
  Seconds debt_s = 0;  ///< Of a shadow that is too costly for its node to have waited for untimed.

  bool repairs() const { return leaving < kMostRepaired; }
};

ReleaseEstimate estimate_release(const Drain& drain);

}  // namespace bellows::plan
