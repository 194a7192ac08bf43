#include "protocol/coordinator/resize/pace.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "plan/planner.hpp"
#include "protocol/coordinator/resize/premise.hpp"
#include "protocol/coordinator/resize/tuning.hpp"
#include "protocol/coordinator/save/early_cut.hpp"
#include "protocol/coordinator/state/backlogs.hpp"

namespace bellows::protocol {
namespace {

constexpr const char* kStandsStill =
    "a deadline is near, so the job stands still until its shadows are ready";

}  // namespace

void Pace::review() {
  const auto& resizes = state_.context.record().resizes();
  const auto& order = state_.order();
  std::erase_if(courses_, [&](const auto& entry) {
    return std::ranges::find(resizes, entry.first, &wire::Resize::id) == resizes.end();
  });
  if (order.cursor().layout() == state_.draft().layout().number()) promise_ = {};
  if (stop_ && stop_->layout != order.cursor().layout()) stop_.reset();
  for (auto& [id, course] : courses_)
    course.wants_stop = course.wants_stop && (stop_ || wants_stop_);
  stand_again_if_replaced();
  renew_promise();

  Seconds waited = is_promise_open() ? promise_.longest_step_s : 0;
  if (is_news_of_commit_on_its_way()) waited = std::max(waited, wait_for_the_news());
  bool wants_stop = false;
  for (const auto& resize : resizes) {
    const Ruling& ruling = rule_on(resize);
    if (resize.awaits() != 0) courses_.at(resize.id()).published_at = kNever;
    if (resize.awaits() != 0 || is_behind_a_drain(state_, resize)) continue;
    if (ruling.waits) waited = std::max(waited, ruling.longest_step_s);
    if (ruling.needs_a_step && is_stood_for(resize)) let_one_step_pass(resize);
    if (!ruling.stands_still || !state_.has_switched()) continue;
    wants_stop = courses_.at(resize.id()).wants_stop = true;
  }
  if (order.next().is_early())
    waited = std::max(waited, least_step_before_cut(state_, survey_.rate_of_a_survivor()));
  // Kernels would take its processors and its memory bus, and shadows replay every superstep.
  if (is_drain_busy())
    waited = std::max(waited, tuning::kMostWait * stall_budget(state_.context.settings()));
  const Seconds not_before = order.cursor().issued_at() + waited;
  if (std::exchange(not_before_, not_before) > not_before) state_.context.again();
  // The job has stopped if it was asked to when its superstep ended.
  if (std::exchange(wants_stop_, wants_stop) && state_.next_cursor && !stop_) stand_still();
  tell_the_nodes();
}

bool Pace::is_drain_busy() const {
  return state_.order().release_by() > 0 &&
         std::ranges::any_of(state_.draft().members(), [&](const wire::Member& member) {
           const NodeId node = member.info().id();
           return !member.has_deadline() && state_.report_of(node).is_busy_moving() &&
                  state_.has_just_reported(node);
         });
}

/// Every change goes down the whole tree, so times are rounded down, and rise only by a good step.
void Pace::tell_the_nodes() {
  wire::Steering next;
  next.set_longest_step_s(promise_.longest_work_s);
  for (const auto& resize : resizes_under_way(state_.context.record())) {
    const Ruling& ruling = ruling_on(resize);
    if (!is_behind_a_drain(state_, resize))
      next.set_longest_step_s(std::max(next.longest_step_s(), ruling.longest_work_s));
    next.set_seed_age_s(std::max(next.seed_age_s(), ruling.seed_age_s));
    next.set_seeds_first_s(std::max(next.seeds_first_s(), ruling.seeds_first_s));
    if (courses_.at(resize.id()).shortcut == Shortcut::kSeedAgain) next.set_seeds_at_boundary(true);
    if (ruling.seeding_outlasts_step) next.add_still_seeding(resize.id());
    for (int i = 0; i < resize.nodes_size(); ++i) {
      if (ruling.followers[i].starts_afresh) next.add_start_afresh(resize.nodes(i));
    }
  }
  const Seconds grain = tuning::kLeastLeftOver * stall_budget(state_.context.settings());
  const auto differs = [&](Seconds time, Seconds told) {
    return time < told || time > told + 2 * grain;
  };
  const auto& told = state_.order().steering();
  if (!differs(next.longest_step_s(), told.longest_step_s()) &&
      !differs(next.seeds_first_s(), told.seeds_first_s()) &&
      next.seed_age_s() == told.seed_age_s() &&
      next.seeds_at_boundary() == told.seeds_at_boundary() &&
      std::ranges::equal(next.still_seeding(), told.still_seeding()) &&
      std::ranges::equal(next.start_afresh(), told.start_afresh()))
    return;
  next.set_longest_step_s(grain * std::floor(next.longest_step_s() / grain));
  next.set_seeds_first_s(grain * std::floor(next.seeds_first_s() / grain));
  *state_.edit_order().mutable_steering() = std::move(next);
}

// ---- What the rule needs to know.

const Ruling& Pace::rule_on(const wire::Resize& resize) {
  std::vector<Follower> followers = followers_of(resize);
  auto& course = courses_[resize.id()];
  const Seconds now = state_.context.now();
  if (std::ranges::all_of(followers, &Follower::is_seeded))
    course.seeded_at = std::min(course.seeded_at, now);
  Conditions conditions = conditions_of(resize);
  // A boundary may pass between the plan and the moment when nodes are told of it.
  const Seconds job_time = state_.context.job_time();
  course.published_at =
      std::min({course.published_at, job_time, resize.began_at() + tuning::kReportLife});
  conditions.age_s = job_time - course.published_at;
  // Short supersteps outrun the reports, so a lag that has just gone is forgotten only by degrees.
  const Step step = state_.order().cursor().step();
  if (std::exchange(course.step, step) != step) {
    course.lag_s *= 1 - 1 / (tuning::kStepsOfLag + 1);
    // What a wave queues while leavers wait is in the way of their drain too.
    if (!resize.wave() || state_.order().release_by() > 0)
      course.lag_s = std::max(course.lag_s, overdue_word(resize, course.issued_at));
    course.issued_at = state_.order().cursor().issued_at();
  }
  for (const auto& follower : followers) {
    if (follower.is_heard) course.lag_s = std::max(course.lag_s, follower.lag_s);
  }
  conditions.recent_lag_s = course.lag_s;
  conditions.seeded_for_s = std::max(0.0, now - course.seeded_at);
  conditions.seeding_left_s =
      now >= course.seeded_at
          ? 0
          : std::max(0.0, state_.seeded_at(resize).value_or(kNever) - state_.context.job_time());
  if (!resize.wave()) mark_the_needed(resize, course, followers);
  course.ruling = rule(conditions, followers);
  if (!resize.wave()) consider_shortcut(resize, conditions, followers, course);
  course.has_matched = std::ranges::all_of(followers, &Follower::has_matched);
  if (course.shortcut < Shortcut::kReplay) {
    const auto can_spare = [&] { return can_spare_newcomers(course); };
    await_a_kernel(conditions, followers, heaviest_step_after(resize), can_spare, course.ruling);
  } else if (!course.has_matched) {
    warn_unchecked_leavers(state_.order().cursor().layout());
  }
  return course.ruling;
}

/// A deadline that is shorter than the job's own is not worth leaving shadows unchecked for.
void Pace::consider_shortcut(const wire::Resize& resize, Conditions conditions,
                             const std::vector<Follower>& followers, Course& course) const {
  const auto& context = state_.context;
  conditions.time_left_s = first_last_deadline(context.view(), resize) - context.job_time();
  // A coordinator that has just taken over has timed nothing yet.
  if (conditions.busiest_s == 0) conditions.busiest_s = state_.order().step_s();
  const auto can_spare = [&] { return can_spare_newcomers(course); };
  course.shortcut = may_stand_still() ? choose_shortcut(conditions, followers, course.ruling,
                                                        course.shortcut, can_spare)
                                      : Shortcut::kNone;
  if (course.shortcut != Shortcut::kNone)
    take_shortcut(course.shortcut, conditions, followers, course.ruling);
}

/// Those who own tiles in that layout then check themselves.
void Pace::warn_unchecked_leavers(std::uint64_t layout) {
  if (state_.order().unchecked_layout() < layout) state_.edit_order().set_unchecked_layout(layout);
}

/// A full link holds up orders and reports too, and a node that hears of no superstep sees no lag.
Seconds Pace::overdue_word(const wire::Resize& resize, Seconds previous_issued_at) const {
  Seconds oldest = previous_issued_at;
  for (const NodeId node : resize.nodes()) {
    const auto& seeding = state_.seeding_of(resize, node);
    if (seeding.as_of() > 0) oldest = std::min(oldest, seeding.as_of());
  }
  return previous_issued_at - oldest;
}

const Ruling& Pace::ruling_on(const wire::Resize& resize) const {
  BELLOWS_CHECK(courses_.contains(resize.id()));
  return courses_.at(resize.id()).ruling;
}

/// A report from before a redeal does not vouch for the tiles that its node has gained.
std::vector<Follower> Pace::followers_of(const wire::Resize& resize) const {
  const auto shares = resize.former_target() != 0 ? bytes_to_fetch(state_.context, resize)
                                                  : std::vector<std::uint64_t>(resize.nodes_size());
  std::vector<Follower> followers;
  for (int i = 0; i < resize.nodes_size(); ++i) {
    const auto& seeding = state_.seeding_of(resize, resize.nodes(i));
    Follower& it = followers.emplace_back(follower_of(resize.nodes(i), seeding));
    if (seeding.bytes_done() < shares[i])
      it.is_seeded = it.is_checked = it.is_caught_up = it.has_matched = false;
  }
  return followers;
}

Follower Pace::follower_of(NodeId node, const wire::Seeding& seeding) const {
  const Seconds issued_at = state_.order().cursor().issued_at();
  // A node that wakes from a pause repeats what it said before, until it has caught up on news.
  const bool is_informed = seeding.as_of() > issued_at - tuning::kReportLife;
  const bool is_heard = seeding.resize() != 0 && state_.has_just_reported(node);
  std::optional<StepTimes> this_step;
  if (seeding.as_of() == issued_at && seeding.has_step_load_s())
    this_step = {seeding.step_load_s(), seeding.step_settled_s()};
  return {.is_newcomer = !state_.context.view().is_working(node),
          .is_heard = is_heard,
          .is_current = seeding.as_of() == issued_at,
          .is_seeded = seeding.seeded(),
          .is_checked = seeding.checked() && is_informed && seeding.mismatch().empty(),
          .is_caught_up = seeding.caught_up(),
          .is_known_slow = laggards_.is_known_slow(node),
          .slowdown = seeding.slowdown(),
          .load_s = seeding.load_s(),
          .settled_load_s = seeding.settled_load_s(),
          .finish_s = seeding.finish_s(),
          .lag_s = seeding.lag_s(),
          .seeding_s = seeding.seeding_s(),
          .one_seed_s = seeding.seeding_s() / std::max(1U, seeding.shadows()),
          .missed_s = seeding.missed_s(),
          .has_matched = seeding.has_matched(),
          .this_step = this_step};
}

Conditions Pace::conditions_of(const wire::Resize& resize) const {
  const auto& context = state_.context;
  const auto& order = state_.order();
  const auto bytes_left =
      static_cast<double>(resize.bytes() - std::min(resize.bytes(), state_.bytes_done(resize)));
  const double bytes_per_s = resize.nodes_size() * survey_.pulse().link_bytes_per_s;
  const Seconds due_at = first_deadline(context.view(), resize);
  const auto phase = state_.tempo.of_phase(order.cursor().phase());
  std::optional<Step> steps_to_cut;
  if (resize.drain() && order.next().is_early() && order.next().step() >= order.cursor().step())
    steps_to_cut = order.next().step() - order.cursor().step();
  return {.stall_budget_s = stall_budget(context.settings()),
          .release_within_s = release_within(context.settings()),
          .step_s = state_.tempo.usual_s(),
          .busiest_s = state_.tempo.busiest_s(),
          .mean_busiest_s = state_.tempo.mean_busiest_s(),
          .is_layout_new = order.handing_over() != 0,
          .elapsed_s = context.job_time() - order.cursor().issued_at(),
          .is_wave = resize.wave(),
          .has_time_to_spare = resize.leaves_time_to_spare(),
          .planned_step_s = resize.step_s(),
          .age_s = context.job_time() - resize.began_at(),
          .least_seeding_left_s = bytes_left / bytes_per_s,
          .least_seeding_s = static_cast<double>(resize.bytes()) / bytes_per_s,
          .time_left_s = due_at - context.job_time(),
          .steps_to_cut = steps_to_cut,
          .stands_still = stop_ && state_.next_cursor && holds_the_job(),
          .this_phase = StepTimes{phase.usual_s, phase.busiest_s},
          .overrun_s = state_.tempo.overrun_s(),
          .phase_weight = phase.weight};
}

/// Suspects are taken on, the fastest first, until the tiles fit. Before them come all the members
/// against whom nothing is known.
void Pace::mark_the_needed(const wire::Resize& drain, Course& course,
                           std::vector<Follower>& followers) const {
  std::multimap<double, int> suspects;
  for (int i = 0; i < drain.nodes_size(); ++i) {
    if (is_suspect(followers[i])) suspects.emplace(followers[i].slowdown, i);
  }
  if (suspects.empty()) return;
  std::set<NodeId> nodes;
  for (const auto& member : state_.draft().members()) {
    const NodeId node = member.info().id();
    if (!is_draining(member) && (member.working() || !laggards_.has_a_past(node)))
      nodes.insert(node);
  }
  nodes.insert(drain.nodes().begin(), drain.nodes().end());
  for (const auto& [slowdown, i] : suspects) nodes.erase(drain.nodes(i));
  for (const auto& [slowdown, i] : suspects) {
    const auto [known, is_new] = course.suffice.try_emplace(nodes.size());
    if (is_new) known->second = do_tiles_fit_on(nodes);
    if (known->second) return;
    followers[i].is_needed = true;
    nodes.insert(drain.nodes(i));
  }
}

Seconds Pace::heaviest_step_after(const wire::Resize& resize) const {
  const double before = state_.context.record().layout().nodes_size();
  const double after =
      resize.wave() ? before : std::max(1, state_.context.record().target().nodes_size());
  return state_.tempo.heaviest_s() * std::max(1.0, before / after);
}

bool Pace::can_spare_newcomers(Course& course) const {
  if (!course.can_spare_newcomers) course.can_spare_newcomers = do_tiles_fit_without_newcomers();
  return *course.can_spare_newcomers;
}

bool Pace::do_tiles_fit_without_newcomers() const {
  std::set<NodeId> nodes;
  for (const auto& member : state_.draft().members()) {
    if (member.working() && !is_draining(member)) nodes.insert(member.info().id());
  }
  return !nodes.empty() && do_tiles_fit_on(nodes);
}

bool Pace::do_tiles_fit_on(const std::set<NodeId>& nodes) const {
  const auto counts = [&](const wire::Member& member) {
    return nodes.contains(member.info().id());
  };
  auto problem = survey_.situation(counts).problem;
  // A leaver that is queued has its part in this drain's layout.
  for (auto& node : problem.nodes) node.leaving = false;
  return plan::fits(problem);
}

// ---- From the commit to the switch.

void Pace::committed(const wire::Resize& resize) {
  const Ruling& ruling = ruling_on(resize);
  promise_.longest_step_s =
      std::max({promise_.longest_step_s, ruling.longest_step_s, ruling.to_commit_s});
  not_before_ = std::max(not_before_, state_.order().cursor().issued_at() + ruling.to_commit_s);
  promise_.longest_work_s = std::max(promise_.longest_work_s, ruling.longest_work_s);
  promise_.to_switch_s = std::max(promise_.to_switch_s, ruling.to_switch_s);
  promise_.step = state_.order().cursor().step();
  promise_.resizes.push_back(resize);
  if (!courses_.at(resize.id()).has_matched)
    warn_unchecked_leavers(state_.context.record().layout().number());
  if (!stop_ || stop_->is_announced) return;
  stop_->is_announced = true;
  auto& event = state_.changes.announce("warning");
  event.set_layout(state_.draft().layout().number());
  event.set_why("a deadline cannot be met gently, so the next superstep may stall");
}

/// A commit may miss its boundary, and the next superstep may be of a far heavier or lighter phase.
void Pace::renew_promise() {
  if (promise_.step == state_.order().cursor().step()) return;
  promise_.longest_step_s = promise_.longest_work_s = promise_.to_switch_s = 0;
  for (const auto& resize : promise_.resizes) {
    const std::vector<Follower> followers = followers_of(resize);
    Conditions conditions = conditions_of(resize);
    conditions.seeded_for_s = kNever;  // No later superstep is left to pay a debt in.
    const Ruling ruling = rule(conditions, followers);
    promise_.longest_step_s = std::max(promise_.longest_step_s, ruling.longest_step_s);
    promise_.longest_work_s = std::max(promise_.longest_work_s, ruling.longest_work_s);
    promise_.to_switch_s = std::max(promise_.to_switch_s, ruling.to_switch_s);
  }
}

bool Pace::is_news_of_commit_on_its_way() const {
  const bool is_written =
      state_.context.record().layout().number() == state_.draft().layout().number();
  return std::ranges::any_of(promise_.resizes, &wire::Resize::drain) &&
         !state_.record_writer.is_ledger_away() && !(is_written && state_.can_switch());
}

/// How long the superstep may take for that. If the next boundary would come too late for a leaver,
/// this one waits beyond the stall budget.
Seconds Pace::wait_for_the_news() {
  const auto& context = state_.context;
  const auto in_force = context.layout_in_force();
  if (promise_.to_switch_s == 0 || !in_force) return 0;
  const Seconds issued_at = state_.order().cursor().issued_at();
  const Seconds after_next = issued_at + 2 * promise_.to_switch_s + 2 * tuning::kExitMargin;
  Seconds until = issued_at + promise_.to_switch_s;
  for (const auto& member : state_.draft().members()) {
    const NodeId node = member.info().id();
    if (is_draining(member) && member.deadline() < after_next && takes_part(*in_force, node) &&
        !takes_part(state_.draft().layout(), node))
      until = std::max(until, member.deadline());
  }
  const Seconds now = context.job_time();
  if (now > issued_at + promise_.to_switch_s && now < until &&
      !std::exchange(promise_.has_warned, true))
    state_.event_log.warn(kStandsStill);
  return until - issued_at;
}

bool Pace::is_promise_open() const {
  return std::ranges::any_of(promise_.resizes, [&](const wire::Resize& resize) {
    const auto is_done = [&](NodeId node) {
      const auto follower = follower_of(node, state_.seeding_of(resize, node));
      return follower.is_current && follower.is_caught_up;
    };
    return !state_.can_switch() || !std::ranges::all_of(resize.nodes(), is_done);
  });
}

// ---- When the budget and the deadline cannot both be kept.

bool Pace::may_stand_still() const {
  return !state_.record_writer.is_ledger_away() && (!stop_ || state_.context.now() < stop_->until);
}

/// A leaver that misses its deadline is killed with its tiles, which is worse than any stall.
void Pace::stand_still() {
  // Seeds that never come must not end the job.
  const Seconds until = state_.context.after(release_within(state_.context.settings()));
  stop_ = {state_.order().cursor().layout(), until};
  state_.event_log.warn(kStandsStill);
}

void Pace::let_one_step_pass(const wire::Resize& drain) {
  stop_.value().passes_after = state_.order().cursor().step();
  stop_.value().checked = drain.id();
  state_.context.again();
}

/// A stop that goes on for another plan, after a superstep, is a second stall.
void Pace::stand_again_if_replaced() {
  const auto& record = state_.context.record();
  if (!stop_ || stop_->checked == 0 || !record.has_target() || courses_.contains(stop_->checked) ||
      !state_.next_cursor || !holds_the_job())
    return;
  stop_->checked = 0;
  state_.event_log.warn(kStandsStill);
}

bool Pace::is_stood_for(const wire::Resize& resize) const {
  const auto wants_stop = [](const auto& entry) { return entry.second.wants_stop; };
  if (resize.awaits() != 0) return false;
  // The drain that asked for it may have been replaced.
  return std::ranges::any_of(courses_, wants_stop) ? courses_.at(resize.id()).wants_stop
                                                   : !resize.wave();
}

bool Pace::holds_the_job() const {
  if (!may_stand_still()) return false;
  if (!stop_) return wants_stop_;
  if (stop_->passes_after == state_.order().cursor().step()) return false;
  if (stop_->layout != state_.order().cursor().layout()) return false;
  // The plan may be replaced meanwhile, but a drain that has come to nothing must not hold it.
  const bool is_on_its_way =
      !state_.draft().resizes().empty() || state_.draft().layout().number() != stop_->layout;
  return state_.has_switched() ? is_on_its_way : !state_.do_all_know_the_layouts();
}

}  // namespace bellows::protocol
