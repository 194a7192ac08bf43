#include "protocol/coordinator/resize/resizer.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "protocol/coordinator/resize/redeal.hpp"
#include "protocol/coordinator/resize/tuning.hpp"
#include "protocol/coordinator/tuning.hpp"
#include "protocol/core/differences.hpp"

namespace bellows::protocol {
namespace {

/// An open one, or one that has cost the node its place: an audit may be quicker than the ledger.
const wire::Dispute* dispute_of(const wire::Record& record, NodeId node) {
  if (const auto* member = find_member(record, node)) return challenge_by(record, *member);
  const auto found = std::ranges::find(record.disputes(), node, &wire::Dispute::challenger_id);
  return found == record.disputes().end() ? nullptr : &*found;
}

}  // namespace

Resizer::Resizer(CoordinatorState& state, Survey& survey)
    : state_(state), survey_(survey), tasks_(state.context.world()) {}

void Resizer::review() {
  BELLOWS_CHECK(state_.stage() == Stage::kRunning);
  pace_.review();
  // A suspension that the disk refuses is given up, and the next is not to follow at once.
  if (state_.is_ending()) return planning_.pause(tuning::kPause);
  planning_.review_keepers();
  uplinks_.review();
  review_memory();
  // From here on the view can stand for the draft.
  if (is_busy() || !state_.record_writer.is_settled()) return;
  if (abort_on_mismatch() || is_answer_in_doubt(state_.draft())) return;
  laggards_.forget_old();
  find_flaws();
  // Each commit holds up the next plan, and they could follow each other for ever.
  const bool is_drain_first = !is_deep_drain(state_.context.view(), state_.draft().layout()) &&
                              planning_.are_leavers_left_with_tiles();
  if (is_drain_first && planning_.choose_aim() == Aim::kDrain) return planning_.plan(Aim::kDrain);
  commit_if_ready();
  if (!is_busy()) begin_second_rounds();
  if (is_busy() || !state_.record_writer.is_settled()) return;
  split_off_the_ready();
  help_the_slowest();
  if (!state_.record_writer.is_settled()) return;

  if (const auto aim = planning_.choose_aim()) planning_.plan(*aim);
}

// ---- Resizes under way.

bool Resizer::needs_save_on_disk() const {
  const auto& order = state_.order();
  if (!state_.draft().has_target() || order.release_by() == 0 || state_.is_kept_on_disk())
    return false;
  const Seconds longest = tuning::kMostWait * stall_budget(state_.context.settings());
  bool is_any_too_long = false;
  for (const auto& resize : resizes_in_target(state_.draft())) {
    for_each_move(resize, [&](TileId tile, NodeId to) {
      is_any_too_long |= survey_.kernel_s(tile) > longest && state_.context.view().is_working(to);
    });
  }
  return is_any_too_long;
}

/// A node whose results differ is in dispute. A working node whose shadow threw is tried again.
bool Resizer::abort_on_mismatch() {
  const auto& record = state_.draft();
  for (const auto& resize : state_.context.record().resizes()) {
    for (const NodeId node : resize.nodes()) {
      const auto* member = find_member(record, node);
      if (const auto* dispute = dispute_of(record, node)) {
        abort_for(mismatch_on(dispute->challenger(), describe(dispute->comparison())));
        if (member != nullptr && member->working()) planning_.pause(tuning::kPause);
        return true;
      }
      const auto& mismatch = state_.seeding_of(resize, node).mismatch();
      if (mismatch.empty()) continue;
      abort_for(mismatch);
      try_again_later();
      return true;
    }
  }
  return false;
}

void Resizer::abort_for(const std::string& mismatch) {
  state_.event_log.warn("a resize was aborted: " + mismatch);
  state_.changes.abort_resizes(mismatch);
  planning_.forget_flaws();
}

void Resizer::try_again_later() {
  planning_.pause(std::min(std::ldexp(tuning::kPause / 2, mismatches_), tuning::kLongestPause / 2));
  // Leavers cannot wait for ever, and a checkpoint needs no replay.
  if (++mismatches_ >= tuning::kMismatchesInDrain && planning_.are_leavers_left_with_tiles())
    state_.suspend(wire::suspension("its tiles cannot be moved, as the kernel is impure"));
}

/// A receiver whose saved copies cannot make way takes no more seeds. If its disk alone fails, it
/// is retired meanwhile. Otherwise the resize does not fit.
void Resizer::review_memory() {
  std::string lack;
  for (const auto& resize : state_.draft().resizes()) {
    for (const NodeId node : resize.nodes()) {
      const auto& why = state_.report_of(node).lacks_memory();
      if (why.empty() || state_.member(node) == nullptr) continue;
      lack = fmt::format("node {} has no room for more tiles beside its saved copies: {}",
                         state_.name_of(node), why);
    }
  }
  const Seconds now = state_.context.now();
  lacks_memory_since_ = lack.empty() ? kNever : std::min(lacks_memory_since_, now);
  if (!state_.context.due(lacks_memory_since_ + state_.last_moments())) return;
  const bool is_drain = has_tiles_on_leavers(state_.context.view(), state_.draft().layout());
  state_.changes.abort_resizes(lack);
  planning_.forget_flaws();
  if (is_drain)
    return state_.suspend(wire::suspension("it does not fit on the nodes that remain; " + lack));
  state_.event_log.warn("a resize was aborted: " + lack);
  planning_.pause(tuning::kAsideAtMost);
}

void Resizer::find_flaws() {
  for (const auto& resize : state_.context.record().resizes()) {
    if (planning_.is_replacing(resize) || is_behind_a_drain(state_, resize)) continue;
    if (auto flaw = flaw_in(resize)) planning_.replace(resize, std::move(*flaw));
  }
}

/// A shallow drain has none if a receiver is reclaimed. The next takes over that one's tiles.
std::optional<std::string> Resizer::flaw_in(const wire::Resize& resize) {
  const auto& view = state_.context.view();
  const bool goes_on = !resize.wave() && !is_deep_drain(view, view.record().layout());
  for (const NodeId node : resize.nodes()) {
    const auto* member = view.member(node);
    if (member == nullptr) return "a node that was to receive tiles has gone";
    const auto& name = member->info().name();
    if (is_draining(*member) && !goes_on) return fmt::format("node {} was reclaimed", name);
    if (state_.cut_off.contains(node)) return fmt::format("a link of node {} fails", name);
  }
  if (resize.awaits() != 0) return std::nullopt;
  if (auto flaw = laggards_.review(resize, pace_.ruling_on(resize))) return flaw;
  // A better plan is not worth a longer stop.
  if (pace_.holds_the_job()) return std::nullopt;
  if (planning_.should_take_on_newcomers(resize)) return "more nodes have come";
  if (planning_.was_misjudged(resize)) return "it was planned before the tiles had been timed";
  return std::nullopt;
}

/// To lose a newcomer costs nothing until the commit, and a rollback after it.
bool Resizer::is_ready(const wire::Resize& resize) const {
  // Its cut must drop the copies of shadows that will never be checked.
  if (resize.former_target() != 0 && state_.order().next().layout() == resize.former_target())
    return false;
  return !planning_.is_replacing(resize) && !is_behind_a_drain(state_, resize) &&
         pace_.ruling_on(resize).commits &&
         std::ranges::all_of(
             resize.nodes(),
             [&](NodeId node) { return may_still_receive(state_.context.view(), resize, node); }) &&
         std::ranges::none_of(resize.nodes(), [&](NodeId node) {
           return state_.suspects.contains(node) && !state_.context.view().is_working(node);
         });
}

/// A drain's save is to be of a superstep that the leavers compute too, so that a new owner with no
/// room for a copy can take theirs at its leisure. They could go no sooner than that save anyway.
bool Resizer::awaits_its_save(const wire::Resize& drain) const {
  const auto slows = [&](NodeId node) { return state_.report_of(node).slows_drain(); };
  const auto& order = state_.order();
  return state_.total != nullptr && state_.total->lacks_room() && order.save_is_near() &&
         !order.may_stall() && !pace_.holds_the_job() && std::ranges::any_of(drain.nodes(), slows);
}

void Resizer::commit_if_ready() {
  // Commits in a row would put off the switch for ever.
  if (!state_.have_all_heard_of_commit()) return;
  // A commit that waited behind a write would make a rollback of any loss in the meantime.
  if (state_.record_writer.is_writing()) return;
  if (pace_.awaits_its_switch()) return;
  const auto& record = state_.context.record();
  // The target may name a node that has gone.
  const auto is_replacing = [&](const wire::Resize& it) { return planning_.is_replacing(it); };
  if (std::ranges::any_of(resizes_in_target(record), is_replacing)) return;
  if (prepared_) return commit_prepared();
  const Resizes ready = choose_ready();
  if (ready.empty()) return;
  Resizes after = ready;  // All that the next target has.
  for (const auto& resize : resizes_in_target(record)) {
    if (std::ranges::count(ready, resize.id(), &wire::Resize::id) == 0) after.push_back(resize);
  }
  const bool has_rest = after.size() > ready.size();
  if (!ready[0].wave() && !has_rest) {
    const auto awaits = [&](const wire::Resize& drain) { return awaits_its_save(drain); };
    if (std::ranges::none_of(ready, awaits)) commit({ready, Premise(record), record.target()});
    return;
  }
  busy_ = true;
  const auto work = [situation = survey_.situation(), made_for = Premise(record), ready, after,
                     has_rest] {
    return Prepared{ready, made_for, layout_after(situation, ready),
                    has_rest ? std::optional(layout_after(situation, after)) : std::nullopt};
  };
  tasks_.run(Pool::kPlan, "plan", {}, work, [this](auto prepared) {
    busy_ = false;
    prepared_ = std::move(prepared.value.value());
    state_.needs_review = true;
  });
}

/// All drains that are, or else one wave; all waves if a missed boundary would cost a long
/// superstep. If the job stands still, the commit ends that, so it
/// must have every drain that the job stands for.
Resizer::Resizes Resizer::choose_ready() const {
  const auto& record = state_.context.record();
  const bool stands = pace_.holds_the_job();
  Resizes ready;
  for (const auto& resize : resizes_in_target(record)) {
    if (is_ready(resize)) {
      ready.push_back(resize);
    } else if (stands && pace_.is_stood_for(resize)) {
      return {};
    }
  }
  if (!ready.empty() || (stands && record.has_target())) return ready;
  for (const auto& resize : record.resizes()) {
    if (resize.wave() && is_ready(resize)) ready.push_back(resize);
    if (!ready.empty() && state_.tempo.usual_s() <= tuning::kLongStep) break;
  }
  return ready;
}

/// A deadline does not wait for room. The survivors then compute too much for a superstep or two.
void Resizer::begin_second_rounds() {
  const auto& resizes = state_.draft().resizes();
  const Seconds to_leave_s = (tuning::kStepsToLeave + 1) * state_.tempo.usual_s() +
                             tuning::kStepsToLeave * stall_budget(state_.context.settings());
  for (const auto& resize : resizes) {
    if (resize.awaits() == 0 || planning_.is_replacing(resize)) continue;
    const Seconds seeding_s = static_cast<double>(resize.bytes()) / resize.nodes_size() /
                              survey_.pulse().link_bytes_per_s;
    const Seconds left = first_deadline(state_.context.view(), resize) - state_.context.job_time();
    if (std::ranges::count(resizes, resize.awaits(), &wire::Resize::id) == 0 ||
        left < seeding_s + to_leave_s)
      state_.changes.set_going(resize.id());
  }
}

/// Waves that are planned again become one, in which the first to come would wait for the last.
void Resizer::split_off_the_ready() {
  const auto& context = state_.context;
  if (context.record().has_target() || !context.has_passed(split_at_ + tuning::kBetweenSplits))
    return;
  // One at a time, so that their number has a bound.
  if (std::ranges::count(context.record().resizes(), split_off_, &wire::Resize::id) > 0) return;
  for (const auto& wave : context.record().resizes()) {
    if (planning_.is_replacing(wave)) return;
    const auto& followers = pace_.ruling_on(wave).followers;
    std::set<NodeId> ready;
    Seconds first_ready_at = kNever;  // When each of these two joined.
    Seconds last_seeding_at = -kNever;
    for (int i = 0; i < wave.nodes_size(); ++i) {
      const NodeId node = wave.nodes(i);
      const Seconds joined_at = context.view().member(node)->joined_at();
      if (followers[i].verdict == Verdict::kSeeding)
        last_seeding_at = std::max(last_seeding_at, joined_at);
      if (followers[i].verdict != Verdict::kReady || state_.suspects.contains(node)) continue;
      ready.insert(node);
      first_ready_at = std::min(first_ready_at, joined_at);
    }
    // Those that came together are ready at nearly the same time, and a save would come between.
    const Seconds patience = state_.tempo.usual_s() > tuning::kLongStep ? 0 : tuning::kWaitForWave;
    if (last_seeding_at <= first_ready_at + tuning::kSeniority ||
        context.job_time() < first_ready_at + patience)
      continue;
    laggards_.split_off(wave, ready);
    state_.changes.split_wave(wave.id(), ready);
    split_at_ = context.now();
    split_off_ = state_.draft().last_resize();
    return;
  }
}

void Resizer::help_the_slowest() {
  const auto& record = state_.context.record();
  if (!record.has_target() || !state_.record_writer.is_settled() ||
      planning_.is_replacing(record.resizes(0)) ||
      !state_.context.has_passed(looked_for_slow_at_ + tuning::kBetweenLooksAtBacklogs))
    return;
  looked_for_slow_at_ = state_.context.now();
  if (const auto receivers = redeal(state_, survey_); !receivers.empty())
    state_.changes.redeal(receivers);
}

/// In a review, so that it is written at once. A node that was lost between its commit and the
/// write would cost a rollback.
void Resizer::commit_prepared() {
  Prepared prepared = *std::exchange(prepared_, std::nullopt);
  if (prepared.made_for == Premise(state_.draft()) &&
      std::ranges::all_of(prepared.resizes, [&](const auto& it) { return is_ready(it); }))
    commit(std::move(prepared));
}

void Resizer::commit(Prepared prepared) {
  state_.changes.commit_resizes(prepared.resizes, std::move(prepared.layout),
                                state_.order().cursor().step());
  if (prepared.target) state_.changes.set_target(std::move(prepared.target));
  mismatches_ = 0;
  for (const auto& resize : prepared.resizes) pace_.committed(resize);
}

}  // namespace bellows::protocol
