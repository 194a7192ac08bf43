#include "protocol/coordinator/resize/shortcut.hpp"

#include <algorithm>

#include "protocol/coordinator/tuning.hpp"

namespace bellows::protocol {
namespace {

/// What the slowest future owner needs. All of these err high, since being late costs more.
struct Needs {
  Seconds old_step_s = 0;
  Seconds new_step_s = 0;
  Seconds seeding_s = 0;  ///< For all the seeds, and for those that have yet to come.
  Seconds seeding_left_s = 0;
  Seconds replay_s = 0;  ///< To be level at the next boundary.
};

/// A node prices a shadow low until it has timed one like it. The plan does not.
Seconds backlog_of(const Conditions& job, const Follower& follower) {
  const double by_plan =
      follower.settled_load_s > 0 ? job.planned_step_s / follower.settled_load_s : 1;
  return std::clamp(by_plan, 1.0, 1 / tuning::kUntimedCost) *
         std::max(0.0, follower.finish_s - job.elapsed_s);
}

Needs needs_of(const Conditions& job, std::span<const Follower> followers) {
  Needs needs{.old_step_s = std::max({job.step_s, job.busiest_s, job.mean_busiest_s}),
              .new_step_s = std::max(job.planned_step_s, job.step_s),
              .seeding_s = job.least_seeding_s,
              .seeding_left_s =
                  job.seeding_left_s < kNever ? job.seeding_left_s : job.least_seeding_left_s};
  needs.replay_s = needs.seeding_left_s;
  for (const auto& follower : followers) {
    needs.new_step_s = std::max({needs.new_step_s, follower.load_s, follower.settled_load_s});
    needs.replay_s = std::max(needs.replay_s, backlog_of(job, follower) + follower.missed_s);
    if (follower.seeding_s < kNever)
      needs.seeding_s = std::max(needs.seeding_s, follower.seeding_s);
  }
  return needs;
}

bool is_unproven(const Follower& follower) {
  return follower.is_newcomer && !follower.has_matched;
}

bool is_unfit(const Ruling::Each& ruled) {
  return ruled.verdict == Verdict::kSilent || ruled.verdict == Verdict::kTooSlow;
}

/// Not before it must: the job gives the usual way as long as leaves time in hand. If that way
/// still looks like being in time, it keeps only enough for a superstep that was misjudged.
bool is_time_for_one(const Conditions& job, const Ruling& ruling, const Needs& needs) {
  // To stand still is no help against a wire that is too slow.
  if (needs.new_step_s <= job.stall_budget_s || needs.seeding_left_s > 2 * needs.new_step_s)
    return false;
  const Seconds to_boundary_s = std::max(needs.replay_s, needs.new_step_s - job.elapsed_s);
  const Seconds usual_s = to_boundary_s + (ruling.commits ? 0 : needs.new_step_s);
  const bool looks_late = usual_s + job.stall_budget_s > job.time_left_s;
  if (ruling.commits && !looks_late) return false;
  const Seconds for_errors_s = std::min(tuning::kTimeToTell * job.release_within_s,
                                        tuning::kStepsToLeave * needs.new_step_s);
  const Seconds in_hand_s = looks_late ? tuning::kTimeInHand * job.release_within_s : for_errors_s;
  // One more superstep may have begun by the time that this is asked again.
  const Seconds shortcut_s =
      std::min(needs.old_step_s + needs.seeding_s, needs.replay_s + needs.new_step_s);
  return shortcut_s + in_hand_s > job.time_left_s;
}

void bar_the_unproven(std::span<const Follower> followers, Ruling& ruling) {
  for (std::size_t i = 0; i < followers.size(); ++i)
    ruling.followers[i].bars_shortcut = is_unproven(followers[i]);
}

}  // namespace

Shortcut choose_shortcut(const Conditions& job, std::span<const Follower> followers,
                         const Ruling& ruling, Shortcut taken,
                         const std::function<bool()>& can_spare_newcomers) {
  if (std::ranges::any_of(ruling.followers, is_unfit)) return Shortcut::kNone;
  const Needs needs = needs_of(job, followers);
  if (taken == Shortcut::kNone && !is_time_for_one(job, ruling, needs)) return Shortcut::kNone;
  // If they are needed, the last resort would give them tiles with no check at all.
  if (std::ranges::any_of(followers, is_unproven) && can_spare_newcomers())
    return Shortcut::kBarred;
  const Seconds seed_again_s = std::max(0.0, needs.old_step_s - job.elapsed_s) + needs.seeding_s;
  // Nothing can catch a wrong leaver once it has gone, so a comparison is worth all but the last
  // moments, and even one more superstep.
  if (taken < Shortcut::kSeedAgain && !std::ranges::all_of(followers, &Follower::has_matched)) {
    const Seconds spare_s =
        job.time_left_s - tuning::kTimeToTell * job.release_within_s - 2 * tuning::kExitMargin;
    if (!job.stands_still && spare_s > needs.old_step_s + needs.seeding_s) return Shortcut::kNone;
    if (spare_s > seed_again_s) return Shortcut::kReplay;
  }
  return std::max(taken, seed_again_s < needs.replay_s ? Shortcut::kSeedAgain : Shortcut::kReplay);
}

void take_shortcut(Shortcut shortcut, const Conditions& job, std::span<const Follower> followers,
                   Ruling& ruling) {
  if (shortcut == Shortcut::kBarred) return bar_the_unproven(followers, ruling);
  const auto is_level = [](const Follower& it) {
    return it.is_seeded && it.is_caught_up && it.is_current;
  };
  ruling.stands_still = true;
  ruling.commits = job.stands_still && std::ranges::all_of(followers, is_level);
  // Shadows that replay need this superstep's usual wait anyway, and the next would be charged it.
  ruling.waits = shortcut == Shortcut::kReplay && !std::ranges::all_of(followers, is_level);
  ruling.needs_a_step = false;
  ruling.seeding_outlasts_step = true;
  ruling.seeds_first_s = 0;
}

void await_a_kernel(const Conditions& job, std::span<const Follower> followers, Seconds kernel_s,
                    const std::function<bool()>& can_spare_newcomers, Ruling& ruling) {
  if (!ruling.commits || std::ranges::all_of(followers, &Follower::has_matched)) return;
  if (job.time_left_s == kNever) {
    ruling.commits = false;
    return;
  }
  if (job.stands_still || ruling.stands_still || std::ranges::none_of(followers, is_unproven))
    return;
  const Seconds spare_s = job.time_left_s - (tuning::kStepsToLeave + 1) * kernel_s;
  const bool may_wait = spare_s > tuning::kTimeInHand * job.release_within_s;
  const bool has_waited = job.seeded_for_s > tuning::kTimeToTell * job.release_within_s;
  const Seconds seeding_s = job.age_s - job.seeded_for_s;
  if ((has_waited || !may_wait) && spare_s > 2 * seeding_s + job.stall_budget_s &&
      can_spare_newcomers())
    bar_the_unproven(followers, ruling);
  ruling.commits = !may_wait;
}

}  // namespace bellows::protocol
