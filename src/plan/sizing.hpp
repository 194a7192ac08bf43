#pragma once

#include <cstdint>

#include "plan/planner.hpp"

// What a job can expect of a site, before either exists. It assumes an even load, like nodes, and
// leavers that are spread over the racks.
namespace bellows::plan {

struct JobShape {
  double state_bytes = 0;
  double frame_bytes = 0;  ///< Of stored frames, beside that. They can all spill.
  std::uint32_t nodes = 0;
  double link_bytes_per_s = 0;  ///< As on the wire, each way.
  double oversubscription = 1;  ///< A rack's links together, over its uplink.
  double memory_bytes = 0;      ///< Of one node.
  Seconds step_s = 0;
  double carried_bytes_per_s = 0;  ///< Measured, of one node's lanes. Zero if they fill any link.
};

enum class Fit {
  kInMemory,
  kSpills,  ///< Saved copies go to the scratch disk, which is taken to keep up with the link.
  kNo,
};

struct Reclaim {
  std::uint32_t leavers = 0;
  ReleaseEstimate time;
  Seconds new_step_s = 0;
  double share_bytes = 0;  ///< Of the state, for each node that stays.
  Fit fit = Fit::kNo;
  double scratch_bytes = 0;  ///< What each of those may spill, at the most.
};

struct Sizing {
  Seconds save_s = 0;                ///< For every second copy to cross, but for frames.
  Seconds frames_s = 0;              ///< For theirs, which cross once.
  std::uint64_t steps_per_save = 0;  ///< At the most frequent.
  Reclaim deepest;                   ///< That fits, and is released within the deadline.
};

/// `leavers` must be fewer than the nodes.
Reclaim size_reclaim(const JobShape& job, std::uint32_t leavers);

Sizing size_job(const JobShape& job, Seconds deadline_s);

}  // namespace bellows::plan
