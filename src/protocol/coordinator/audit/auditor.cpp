#include "protocol/coordinator/audit/auditor.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "protocol/coordinator/audit/tuning.hpp"
#include "protocol/coordinator/tuning.hpp"

namespace bellows::protocol {
namespace {

/// Another each time, and always such that the ring passes through all nodes. So every host is
/// judged by another, and no two nodes judge each other if that can be helped, so that a faulty one
/// is at odds with two.
std::uint32_t choose_offset(std::uint32_t nodes, std::uint32_t round) {
  if (nodes <= 2) return 1;
  std::uint32_t offset = 1 + (nodes / 2 + round) % (nodes - 1);
  while (std::gcd(offset, nodes) != 1) ++offset;
  return offset;
}

}  // namespace

void Auditor::review() {
  longest_s_ = std::max(longest_s_, state_.tempo.busiest_s());
  if (last_ && (!state_.is_ending() || last_->era != state_.draft().era())) {
    last_.reset();
    pending_.forget_judged_members();
  }
  if (!state_.needs_room_of_deposits()) is_making_room_ = false;
  // The last audit goes first, but not if it is itself waiting for the disk.
  const bool may_make_room =
      !state_.is_ending() || is_last_over() || (last_ && last_->wants_deposits);
  if (state_.needs_room_of_deposits() && may_make_room) return make_room();
  state_.is_ending() ? review_last() : review_routine();
}

/// A checkpoint needs what the deposits take, so they are judged at once.
void Auditor::make_room() {
  if (!std::exchange(is_making_room_, true)) pending_.look_again();
  if (!is_open(Kind::kPending)) withdraw();
  if (!pending_.has_looked() || judge_pending(1, false) || !pending_.has_looked()) return;
  pending_.forget_judged_members();
  state_.rooms_given = state_.rooms_wanted;
  state_.needs_review = true;
}

/// It gives way to any resize or release, and does not begin while the job lacks a whole save.
void Auditor::review_routine() {
  const auto& record = state_.draft();
  const bool needs_save = has_open_goal(state_.order()) && !state_.order().kept().is_met();
  const bool is_at_rest = record.resizes().empty() && state_.has_switched() &&
                          std::ranges::none_of(record.members(), &wire::Member::has_deadline);
  const Step step = state_.order().cursor().step();
  // Long kernels hold up a superstep, so pending audits wait for the end unless they take too much
  // room.
  if (is_at_rest && (is_open(Kind::kPending) || pending_.are_too_many()) && judge_pending(1, false))
    return;
  if (!is_at_rest || !is_open(Kind::kRoutine)) withdraw();
  if (!is_at_rest || owner_count(record.layout()) == 1) return;
  if (!state_.order().has_audit()) {
    if (!needs_save && step >= next_step_ && state_.context.has_passed(next_at_))
      open(Kind::kRoutine, {});
  } else if (collect()) {
    gap_ = std::min(2 * gap_, tuning::kLongestAuditGap);
    next_at_ = state_.context.now() + gap_;
    next_step_ = step + tuning::kStepsBetweenAudits;
  }
}

// ---- The end of a job, and a suspension.

/// A suspension is the last chance to audit these nodes, once they stand.
void Auditor::review_last() {
  if (!last_ && (state_.order().cursor().finished() || state_.next_cursor)) begin_last();
  if (last_ && !is_last_over()) follow_last();
}

void Auditor::begin_last() {
  withdraw();
  pending_.forget_judged_members();
  pending_.look_again();
  last_ = {state_.draft().era(), state_.context.now()};
  const auto layout = state_.context.layout(state_.order().cursor().layout());
  const bool may_meet_others = !state_.order().cursor().finished();
  if (layout && (owner_count(*layout) > 1 || may_meet_others)) {
    const auto owners = owners_in(*layout);
    last_->awaited = {owners.begin(), owners.end()};
  }
}

void Auditor::follow_last() {
  if (!is_open(Kind::kLast)) open(Kind::kLast, {});
  std::erase_if(last_->awaited,
                [&](NodeId node) { return state_.report_of(node).deposited_for() == round_.id; });
  bool have_all_answered = true;
  for (const NodeId node : round_.judges) {
    const auto& report = state_.report_of(node);
    have_all_answered = have_all_answered && report.opinion().audit() == round_.id;
    if (report.opinion().audit() != round_.id || !report.opinion().has_comparison()) continue;
    const auto& comparison = report.opinion().comparison();
    last_->awaited.erase(comparison.owner());
    pending_.note_judged(comparison.owner(), comparison.phase());
  }
  if (is_last_over()) {
    if (last_->wants_deposits) pending_.look_again();
    state_.needs_review = true;
    return withdraw();
  }
  const auto is_soon_due = [&](const wire::Member& member) {
    return member.working() && member.has_deadline() &&
           member.deadline() < state_.context.job_time() + state_.last_moments();
  };
  last_->wants_deposits = last_->wants_deposits || have_all_answered || has_suspension_waited() ||
                          state_.context.has_passed(last_->began_at + patience(Kind::kLast)) ||
                          std::ranges::any_of(state_.draft().members(), is_soon_due);
  if (last_->wants_deposits && !state_.order().audit().wants_deposits())
    state_.edit_order().mutable_audit()->set_wants_deposits(true);
}

bool Auditor::holds_the_last_checkpoint() const {
  const bool is_awaited = !last_ || (!is_last_over() && !last_->wants_deposits);
  return state_.order().cursor().finished() && is_awaited && state_.has_time_for_audits();
}

bool Auditor::has_suspension_waited() const {
  return state_.draft().suspending() && last_ &&
         state_.context.has_passed(last_->began_at + tuning::kSuspensionAwaitsAudit);
}

/// Some node can neither be judged nor write to the disk, and the job has waited all that it may.
bool Auditor::is_last_in_vain() const {
  return is_last_call(true) ||
         (last_ && state_.context.has_passed(last_->began_at + 2 * patience(Kind::kLast)));
}

Auditor::Leave Auditor::give_up_last() {
  if (!is_last_in_vain()) return {};
  return {true,
          "some nodes could neither be audited in time, nor leave their audit samples on disk"};
}

bool Auditor::ask_leave_to_suspend() {
  if (is_last_over()) {
    // An amendment may follow, so older deposits are judged now if that is quick.
    const bool is_paying = judge_pending(1, false);
    return (!is_paying && pending_.has_looked()) || is_last_call(false) || has_suspension_waited();
  }
  const Leave leave = give_up_last();
  if (leave.is_given) state_.event_log.warn(leave.owed);
  return leave.is_given;
}

Auditor::Leave Auditor::ask_leave_to_finish() {
  if (!is_last_over()) return give_up_last();
  const bool is_owing = !pending_.audit_samples().empty();
  if (pending_.is_current() && !is_owing) return {true};
  const bool is_wanted_now = is_last_call(!is_owing) || has_suspension_waited();
  if (is_wanted_now) return {true, "its last audit is still owed; resume it, and it will finish"};
  if (state_.context.has_passed(last_->began_at + 2 * patience(Kind::kLast))) {
    state_.event_log.remind("pending audits",
                            fmt::format("the job cannot finish before its last audit{}{}",
                                        pending_.error().empty() ? "" : ": ", pending_.error()));
  }
  if (!std::exchange(last_->has_freed_tiles, true)) pending_.forget_tries();
  if (judge_pending(tuning::kJudgesOfADeposit, true) || !is_owing || !pending_.is_current())
    return {};
  return {true, fmt::format("no node can compute {} again, as their logs tell; mend that, or "
                            "delete the file to finish without that audit",
                            pending_.audit_samples().front().path)};
}

/// Once the checkpoint is on disk, a leaver with no tiles is released in any case, and one that is
/// late already goes by itself. So neither is a reason to suspend a job that could finish.
bool Auditor::is_last_call(bool by_last_deadline) const {
  // Nor could a suspension release anybody without the ledger.
  if (state_.order().cursor().finished() && state_.record_writer.is_ledger_away()) return false;
  const Seconds now = state_.context.job_time();
  return std::ranges::any_of(state_.draft().members(), [&](const wire::Member& member) {
    if (!member.working() || !is_wanted_back(state_.draft(), member)) return false;
    const Seconds last = std::max(member.deadline(), member.last_deadline());
    const auto& cursor = state_.order().cursor();
    if (cursor.finished() && (last < now || !state_.may_be_in(cursor.layout(), member.info().id())))
      return false;
    return (by_last_deadline ? last : member.deadline()) < now + tuning::kLastCallForAudits;
  });
}

// ---- A halt, and pending audits.

/// The nodes have checked themselves, so their audit samples are on disk. What is not judged now
/// stays owed, but the user may take the save for a good one, or amend the job.
bool Auditor::ask_leave_to_halt(Seconds by) {
  if (judges_of_pending().empty() || is_last_call(false) || state_.context.due(by)) return true;
  if (std::exchange(halts_in_, state_.draft().era()) != state_.draft().era()) {
    pending_.forget_judged_members();
    pending_.forget_tries();
    pending_.look_again();
  }
  return (pending_.has_looked() || is_open(Kind::kPending)) && !judge_pending(1, false) &&
         pending_.has_looked();
}

/// In a halt, some nodes may be unable to run a kernel.
std::vector<NodeId> Auditor::judges_of_pending() const {
  std::vector<NodeId> judges;
  if (state_.draft().has_halt()) {
    for (const auto& member : state_.draft().members()) {
      if (state_.report_of(member.info().id()).self_check() == wire::Report::RECHECKED)
        judges.push_back(member.info().id());
    }
  } else if (const auto layout = state_.context.layout(state_.order().cursor().layout())) {
    judges = owners_in(*layout);
  }
  return judges;
}

/// Has deposited audit samples judged, each so many times at most. Returns whether that is under
/// way.
bool Auditor::judge_pending(int tries, bool frees_tiles) {
  if (is_open(Kind::kPending)) {
    const auto opinions = collect();
    if (!opinions) return true;
    for (const auto& [judge, comparison] : *opinions) {
      pending_.note_paid(round_.paths.at(judge), comparison);
      // That compares the judge with another machine too, and there may be no second judge.
      const bool is_alone = round_.judges.size() == 1 && judges_of_pending().size() == 1;
      const bool is_anothers = comparison.owner() != judge;
      const bool gives_way = state_.needs_room_of_deposits() && is_alone && is_anothers;
      if (state_.draft().has_halt() || gives_way) pending_.clear_all_of(judge);
      if (gives_way && last_) last_->awaited.erase(judge);
    }
    if (opinions->size() < round_.judges.size()) {
      pending_.look_again();  // Its owner may have replaced it since it was listed.
      next_pending_at_ = state_.context.after(tuning::kRetry);
    }
  }
  if (!pending_.has_any_to_try(tries)) return false;
  const auto judges = judges_of_pending();
  if (judges.empty()) return false;
  if (!state_.context.has_passed(next_pending_at_)) return true;
  wire::Audit audit;
  audit.set_frees_tiles(frees_tiles);
  pending_.assign(judges, tries, audit);
  // A halt does not wait for a judge to become able.
  if (audit.pending().empty()) return !state_.draft().has_halt();
  open(Kind::kPending, std::move(audit));
  return true;
}

// ---- One audit.

std::optional<Auditor::Opinions> Auditor::inquire(const wire::Comparison& disputed,
                                                  const std::vector<NodeId>& judges) {
  if (is_open(Kind::kInquiry)) return collect();
  const auto layout = state_.context.layout(state_.order().cursor().layout());
  if (!layout) return Opinions{};
  wire::Audit audit;
  *audit.mutable_disputed() = disputed;
  audit.mutable_disputed()->set_owner(owner_of(*layout, disputed.tile()));
  audit.mutable_judges()->Assign(judges.begin(), judges.end());
  open(Kind::kInquiry, std::move(audit));
  return collect();
}

void Auditor::withdraw() {
  if (state_.order().has_audit()) state_.edit_order().clear_audit();
}

/// A new era, or a switch, is the end of an audit.
bool Auditor::is_open(Kind kind) const {
  const auto& order = state_.order();
  return order.has_audit() && order.audit().id() == round_.id && round_.kind == kind &&
         round_.layout == order.cursor().layout();
}

void Auditor::open(Kind kind, wire::Audit audit) {
  const std::uint64_t in_force = state_.order().cursor().layout();
  const auto layout = state_.context.layout(in_force);
  BELLOWS_CHECK(layout != nullptr || kind == Kind::kPending);
  audit.set_id(state_.next_id());
  if (layout) audit.set_offset(choose_offset(owner_count(*layout), rounds_++));
  audit.set_is_thorough(kind != Kind::kRoutine);
  round_ = {kind, audit.id(), in_force, state_.context.now()};
  round_.judges.assign(audit.judges().begin(), audit.judges().end());
  for (const auto& debt : audit.pending()) {
    round_.judges.push_back(debt.judge());
    round_.paths[debt.judge()] = debt.path();
  }
  if (kind != Kind::kPending && owner_count(*layout) > 1)
    std::ranges::copy(owners_in(*layout), std::back_inserter(round_.judges));
  *state_.edit_order().mutable_audit() = std::move(audit);
}

/// Ends the audit, once every judge has answered or has had its time.
std::optional<Auditor::Opinions> Auditor::collect() {
  Opinions opinions;
  bool is_whole = true;
  for (const NodeId judge : round_.judges) {
    const auto& opinion = state_.report_of(judge).opinion();
    if (opinion.audit() != round_.id) {
      const auto* member = state_.member(judge);
      const bool is_awaited =
          member != nullptr && (round_.kind != Kind::kPending || pending_.can_judge(*member));
      is_whole = is_whole && !is_awaited;
    } else if (opinion.has_comparison()) {
      opinions[judge] = opinion.comparison();
    }
  }
  if (!is_whole && !state_.context.has_passed(round_.began_at + patience(round_.kind)))
    return std::nullopt;
  withdraw();
  return opinions;
}

Seconds Auditor::patience(Kind kind) const {
  // Nothing tells how long that kernel takes, and one that hangs is found as any other is.
  if (kind == Kind::kPending) return kNever;
  const Seconds step_s = std::max({state_.order().step_s(), state_.tempo.usual_s(), longest_s_});
  const auto bytes = static_cast<double>(state_.context.engine().packed_bytes(0));
  const Seconds crossing_s = bytes / survey_.pulse().link_bytes_per_s;
  // At the end no phase is awaited, and the links are idle.
  if (kind == Kind::kLast) return tuning::kAuditPatience + 2 * (step_s + crossing_s);
  return tuning::kAuditPatience + 2 * tuning::kStepsToAwaitPhase * step_s +
         tuning::kTilesAheadOfAuditSample * crossing_s;
}

}  // namespace bellows::protocol
