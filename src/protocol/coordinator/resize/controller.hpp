#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "protocol/core/tuning.hpp"

// The one rule by which a resize is steered. It is a pure function of what has been measured.
//
// A shadow that is behind the job has a *debt*: the compute that it has yet to make up. Spare time
// pays that for nothing. Without any, the job must wait at a boundary, and nothing else lengthens a
// superstep.
namespace bellows::protocol {

/// Phases differ, so the superstep under way may be far from an average one.
struct StepTimes {
  Seconds now_s = 0;      ///< With the shadows that there are so far.
  Seconds settled_s = 0;  ///< With no resize: before it or after it, whichever is longer.
};

/// How one future owner is getting on. Times of a superstep count from its beginning.
struct Follower {
  bool is_newcomer = false;
  bool is_heard = false;    ///< Of late. If not, the rest may be from a node that has died since.
  bool is_current = false;  ///< What it says is about the superstep under way.
  bool is_seeded = false;
  bool is_checked = false;     ///< Every shadow has matched its owner.
  bool is_caught_up = false;   ///< Those that are seeded have run the superstep.
  bool is_needed = false;      ///< The tiles do not fit on the nodes that are faster.
  bool is_known_slow = false;  ///< It has been as slow time after time, so it is not sick.
  double slowdown = 0;         ///< Its kernels' times over their owners'. Zero if not known.
  Seconds load_s = 0;          ///< A superstep of all that is live on it now.
  Seconds settled_load_s = 0;  ///< The same before or after the resize, whichever is longer.
  Seconds finish_s = 0;        ///< When it will have caught up.
  Seconds lag_s = 0;           ///< How far the faces that are forwarded to it are behind.
  Seconds seeding_s = 0;       ///< What all its seeds would take again, and what one would.
  Seconds one_seed_s = 0;
  Seconds missed_s = 0;      ///< The debt of the seeds that are still on their way.
  bool has_matched = false;  ///< Enough shadows have, in a kernel of the program's.
  /// Its two loads in the superstep under way, once any of that has been timed.
  std::optional<StepTimes> this_step;
};

/// The job and the resize, as far as the rule needs to know them.
struct Conditions {
  Seconds stall_budget_s = 0;
  Seconds release_within_s = 0;
  Seconds step_s = 0;                ///< Until the barrier, usually.
  Seconds busiest_s = 0;             ///< What the busiest node computed in the last superstep.
  Seconds mean_busiest_s = 0;        ///< The same over several, since phases differ.
  bool is_layout_new = false;        ///< So those three are of another layout.
  Seconds elapsed_s = 0;             ///< Of the superstep under way.
  bool is_wave = false;              ///< Only newcomers receive tiles, and nobody waits to leave.
  bool has_time_to_spare = false;    ///< By the plan, the receivers will.
  Seconds planned_step_s = 0;        ///< Zero if the plan was made before any tile was timed.
  Seconds age_s = 0;                 ///< Since the resize began.
  Seconds seeding_left_s = kNever;   ///< At the rate so far, once that can be told.
  Seconds least_seeding_left_s = 0;  ///< If the links were full.
  Seconds least_seeding_s = 0;       ///< The same, from the beginning.
  Seconds seeded_for_s = 0;          ///< Since the last seed came; zero until then.
  Seconds time_left_s = kNever;      ///< Until a leaver whose tiles these are is due.
  /// Supersteps to come before an early cut, whose copies the seeds are to be.
  std::optional<Step> steps_to_cut;
  bool stands_still = false;  ///< The job has stopped at a boundary for this resize.
  Seconds recent_lag_s = 0;   ///< The most that any follower has had of late.
  /// `step_s` and `busiest_s` for the phase under way, if they may be another's.
  std::optional<StepTimes> this_phase;
  Seconds overrun_s = 0;    ///< By which the next superstep may be longer than is foreseen.
  double phase_weight = 1;  ///< Of an average superstep: what can be counted on for this one.
};

enum class Verdict : std::uint8_t {
  kSilent,
  kSeeding,
  kBehind,
  kReady,
  kTooSlow,  ///< It would slow the job down, for good or by more than the budget.
};

struct Ruling {
  struct Each {
    Verdict verdict = Verdict::kSilent;
    Seconds debt_s = 0;          ///< Beyond what its spare time will pay in one superstep.
    bool starts_afresh = false;  ///< New seeds are quicker than replay.
    bool bars_shortcut = false;  ///< A newcomer that there is no more time to check.
  };

  /// How old a seed may grow on its way, which limits how many are in flight.
  Seconds seed_age_s = 0;
  /// How long the superstep under way may take, if its boundary `waits`.
  Seconds longest_step_s = 0;
  bool waits = false;
  /// How much of that a working node may take over its own tiles, for the sake of its shadows.
  Seconds longest_work_s = 0;
  /// How long it may take if the commit is made now, which may be later than was foreseen.
  Seconds to_commit_s = 0;
  /// How long it may take while a leaver waits only for all to hear of its drain's commit.
  Seconds to_switch_s = 0;
  /// If so, owners compute a tile before they seed it, and its shadow need not replay that.
  bool seeding_outlasts_step = false;
  /// If not, they seed it first, as far as a superstep this long allows.
  Seconds seeds_first_s = 0;
  /// The deadline leaves time to send seeds again, to the same nodes or to others.
  bool may_seed_again = false;
  bool commits = false;
  /// The deadline cannot be met within the stall budget, so the job is to stop until the commit.
  bool stands_still = false;
  /// It stands, and all shadows are level with it. One more superstep would let them be checked.
  bool needs_a_step = false;
  Seconds stall_s = 0;            ///< To be expected of the first superstep after a commit now.
  Seconds affordable_load_s = 0;  ///< For a newcomer.
  std::vector<Each> followers;
};

/// A newcomer that is much slower than the owners of its shadows, and so may be sick.
bool is_suspect(const Follower& follower);

Ruling rule(const Conditions& job, std::span<const Follower> followers);

}  // namespace bellows::protocol
