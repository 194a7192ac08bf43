#include "protocol/coordinator/audit/disputes.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "base/hash.hpp"
#include "protocol/coordinator/audit/tuning.hpp"
#include "protocol/coordinator/sickness/retirement.hpp"
#include "protocol/core/differences.hpp"
#include "wire/record_codec.hpp"

namespace bellows::protocol {
namespace {

std::string name_of(const wire::Record& record, NodeId node) {
  if (const auto* member = find_member(record, node)) return member->info().name();
  const auto gone = std::ranges::find(record.departures(), node, &wire::Departure::id);
  return gone != record.departures().end() ? gone->name() : "(one that has gone)";
}

std::string accusation(const std::string& name, const std::string& evidence) {
  return fmt::format("node {} computes differently from other nodes, or the kernel is impure ({})",
                     name, evidence);
}

/// Names a node only if it is at odds with two others, and those with nobody else. The record may
/// lack some of an inquiry's `opinions`, since a node reports one difference at a time.
std::string find_fault(const wire::Record& record, const Auditor::Opinions& opinions = {}) {
  std::map<std::string, std::set<std::string>> opponents;
  for (const auto& dispute : record.disputes()) {
    if (dispute.is_settled() || dispute.comparison().is_of_replay()) continue;
    opponents[dispute.owner()].insert(dispute.challenger());
    opponents[dispute.challenger()].insert(dispute.owner());
  }
  for (const auto& [judge, comparison] : opinions) {
    if (comparison.hash() == comparison.owners_hash()) continue;
    opponents[name_of(record, comparison.owner())].insert(name_of(record, judge));
    opponents[name_of(record, judge)].insert(name_of(record, comparison.owner()));
  }
  const wire::Dispute& first = *first_dispute(record);
  const std::string evidence = summary(first);
  if (first.comparison().is_of_replay()) {
    return evidence +
           " when the job went back, so the kernel is impure or a node is faulty, perhaps one that "
           "was lost";
  }
  if (first.owner() == first.challenger()) return accusation(first.owner(), evidence);
  const auto has_several = [](const auto& entry) { return entry.second.size() > 1; };
  const auto odd = std::ranges::find_if(opponents, has_several);
  if (std::ranges::count_if(opponents, has_several) == 1 &&
      odd->second.size() + 1 == opponents.size())
    return accusation(odd->first, evidence);
  return evidence + ", so the kernel is impure or one of them is faulty";
}

/// A process knows its own past, but not that of an earlier one on its machine. One that has just
/// been given tiles is among the workers on its own account, so then only a departure tells.
bool has_forerunner_worked(const wire::Record& record, NodeId node, const std::string& name) {
  const auto* member = find_member(record, node);
  if (member == nullptr || !member->working())
    return std::ranges::count(record.workers(), name) > 0;
  return std::ranges::any_of(record.departures(), [&](const wire::Departure& gone) {
    return gone.name() == name && !gone.was_newcomer();
  });
}

bool is_confirmed(const wire::Comparison& comparison, const Auditor::Opinions& opinions) {
  return std::ranges::any_of(opinions, [&](const auto& entry) {
    return are_of_same_superstep(entry.second, comparison) &&
           entry.second.hash() == comparison.owners_hash();
  });
}

}  // namespace

wire::FirstRun first_run_of(const wire::Order& order) {
  wire::FirstRun run = order.first_run();
  if (!order.has_cursor()) return run;
  for_each_cursor(order, [&](const wire::Cursor& cursor) {
    if (cursor.step() < run.step()) return;
    run.set_from(order.kept().step());
    run.set_step(cursor.step());
    run.set_globals_hash(hash_bytes(cursor.globals()));
  });
  return run;
}

void Disputes::compare_with_first_run() {
  const auto& run = state_.order().first_run();
  bool differs = false;
  for_each_cursor(state_.order(), [&](const wire::Cursor& cursor) {
    pending_.note_phase(cursor);
    if (cursor.step() == run.step()) differs = hash_bytes(cursor.globals()) != run.globals_hash();
  });
  if (!differs || run.step() == 0 || explains_a_replay(state_.draft(), run.from())) return;
  stop_in_doubt(fmt::format(
      "its globals after superstep {} were different when it went back and computed them again, so "
      "the program is impure or a node is faulty, perhaps one that was lost",
      run.step()));
}

void Disputes::note(NodeId challenger, wire::Comparison difference) {
  note(challenger, name_of(state_.draft(), challenger), std::move(difference));
}

void Disputes::note(NodeId challenger, const std::string& name, wire::Comparison difference) {
  const auto& record = state_.draft();
  if (is_recorded(record, challenger, difference) ||
      difference.tile() >= state_.context.tile_count())
    return;
  wire::Dispute dispute;
  dispute.set_challenger(name);
  dispute.set_challenger_id(challenger);
  dispute.set_owner(difference.owner_name().empty() ? name_of(record, difference.owner())
                                                    : difference.owner_name());
  dispute.set_amendments(record.amendments());
  if (has_forerunner_worked(record, challenger, name)) difference.set_has_worked(true);
  *dispute.mutable_comparison() = std::move(difference);
  // A member's stays, or its report, which may still be on its way, would be taken for news.
  const auto is_needless = [&](const wire::Dispute& other) {
    return other.is_settled() && state_.context.view().member(other.challenger_id()) == nullptr;
  };
  // The report is repeated until there is room.
  const auto kept = record.disputes_size() - std::ranges::count_if(record.disputes(), is_needless);
  if (std::cmp_greater_equal(kept, tuning::kMaxRemembered)) return;
  auto& warning =
      state_.changes.announce("warning", dispute.challenger(),
                              summary(dispute) + "; the job will not finish until that is settled");
  warning.set_is_settled(false);
  warning.set_text(summary(dispute));
  if (std::cmp_greater_equal(record.disputes_size(), tuning::kMaxRemembered))
    erase_if(state_.changes.edit_disputes(), is_needless);
  *state_.changes.edit_disputes().Add() = std::move(dispute);
  state_.needs_review = true;
  doubt_the_halt();
}

/// Nothing is reviewed in a halt, and the user would take its save for a good one.
void Disputes::doubt_the_halt() {
  const auto& record = state_.draft();
  if (record.has_halt() && record.halt().cause() != wire::IN_DOUBT && is_answer_in_doubt(record))
    state_.changes.set_halt(doubt_for(find_fault(record)));
}

bool Disputes::holds_the_end() const {
  return state_.order().cursor().finished() &&
         (has_open_dispute(state_.draft()) || auditor_.holds_the_last_checkpoint());
}

/// A dispute that is open outlives a suspension.
Auditor::Leave Disputes::ask_leave_to_end() {
  const bool is_open = has_open_dispute(state_.draft());
  if (!state_.order().cursor().finished()) return {is_open || auditor_.ask_leave_to_suspend()};
  return is_open ? Auditor::Leave{} : auditor_.ask_leave_to_finish();
}

bool Disputes::ask_leave_to_halt(Seconds by) {
  doubt_the_halt();
  if (state_.draft().halt().cause() == wire::IN_DOUBT || auditor_.ask_leave_to_halt(by))
    return true;
  pending_.review();
  return false;
}

/// From the job's folder. Its node may have died, even before a resume.
void Disputes::hear(const wire::Finding& finding) {
  const auto& record = state_.draft();
  if (has_ended(record) || record.has_halt() || is_recorded(record, finding)) return;
  if (!finding.has_slip()) return note(finding.node(), finding.name(), finding.difference());
  const auto& slip = finding.slip();
  state_.changes.announce("fault", finding.name(), slip.what()).set_step(slip.step());
  recovery_.stop(make_stop(wire::FAILED, wire::IN_DOUBT, slip.what()));
}

void Disputes::review() {
  if (state_.is_write_only()) return;
  for (const auto& finding : pending_.take_findings()) hear(finding);
  if (!state_.has_cursor()) return;
  pending_.review();
  if (!has_open_dispute(state_.draft())) {
    open_since_ = kNever;
    return auditor_.review();
  }
  open_since_ = std::min(open_since_, state_.context.now());
  const wire::Dispute dispute = *first_dispute(state_.draft());
  if (!is_answer_in_doubt(state_.draft())) return pursue(dispute);
  if (state_.draft().suspending()) return stop_in_doubt(find_fault(state_.draft()));
  // The audit is only to tell the user which node it is.
  if (const auto opinions = auditor_.inquire(dispute.comparison(), {}))
    stop_in_doubt(find_fault(state_.draft(), *opinions));
}

// ---- A dispute between an owner and a newcomer.

void Disputes::pursue(const wire::Dispute& dispute) {
  const auto& cursor = state_.order().cursor();
  if (state_.draft().suspending() && !cursor.finished()) return stop_for_suspension(dispute);
  if (cursor.step() < dispute.comparison().step()) {
    if (cursor.finished()) stop_in_doubt(summary(dispute) + ", and a second run ended before it");
    return auditor_.withdraw();
  }
  if (awaits_third_node()) return;
  if (const auto opinions = auditor_.inquire(dispute.comparison(), judges_without_tiles()))
    weigh(dispute, *opinions);
}

/// What goes to disk should be from before the difference, so that a resume can settle it.
void Disputes::stop_for_suspension(const wire::Dispute& dispute) {
  const bool is_past = horizon_of(state_.order()) >= dispute.comparison().step();
  if (is_past && state_.order().has_kept() && can_go_back())
    recovery_.stop(suspension_of(state_.draft()));
}

/// The challengers, and if the owner works alone, a few others.
std::vector<NodeId> Disputes::judges_without_tiles() const {
  const auto& record = state_.draft();
  int wanted = owner_count(record.layout()) == 1 ? tuning::kJudgesOfALoneOwner : 0;
  std::vector<NodeId> judges;
  for (const auto& member : record.members()) {
    const NodeId node = member.info().id();
    if (state_.may_be_in(state_.order().cursor().layout(), node)) continue;
    if (is_challenger(record, member) || wanted-- > 0) judges.push_back(node);
  }
  return judges;
}

/// Nodes tend to come together, so the next may be on its way.
bool Disputes::awaits_third_node() const {
  const auto& record = state_.draft();
  const auto is_impartial = [&](const auto& member) { return !is_challenger(record, member); };
  return std::ranges::count_if(record.members(), is_impartial) < 2 &&
         !state_.context.has_passed(open_since_ + state_.context.failure_timeout());
}

void Disputes::weigh(const wire::Dispute& dispute, const Auditor::Opinions& opinions) {
  const auto& disputed = dispute.comparison();
  const auto again = std::ranges::find_if(
      opinions, [&](const auto& entry) { return are_of_same_superstep(entry.second, disputed); });
  if (again != opinions.end() && again->second.owners_hash() != disputed.owners_hash()) {
    const auto evidence = summary(dispute) + ", and the owner's was not given a second time";
    // Otherwise the inputs may not have been the same, and any node may have spoilt them.
    const bool is_owners_fault =
        again->second.owners_hash() == disputed.hash() && is_confirmed(again->second, opinions);
    return stop_in_doubt(is_owners_fault
                             ? accusation(dispute.owner(), evidence)
                             : evidence + ", so the kernel is impure or a node is faulty");
  }
  const bool is_decided = is_confirmed(disputed, opinions);
  if (is_decided) convict(dispute);
  if (convict_the_outvoted(opinions) || is_decided) return;

  const bool has_a_judge = state_.draft().members_size() > 1;
  if (again == opinions.end() && has_a_judge && can_go_back() &&
      times_gone_back_++ < tuning::kReplaysForDispute) {
    state_.event_log.warn("going back, to compute it again: " + summary(dispute));
    return recovery_.begin(summary(dispute));
  }
  recovery_.stop(
      make_stop(wire::SUSPENDED, wire::FAULT,
                fmt::format("{}, and no third node could check that; resumed on two nodes or more, "
                            "the job goes back to before that superstep to settle it",
                            summary(dispute))));
}

/// Those that differ once more, from an owner with whom a third node agrees. Returns whether there
/// were any.
bool Disputes::convict_the_outvoted(const Auditor::Opinions& opinions) {
  bool has_convicted = false;
  for (const auto& [judge, comparison] : opinions) {
    const auto* member = state_.member(judge);
    const auto* dispute = member != nullptr ? challenge_by(state_.draft(), *member) : nullptr;
    if (dispute == nullptr || comparison.hash() == comparison.owners_hash() ||
        !is_confirmed(comparison, opinions))
      continue;
    convict(wire::Dispute(*dispute));
    has_convicted = true;
  }
  return has_convicted;
}

void Disputes::convict(const wire::Dispute& dispute) {
  const auto& record = state_.draft();
  const auto evidence = summary(dispute) + ", and a third node agreed with " + dispute.owner();
  const auto* member =
      dispute.challenger_id() != 0 ? member_named(record, dispute.challenger()) : nullptr;
  if (member != nullptr && owns_tiles(record.layout(), member->info().id()))
    return stop_in_doubt(accusation(dispute.challenger(), evidence));
  for (auto& other : state_.changes.edit_disputes()) {
    if (other.challenger() == dispute.challenger() && !other.comparison().has_worked())
      other.set_is_settled(true);
  }
  times_gone_back_ = 0;
  state_.changes.announce("warning", dispute.challenger(), "settled: " + evidence)
      .set_is_settled(true);
  if (member != nullptr) retire(state_, member->info().id(), evidence, wire::Retirement::LOSE);
}

/// Without giving up a save or a checkpoint. That is for the user to decide, by resuming the job.
bool Disputes::can_go_back() const {
  const auto& order = state_.order();
  const Step last = order.has_kept() ? order.kept().step() : order.checkpoint_step();
  return std::max(last, state_.saved_step) < first_step_to_repeat(state_.draft());
}

void Disputes::stop_in_doubt(const std::string& what) {
  recovery_.stop(doubt_for(what));
}

}  // namespace bellows::protocol
