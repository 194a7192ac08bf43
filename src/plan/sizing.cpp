#include "plan/sizing.hpp"

#include <algorithm>
#include <cmath>

#include "base/check.hpp"
#include "plan/release.hpp"

namespace bellows::plan {
namespace {

/// The part of a link that carries tiles. Headers, halos and the pacing's headroom take the rest.
constexpr double kUsable = 0.85;

// In shares of the state.
constexpr double kLeastMemory = 2;  ///< Live tiles, with their halos and working copies.
constexpr double kAmpleMemory = 5;  ///< Also two saves, each with its second copies.

/// Of each frame: its owner's and its keeper's, and one more while it is replaced or moved.
constexpr double kFrameCopies = 3;

double node_bytes_per_s(const JobShape& job) {
  const double link = job.link_bytes_per_s * kUsable;
  return job.carried_bytes_per_s > 0 ? std::min(link, job.carried_bytes_per_s) : link;
}

/// For `bytes` to go from `senders` nodes to `receivers`, all of them through the uplinks.
Seconds crossing_s(const JobShape& job, double bytes, std::uint32_t senders,
                   std::uint32_t receivers) {
  const double uplinks = job.nodes / job.oversubscription * job.link_bytes_per_s * kUsable;
  return bytes / std::min(std::min(senders, receivers) * node_bytes_per_s(job), uplinks);
}

Seconds save_s(const JobShape& job, double bytes) {
  return kUneven * crossing_s(job, bytes, job.nodes, job.nodes);
}

}  // namespace

Reclaim size_reclaim(const JobShape& job, std::uint32_t leavers) {
  BELLOWS_CHECK(leavers < job.nodes);
  const std::uint32_t survivors = job.nodes - leavers;
  Reclaim reclaim{.leavers = leavers,
                  .new_step_s = job.step_s * job.nodes / survivors,
                  .share_bytes = job.state_bytes / survivors};
  const double shares = job.memory_bytes / reclaim.share_bytes;
  const double ample =
      (kAmpleMemory * job.state_bytes + kFrameCopies * job.frame_bytes) / survivors;
  reclaim.scratch_bytes = std::max(0.0, ample - job.memory_bytes);
  reclaim.fit = ample <= job.memory_bytes ? Fit::kInMemory
                : shares >= kLeastMemory  ? Fit::kSpills
                                          : Fit::kNo;
  if (leavers == 0) return reclaim;

  Drain drain{
      .step_s = job.step_s, .new_step_s = reclaim.new_step_s, .step_left_s = job.step_s / 2};
  const Seconds hindrance = (kUneven - 1) * job.state_bytes / job.nodes / node_bytes_per_s(job);
  const double moved = (job.state_bytes + job.frame_bytes) * leavers / job.nodes;
  drain.leaving = static_cast<double>(leavers) / job.nodes;
  drain.seeding_s = crossing_s(job, moved, leavers, survivors) + (drain.repairs() ? 0 : hindrance);
  if (survivors > 1) {
    // A frame is sent again only if its tile has a new keeper, as when either holder leaves.
    const double saved =
        job.state_bytes + job.frame_bytes * std::min(1.0, 2.0 * leavers / job.nodes);
    drain.saving_s =
        std::max(crossing_s(job, saved, job.nodes, survivors) + hindrance, save_s(job, saved));
  }
  reclaim.time = estimate_release(drain);
  return reclaim;
}

Sizing size_job(const JobShape& job, Seconds deadline_s) {
  Sizing sizing{.save_s = save_s(job, job.state_bytes),
                .frames_s = save_s(job, job.frame_bytes),
                .deepest = size_reclaim(job, 0)};
  // A save starts at a boundary, once the one before it is whole.
  sizing.steps_per_save = std::max(1.0, std::ceil(sizing.save_s / job.step_s));
  // Two nodes must stay, or there is nowhere for a second copy.
  for (std::uint32_t leavers = 1; leavers + 2 <= job.nodes; ++leavers) {
    const Reclaim reclaim = size_reclaim(job, leavers);
    if (reclaim.fit == Fit::kNo || reclaim.time.released > deadline_s) break;
    sizing.deepest = reclaim;
  }
  return sizing;
}

}  // namespace bellows::plan
