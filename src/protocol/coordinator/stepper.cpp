#include "protocol/coordinator/stepper.hpp"

#include <algorithm>
#include <utility>

#include "base/check.hpp"
#include "grid/skew/skewing.hpp"
#include "grid/slip.hpp"
#include "protocol/coordinator/leeway.hpp"
#include "protocol/coordinator/save/single_faults.hpp"
#include "protocol/coordinator/tuning.hpp"
#include "protocol/core/phase_times.hpp"
#include "wire/output.hpp"
#include "wire/trail.pb.h"

namespace bellows::protocol {
namespace {

int steps_in(const wire::Order& order) {
  return is_open(order) ? static_cast<int>(order.open_until() - order.cursor().step())
                        : 1 + order.ahead_size();
}

// These two are given the tally that ends the order.

const wire::Cursor& last_cursor(const wire::Order& order, const wire::StepTally& tally) {
  if (tally.has_last_cursor()) return tally.last_cursor();
  return order.ahead().empty() ? order.cursor() : *order.ahead().rbegin();
}

/// Calls `visit(phase, is_debut)` for each superstep.
template <class Visit>
void for_each_phase(const wire::Order& order, const wire::StepTally& tally, Visit visit) {
  BELLOWS_CHECK(tally.earlier_size() + 1 == steps_in(order));
  if (!tally.has_last_cursor()) {
    return for_each_cursor(order, [&](const auto& each) { visit(each.phase(), each.is_debut()); });
  }
  bool is_debut = order.cursor().is_debut();
  for (const auto& earlier : tally.earlier())
    visit(earlier.phase(), std::exchange(is_debut, false));
  visit(tally.last_cursor().phase(), false);
}

bool is_of(const wire::StepTally& tally, const wire::Order& order) {
  return tally.has_open_from() == is_open(order) &&
         (!is_open(order) || tally.open_from() == order.cursor().step());
}

grid::Partial decode(const Bytes& encoded) {
  auto partial = grid::Partial::decode(encoded);
  BELLOWS_CHECK(partial.has_value());
  return std::move(*partial);
}

Step top_of_iteration(const wire::Cursor& cursor) {
  wire::Trail trail;
  trail.ParseFromString(cursor.trail());
  return trail.first_step();
}

grid::Chapters chapters_of(const wire::Cursor& cursor, const ChapterStore& store) {
  const wire::Chapters& named = cursor.chapters();
  return named.results().empty() ? store.find(named.last())
                                 : grid::chapters_in(named, store.find(named.after()));
}

/// What one of so many supersteps sent. The last has the remainder.
wire::Traffic share_of(const wire::Traffic& all, int steps, bool is_last) {
  const auto part = [=](std::uint64_t bytes) {
    return bytes / steps + (is_last ? bytes % steps : 0);
  };
  wire::Traffic traffic;
  traffic.set_halo_bytes(part(all.halo_bytes()));
  traffic.set_follow_bytes(part(all.follow_bytes()));
  traffic.set_seed_bytes(part(all.seed_bytes()));
  traffic.set_save_bytes(part(all.save_bytes()));
  return traffic;
}

/// So that no save lies beyond the mistake. Only the publisher knows the names of earlier terms.
void refuse_clash_of_names(store::FileKinds& kinds, const std::vector<std::string>& output) {
  for (const std::string& line : output) {
    if (!wire::is_file_record(line)) continue;
    const wire::Event record = wire::event_of(line);
    if (!wire::is_file_record(record)) continue;  // A warning about one.
    if (const std::string why = kinds.admit(record); !why.empty()) throw grid::breach(why);
  }
}

bool is_same_request(wire::Snapshot one, wire::Snapshot other) {
  for (wire::Snapshot* snapshot : {&one, &other}) {
    snapshot->clear_amendments();
    snapshot->clear_globals();
  }
  return one.SerializeAsString() == other.SerializeAsString();
}

/// What the last program asked for at the step of an amendment is owed, or written, as before. Its
/// file may have been reported, so no other request takes its place. Says whether one tried.
bool inherit_snapshots(const wire::Cursor& last, std::vector<wire::Snapshot>& asked) {
  bool has_displaced = false;
  for (wire::Snapshot snapshot : last.snapshots()) {
    if (!snapshot.has_amendments()) snapshot.set_amendments(last.amendments());
    if (!snapshot.has_globals()) snapshot.set_globals(last.globals());
    const auto same = std::ranges::find(asked, snapshot.series(), &wire::Snapshot::series);
    if (same == asked.end()) {
      asked.push_back(std::move(snapshot));
    } else {
      has_displaced |= !is_same_request(*same, snapshot);
      *same = std::move(snapshot);
    }
  }
  return has_displaced;
}

}  // namespace

bool Stepper::pass_barrier(Seconds not_before) {
  const auto* total = state_.total;
  const auto& record = state_.context.record();
  if (total == nullptr || !total->has_step() || state_.next_cursor || !record.has_restore()) {
    return false;
  }
  const auto& order = state_.order();
  const Step awaited = order.has_cursor() ? order.cursor().step() + steps_in(order)
                                          : record.restore().cursor().step();
  if (total->step().step() != awaited || !is_of(total->step(), order) ||
      total->step().has_diverged())
    return false;
  // Fewer means that an owner has been lost, and the recovery is on its way.
  BELLOWS_CHECK(total->step().tiles() <= state_.context.tile_count());
  if (total->step().tiles() < state_.context.tile_count()) return false;
  if (!order.has_cursor()) return true;
  const Seconds elapsed = state_.context.job_time() - order.cursor().issued_at();
  if (std::exchange(timed_, order.cursor().issued_at()) != order.cursor().issued_at()) {
    state_.tempo.barrier_reached(order.cursor().layout(), order.cursor().phase(),
                                 elapsed / steps_in(order), total->step().busy_max_s());
    time_phases(total->step());
  }
  if (deciding_ == std::pair(order.era(), awaited)) return true;
  return state_.context.due(state_.context.now() + (not_before - state_.context.job_time()));
}

void Stepper::time_phases(const wire::StepTally& tally) {
  const auto& order = state_.order();
  Seconds began_at = order.cursor().issued_at();
  const Seconds mean_s = (state_.context.job_time() - began_at) / steps_in(order);
  int nth = 0;
  for_each_phase(order, tally, [&](std::uint32_t phase, bool /*is_debut*/) {
    const Seconds ended_at =
        nth < tally.earlier_size() ? tally.earlier(nth++).ended_at() : state_.context.job_time();
    // Supersteps that are skewed end several at a time.
    const Seconds took = is_long_stretch(order)
                             ? mean_s
                             : std::max(0.0, ended_at - std::exchange(began_at, ended_at));
    lookahead_.timed(phase, took, long_stretch(phase, took));
  });
}

/// Nothing, unless nodes could gain by skewing supersteps of that phase, which take so long, or
/// members by waiting less often for each other.
std::optional<Lookahead::LongStretch> Stepper::long_stretch(std::uint32_t phase,
                                                            Seconds took) const {
  const Context& context = state_.context;
  const grid::Skewing* skewing = context.engine().skewing();
  if (skewing == nullptr || !skewing->allows(phase) || context.config().skew == Skew::kNever)
    return std::nullopt;
  const Seconds longest = tuning::kLongestLongStretch * stall_budget(context.settings());
  const auto nodes = context.layout(state_.order().cursor().layout())->nodes_size();
  const std::uint64_t bytes = context.engine().packed_bytes(0) * context.tile_count() / nodes;
  const bool is_bound_by_memory =
      bytes >= tuning::kLeastBytesToSkew &&
      static_cast<double>(bytes) >= tuning::kLeastBytesPerSToSkew * took;
  const bool is_for_skewing = is_bound_by_memory || context.config().skew == Skew::kAlways;
  const bool is_worth_it = (is_for_skewing || context.engine().tiling().members() > 1) &&
                           tuning::kFewestStepsToSkew * took < longest;
  if (!is_worth_it) return std::nullopt;
  return Lookahead::LongStretch{longest, is_for_skewing};
}

/// The decision is the program's own code and may take any time, so it has a thread of its own. A
/// cursor that was restored has one already, unless the job is new or has been amended since.
bool Stepper::has_decided() {
  const auto& tally = state_.total->step();
  const auto& restore = state_.context.record().restore();
  const bool is_restoring = !state_.order().has_cursor();
  if (is_restoring) lookahead_.forget();
  const bool is_new = restore.source() == wire::Restore::START;
  const bool is_amended = restore.cursor().amendments() != state_.context.settings().amendments();
  if (is_restoring && (restore.write_only() || !(is_new || is_amended))) {
    deciding_ = {};  // One that is still being made would bring back what has been forgotten.
    decision_.reset();
    return true;
  }
  const std::pair superstep(state_.order().era(), tally.step());
  if (std::exchange(deciding_, superstep) == superstep) return decision_.has_value();
  decision_.reset();
  const wire::Cursor& last = is_restoring ? restore.cursor() : last_cursor(state_.order(), tally);
  const auto decide =
      [engine = state_.context.config().engine, tally, lookahead = lookahead_, kinds = file_kinds_,
       cursor = last, chapters = chapters_of(last, state_.chapters), is_restoring, is_new,
       is_amended,
       looks_ahead = is_open(state_.order()) ? !openings_.is_in_a_row() : !waits_to_open_] {
        Decided decided{.lookahead = lookahead};
        for (const auto& earlier : tally.earlier())
          decided.earlier_output.push_back(
              earlier.partial().empty() ? Lines() : decode(earlier.partial()).lines());
        const grid::Partial total = decode(tally.partial());
        const grid::Decision before{.phase = cursor.phase(),
                                    .globals = cursor.globals(),
                                    .trail = cursor.trail(),
                                    .chapters = chapters};
        decided.decision =
            !is_restoring
                ? decided.lookahead.decide(*engine, tally.step(), before, total, looks_ahead)
            : is_new ? engine->first_decision(total)
                     : engine->take_over(cursor.step(), cursor.globals(), cursor.trail(), chapters);
        for (const auto& output : decided.earlier_output) refuse_clash_of_names(*kinds, output);
        refuse_clash_of_names(*kinds, decided.decision.output);
        return decided;
      };
  tasks_.run(Pool::kDecide, "decide", {}, decide, [this, superstep](Result<Decided> result) {
    if (!result.value) return state_.context.report_fault(result.thrown(), superstep.second);
    state_.tempo.decided(result.took);
    if (superstep != deciding_ || superstep.first != state_.order().era()) return;
    decision_ = std::move(result.value->decision);
    earlier_output_ = std::move(result.value->earlier_output);
    lookahead_ = std::move(result.value->lookahead);
    lookahead_.timed_deciding(result.took);
  });
  return false;
}

wire::Cursor Stepper::cursor_of(grid::Decision decision, Step step,
                                const wire::Cursor& before) const {
  wire::Cursor cursor;
  cursor.set_step(step);
  cursor.set_phase(decision.phase.value_or(0));
  cursor.set_finished(!decision.phase);
  cursor.set_globals(std::move(decision.globals));
  cursor.set_trail(std::move(decision.trail));
  state_.chapters.add(decision.chapters);
  if (decision.chapters) cursor.mutable_chapters()->set_last(decision.chapters->id());
  cursor.set_is_debut(decision.is_debut);
  cursor.set_inside_iteration(decision.is_inside_iteration);
  cursor.mutable_snapshots()->Assign(decision.snapshots.begin(), decision.snapshots.end());
  cursor.set_follows_snapshot(before.follows_snapshot() || !before.snapshots().empty());
  cursor.set_amendments(state_.context.settings().amendments());
  for (auto& snapshot : *cursor.mutable_snapshots()) {
    if (!snapshot.has_amendments()) snapshot.set_amendments(cursor.amendments());
  }
  return cursor;
}

void Stepper::new_era() {
  state_.next_cursor.reset();
}

void Stepper::end_restoring() {
  BELLOWS_CHECK(!state_.next_cursor && !state_.order().has_cursor());
  state_.next_cursor = state_.context.record().restore().cursor();
  state_.phase_times =
      fuller_of(state_.phase_times, state_.context.record().restore().phase_times(),
                state_.context.settings().amendments());
  counted_until_.reset();
  is_resumed_ |= state_.context.record().restore().source() != wire::Restore::MEMORY;
  if (!decision_) return;
  const Step step = state_.next_cursor->step();
  log_output(step, decision_->output);
  if (inherit_snapshots(*state_.next_cursor, decision_->snapshots)) {
    state_.event_log.warn(fmt::format(
        "a snapshot of step {} stays as the earlier program asked for it; to have the new "
        "program's as well, give that a series of its own",
        step));
  }
  state_.next_cursor =
      cursor_of(*std::exchange(decision_, std::nullopt), step, *state_.next_cursor);
}

void Stepper::end_step() {
  const auto& tally = state_.total->step();
  const auto& cursor = state_.order().cursor();
  BELLOWS_CHECK(decision_.has_value() && deciding_.second == tally.step());
  const int steps = steps_in(state_.order());
  for (int nth = 0; nth < tally.earlier_size(); ++nth) {
    const Step step = cursor.step() + 1 + nth;
    log_step(step, share_of(tally.traffic(), steps, false), tally.earlier(nth).ended_at());
    log_output(step, earlier_output_.at(nth));
  }
  log_step(tally.step(), share_of(tally.traffic(), steps, true), state_.context.job_time());
  log_output(tally.step(), decision_->output);
  const Seconds step_s = (state_.context.job_time() - cursor.issued_at()) / steps;
  is_open(state_.order())
      ? openings_.open_order_ended(steps, step_s, decision_->is_routine() && !has_ended_early_)
      : openings_.closed_order_ended(steps, step_s);
  state_.next_cursor =
      cursor_of(*std::exchange(decision_, std::nullopt), tally.step(), state_.order().cursor());
  count_supersteps(tally);
  tell_waiting_bodies(tally);
  state_.edit_order().clear_handing_over();
  state_.edit_order().set_step_s(step_s);
}

/// See Order.total. If that is too large, they are left waiting, which happens once in a job.
void Stepper::tell_waiting_bodies(const wire::StepTally& tally) {
  wire::Order& order = state_.edit_order();
  order.clear_total();
  if (is_open(order)) order.set_open_ended_at(tally.step());
  if (order.open_ended_at() == 0) return;
  if (top_of_iteration(order.cursor()) > order.open_ended_at()) return order.clear_open_ended_at();
  const bool is_read = state_.context.engine().has_reductions(last_cursor(order, tally).phase());
  if (is_read && tally.partial().size() > tuning::kMostEnclosedBytes) {
    order.set_is_never_open(true);
    return order.clear_open_ended_at();
  }
  order.mutable_total()->set_step(tally.step());
  order.mutable_total()->set_partial(is_read ? tally.partial() : grid::Partial().encode());
}

/// Each lasts from the end of the one before it, so that a wait between the two counts as well.
void Stepper::count_supersteps(const wire::StepTally& tally) {
  const auto& order = state_.order();
  const int nodes = state_.context.layout(order.cursor().layout())->nodes_size();
  Seconds began_at = counted_until_.value_or(order.cursor().issued_at());
  const Seconds mean_s = (state_.context.job_time() - began_at) / steps_in(order);
  Seconds busy_left_s = tally.busy_sum_s() * steps_in(order);
  const auto& members = state_.draft().members();
  const bool is_calm =
      is_at_rest(state_) && std::ranges::none_of(members, &wire::Member::has_deadline);
  const double busiest_share = tally.busy_sum_s() > 0 ? tally.busy_max_s() / tally.busy_sum_s() : 0;
  int nth = 0;
  for_each_phase(order, tally, [&](std::uint32_t phase, bool is_debut) {
    const bool is_last = nth == tally.earlier_size();
    const Seconds ended_at =
        std::max(began_at, is_last                  ? state_.context.job_time()
                           : is_long_stretch(order) ? began_at + mean_s
                                                    : tally.earlier(nth).ended_at());
    const Seconds busy_s = is_last ? std::max(0.0, busy_left_s) : tally.earlier(nth).busy_sum_s();
    count_superstep(state_.phase_times, phase, ended_at - began_at, busy_s / nodes);
    if (is_calm && !is_debut) {  // A phase's first run is checked, at length.
      state_.speeds.count(
          members.size(), phase,
          {1, ended_at - began_at, busy_s / members.size(), busy_s * busiest_share});
    }
    began_at = ended_at;
    busy_left_s -= busy_s;
    ++nth;
  });
  counted_until_ = began_at;
}

void Stepper::log_step(Step step, const wire::Traffic& traffic, Seconds ended_at) {
  const auto layout = state_.context.layout(state_.order().cursor().layout());
  auto event = state_.event_log.event("step");
  event.set_t(state_.event_log.backdate(ended_at));
  event.set_step(step);
  event.set_layout(layout->number());
  event.set_nodes(static_cast<std::uint32_t>(owner_count(*layout)));
  event.set_halo_bytes(traffic.halo_bytes());
  event.set_follow_bytes(traffic.follow_bytes());
  event.set_seed_bytes(traffic.seed_bytes());
  event.set_save_bytes(traffic.save_bytes());
  state_.event_log.log(std::move(event));
}

void Stepper::log_output(Step step, const std::vector<std::string>& output) {
  for (const auto& text : output) {
    wire::Event line = wire::event_of(text);
    line.set_t(state_.event_log.backdate(0));
    line.set_step(step);
    state_.event_log.log(std::move(line));
  }
}

/// Nothing, until every owner has told its own.
std::optional<Step> Stepper::furthest_reach() const {
  const auto& cursor = state_.order().cursor();
  const auto layout = state_.context.layout(cursor.layout());
  Step furthest = 0;
  for (const NodeId node : layout->nodes()) {
    const auto& report = state_.report_under_order(node);
    if (!report.has_reach() || report.reach().from() != cursor.step()) return std::nullopt;
    furthest = std::max(furthest, report.reach().step());
  }
  return furthest;
}

/// Null, until all tiles have come to its end.
const wire::StepTally* Stepper::open_stretchs_tally() const {
  const auto* total = state_.total;
  const bool is_whole = total != nullptr && total->has_step() && is_open(state_.order()) &&
                        is_of(total->step(), state_.order()) &&
                        total->step().tiles() == state_.context.tile_count();
  return is_whole ? &total->step() : nullptr;
}

/// A cut beyond its end is given up. If the next order were open too, so might the next cut be.
bool Stepper::follow_open_stretch(const wire::StepTally& tally) {
  const auto& order = state_.order();
  BELLOWS_CHECK(tally.step() > order.cursor().step() && tally.step() <= order.open_until());
  if (tally.has_diverged() || tally.step() == order.open_until()) return false;
  const auto is_beyond = [&](const wire::Goal* goal) { return goal->step() > tally.step(); };
  if (std::ranges::any_of(goals_of(order), is_beyond)) openings_.skip_one();
  state_.edit_order().set_open_until(tally.step());
  return has_ended_early_ = true;
}

bool Stepper::have_owners_diverged() {
  const wire::StepTally* tally = open_stretchs_tally();
  if (tally == nullptr || !tally->has_diverged()) return false;
  if (!state_.order().is_never_open()) state_.edit_order().set_is_never_open(true);
  return true;
}

bool Stepper::cut_short(bool needs_every_boundary) {
  const auto& order = state_.order();
  if ((order.ahead().empty() && !is_open(order)) || order.is_held() || state_.next_cursor)
    return false;
  if (const wire::StepTally* tally = open_stretchs_tally()) return follow_open_stretch(*tally);
  if (!order.is_braking()) {
    const bool is_wanted = needs_every_boundary || is_boundary_awaited(state_);
    const Seconds overlong_s =
        std::min(tuning::kOverlongStretch * expected_s_,
                 std::max(expected_s_, stall_budget(state_.context.settings())));
    const Seconds patience = tuning::kPromptBoundary + (is_wanted ? 0 : overlong_s);
    const Seconds age = state_.context.job_time() - order.cursor().issued_at();
    if (has_braked_ || !state_.context.due(state_.context.now() + patience - age)) return false;
    has_braked_ = true;
    state_.edit_order().set_is_braking(true);
  }
  const auto reach = is_open(order) ? std::nullopt : furthest_reach();
  if (!reach) return false;
  BELLOWS_CHECK(*reach > order.cursor().step() && *reach <= horizon_of(order));
  state_.edit_order().set_is_braking(false);
  const auto left_out = static_cast<int>(horizon_of(order) - *reach);
  if (left_out == 0) return false;
  state_.edit_order().mutable_ahead()->DeleteSubrange(order.ahead_size() - left_out, left_out);
  lookahead_.give_back(left_out);
  return true;
}

void Stepper::hold() {
  state_.edit_order().set_is_held(true);
}

void Stepper::let_go() {
  if (!state_.order().is_held()) return;
  auto& order = state_.edit_order();
  order.set_is_held(false);
  if (order.has_cursor()) order.mutable_cursor()->set_issued_at(state_.context.job_time());
}

void Stepper::start_step(bool needs_every_boundary) {
  BELLOWS_CHECK(state_.next_cursor.has_value());
  BELLOWS_CHECK(!state_.order().has_cursor() ||
                state_.next_cursor->step() == horizon_of(state_.order()));
  auto cursor = *std::exchange(state_.next_cursor, std::nullopt);
  const auto in_force = state_.order().cursor().layout();
  const auto committed = state_.context.record().layout().number();
  const bool switches = !cursor.finished() && state_.can_switch();
  cursor.set_layout(switches || in_force == 0 ? committed : in_force);
  cursor.set_issued_at(state_.context.job_time());
  if (switches && in_force != 0) {
    state_.edit_order().set_handing_over(in_force);
    auto event = state_.event_log.event("switch");
    event.set_step(cursor.step());
    event.set_layout(committed);
    state_.event_log.log(std::move(event));
  }
  const Leeway leeway = leeway_from(cursor, state_, {needs_every_boundary, is_resumed_});
  const bool would_open = leeway.may_open && !lookahead_.does_better(cursor.phase()) &&
                          openings_.steps(leeway.steps) > 0 && ask_to_open(state_);
  waits_to_open_ = would_open && lookahead_.is_ahead();
  const std::size_t open_steps = would_open && !waits_to_open_ ? openings_.steps(leeway.steps) : 0;
  const std::size_t steps = lookahead_.stretch(cursor.phase(), leeway.steps);
  auto& order = state_.edit_order();
  order.set_open_until(open_steps > 0 ? cursor.step() + open_steps : 0);
  order.clear_chapters();
  if (open_steps > 0 && cursor.has_chapters())
    *order.mutable_chapters() = grid::enclose(chapters_of(cursor, state_.chapters));
  has_ended_early_ = false;
  order.clear_ahead();
  lookahead_.begin_stretch();
  order.set_is_braking(has_braked_ = false);
  expected_s_ = open_steps > 0 ? static_cast<double>(open_steps) * openings_.step_s()
                               : lookahead_.time_of(cursor.phase());
  for (Step ahead = 1; ahead < steps; ++ahead) {
    auto& next = *order.add_ahead() = cursor_of(lookahead_.take(), cursor.step() + ahead, cursor);
    expected_s_ += lookahead_.time_of(next.phase());
    next.set_layout(cursor.layout());
    next.set_issued_at(cursor.issued_at());
  }
  *order.mutable_cursor() = std::move(cursor);
  if (order.era() == state_.draft().era()) state_.chapters.forget_all_but(order);
}

}  // namespace bellows::protocol
