#include "protocol/coordinator/release/deadline.hpp"
#include "protocol/coordinator/release/outlook.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "plan/planner.hpp"
#include "protocol/coordinator/resize/premise.hpp"
#include "protocol/coordinator/resize/proposal.hpp"
#include "protocol/coordinator/tuning.hpp"

namespace bellows::protocol {
namespace {

const wire::Member* first_due(const wire::Record& record, bool must_all_wait = false,
                              const std::set<NodeId>& except = {}) {
  const wire::Member* first = nullptr;
  for (const auto& member : record.members()) {
    // Any other leaver goes at once.
    const NodeId node = member.info().id();
    const bool must_wait =
        must_all_wait || member.working() || member.queued() || node == record.coordinator();
    if (!must_wait || !member.has_deadline() || except.contains(node)) continue;
    if (first == nullptr || member.deadline() < first->deadline()) first = &member;
  }
  return first;
}

}  // namespace

std::optional<Seconds> Deadline::time_to_drain() const {
  return Outlook(state_, survey_).time_to_drain();
}

/// For the queue, which begins from where the drain under way will leave the job.
Seconds Deadline::time_in_its_turn() const {
  auto situation = survey_.situation();
  auto pulse = survey_.pulse();
  assume_moves(situation,
               std::vector(state_.draft().resizes().begin(), state_.draft().resizes().end()));
  if (std::ranges::count(situation.problem.owners, plan::kNobody) > 0) return 0;
  for (const auto& resize : state_.draft().resizes())
    pulse.step_s = std::max<Seconds>(pulse.step_s, resize.step_s());
  pulse.step_left_s = pulse.step_s / 2;
  pulse.can_repair = true;
  const Seconds wait =
      expected_at_ ? *expected_at_ - state_.context.job_time() : time_to_drain().value_or(0);
  const auto [switched, released] = plan::estimate_release(situation.problem, pulse);
  if (wait >= 0) return wait + released;
  // Those ahead have outlasted their estimate. They still need a boundary, and a save like ours
  // unless their copies are moving.
  if (state_.order().kept().is_moving()) return pulse.step_left_s + released;
  return pulse.step_left_s + (released - switched) + released;
}

void Deadline::estimate(wire::Reply& reply, Seconds within, Seconds spent, bool is_new,
                        bool is_queued) {
  const auto is_working = [&](NodeId node) {
    const auto* member = state_.member(node);
    return member != nullptr && member->working();
  };
  if (std::ranges::none_of(reply.ids(), is_working)) return;
  const Outlook outlook(state_, survey_);
  auto drain = outlook.time_to_drain();
  if (drain && is_queued) drain = std::max(*drain, time_in_its_turn());
  if (outlook.tell(reply, drain, within, spent) && is_new)
    warned_of_.insert(reply.ids().begin(), reply.ids().end());
  if (is_new && !reply.warning().empty()) state_.event_log.warn(reply.warning());
}

void Deadline::review(bool are_more_coming) {
  const auto* leaver = first_due(state_.draft());
  std::erase_if(free_at_,
                [&](const auto& it) { return state_.context.view().member(it.first) == nullptr; });
  if (leaver == nullptr) {
    expected_at_.reset();
    std::erase_if(warned_of_, [&](NodeId node) {
      return state_.member(node) == nullptr && state_.context.view().member(node) == nullptr;
    });
  } else if (!expected_at_ && !are_more_coming) {
    drain_s_ = time_to_drain().value_or(0);
    seeded_s_ = new_step_s_ = 0;
    expected_at_ = state_.context.job_time() + drain_s_;
    // A shallow drain does not put off those before it.
    if (is_deep_drain(state_.context.view(), state_.draft().layout())) free_at_.clear();
    for (const auto& member : state_.draft().members()) {
      if (is_draining(member)) free_at_.try_emplace(member.info().id(), *expected_at_);
    }
  }
  // Signals that were sent together are heard of one by one.
  if (!are_more_coming) warn_if_at_risk(state_.draft());
  // One that is out of the draft still waits for the ledger to take that.
  if (state_.record_writer.is_ledger_away()) warn_if_at_risk(state_.context.record());
  if (!state_.has_cursor()) return;
  const bool hurry = leaver != nullptr && is_at_risk(*leaver);
  const Seconds release_by = leaver != nullptr ? leaver->deadline() : 0;
  if (release_by != state_.order().release_by()) state_.edit_order().set_release_by(release_by);
  if (hurry != state_.order().hurry()) state_.edit_order().set_hurry(hurry);
  review_stalls(leaver);
}

/// A node that must stall says so while most of the budget is left, so the warning comes first.
void Deadline::review_stalls(const wire::Member* leaver) {
  if (leaver == nullptr) {
    if (state_.order().may_stall()) state_.edit_order().set_may_stall(false);
    has_warned_of_stalls_ = false;
    return;
  }
  if (state_.draft().has_target()) new_step_s_ = seeded_s_ = 0;
  for (const auto& drain : resizes_in_target(state_.draft())) {
    new_step_s_ = std::max<Seconds>(new_step_s_, drain.step_s());
    seeded_s_ += static_cast<double>(state_.bytes_done(drain)) /
                 (std::max(1, drain.nodes_size()) * survey_.pulse().link_bytes_per_s);
  }
  const bool must_end_slowing =
      !state_.order().may_stall() && !has_time_to_spare(leaver->deadline());
  for (const auto& member : state_.draft().members()) {
    const auto& report = state_.report_of(member.info().id());
    if (must_end_slowing && report.slows_drain()) state_.edit_order().set_may_stall(true);
    if (report.stall().empty() || std::exchange(has_warned_of_stalls_, true)) continue;
    state_.event_log.warn(fmt::format("to meet a deadline, supersteps may stall: node {} {}",
                                      member.info().name(), report.stall()));
  }
}

/// Whether the rest of the drain could be done at full speed, with time in hand. Seeds that come
/// only a little later can put the commit off by whole supersteps.
bool Deadline::has_time_to_spare(Seconds deadline) const {
  const Seconds needed = std::max(0.0, drain_s_ - seeded_s_) + tuning::kStepsToLeave * new_step_s_ +
                         tuning::kTimeInHand * release_within(state_.context.settings());
  return !state_.order().hurry() && state_.context.job_time() + needed < deadline;
}

void Deadline::warn_if_at_risk(const wire::Record& record) {
  // No leaver at all is released without the ledger, however little it holds.
  const bool is_ledger_away = state_.record_writer.is_ledger_away();
  const auto* leaver = first_due(record, is_ledger_away, warned_of_);
  if (leaver == nullptr) return;
  const bool is_near = state_.context.job_time() > leaver->deadline() - state_.last_moments();
  if (is_at_risk(*leaver) || (is_ledger_away && is_near)) warn(record, *leaver);
}

/// An estimate that has passed says nothing more.
bool Deadline::is_at_risk(const wire::Member& leaver) const {
  const Seconds now = state_.context.job_time();
  const Seconds deadline = leaver.deadline();
  const auto& view = state_.context.view();
  for (const auto& drain : resizes_in_target(view.record())) {
    if (state_.seeded_at(drain).value_or(0) > deadline && first_deadline(view, drain) <= deadline)
      return true;
  }
  const auto own = free_at_.find(leaver.info().id());
  const auto expected_at = own != free_at_.end() ? own->second : expected_at_;
  const Seconds notice =
      release_within(state_.context.settings()) - (leaver.last_deadline() - deadline);
  const Seconds last_moments = std::min(state_.last_moments(), tuning::kScantTime * notice);
  return expected_at &&
         (*expected_at > deadline || (now > *expected_at && now > deadline - last_moments));
}

/// Once for all who are in the same danger, and naming each.
void Deadline::warn(const wire::Record& record, const wire::Member& leaver) {
  std::string others;
  for (const auto& member : record.members()) {
    if (!member.has_deadline() || member.deadline() >= leaver.deadline() + state_.last_moments())
      continue;
    if (warned_of_.insert(member.info().id()).second && &member != &leaver)
      others += (others.empty() ? ", and so may " : ", ") + member.info().name();
  }
  auto event = state_.event_log.event("warning");
  event.set_node(leaver.info().name());
  event.set_deadline(leaver.deadline());
  event.set_why(fmt::format(
      "node {} is due back in {:.0f} s, and may be late{}. The job will hurry, write its last save "
      "to disk, and let go of the nodes as soon as that is safe",
      leaver.info().name(), std::max(0.0, leaver.deadline() - state_.context.job_time()), others));
  state_.context.world().log(event.why());
  state_.event_log.log(std::move(event));
}

}  // namespace bellows::protocol
