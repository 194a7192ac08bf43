#include "protocol/coordinator/sickness/triage.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "protocol/coordinator/sickness/retirement.hpp"
#include "protocol/coordinator/sickness/tuning.hpp"
#include "protocol/coordinator/state/succession.hpp"

namespace bellows::protocol {

void Triage::review() {
  review_disk();
  review_parts();
  review_chores();
}

void Triage::keep(NodeId node, const std::string& evidence) {
  state_.event_log.remind(
      "not retired",
      fmt::format(
          "node {} is not retired, as the job cannot spare it or other nodes fail too, but {}",
          state_.name_of(node), evidence));
}

// ---- Saving and moving tiles.

void Triage::review_chores() {
  const auto& record = state_.draft();
  std::vector<NodeId> failing;
  std::size_t witnesses = 0;
  for (const auto& member : record.members()) {
    if (!state_.report_of(member.info().id()).keeps_failing().empty()) {
      failing.push_back(member.info().id());
    } else if (member.working() && !member.has_deadline()) {
      ++witnesses;
    }
  }
  std::ranges::sort(failing);
  // Reports come one by one, both when a fault of the site begins and when it ends.
  if (std::exchange(failing_, failing) != failing) failing_since_ = state_.context.now();
  if (failing.empty() || !state_.context.due(failing_since_ + tuning::kLasting)) return;
  const bool are_few = failing.size() <= witnesses && survey_.save_room().suffices();
  for (const NodeId node : failing) {
    const auto& report = state_.report_of(node);
    // No tile moves in a job that is ending.
    const auto how = state_.is_ending() || report.cannot_be_drained() ? wire::Retirement::LOSE
                                                                      : wire::Retirement::DRAIN;
    // To give out tiles takes no room, so any node that does not fail at it is a witness. If most
    // fail, their machines may only be crowded for a while.
    const bool has_lasted = state_.context.has_passed(failing_since_ + tuning::kDiskPatience);
    const auto others = record.members_size() - std::ssize(failing);
    const bool fails_alone =
        report.cannot_be_drained() && others >= (has_lasted ? 1 : std::ssize(failing));
    const bool is_sick = are_few || fails_alone || retirement_of(record, node) != nullptr;
    if (!is_sick || !retire(state_, node, report.keeps_failing(), how))
      keep(node, report.keeps_failing());
  }
}

// ---- The shared disk.

void Triage::review_disk() {
  auto& context = state_.context;
  if (const auto verdict = trial_.review()) {
    state_.changes.set_cannot_write(verdict->witness, false);
    state_.changes.set_cannot_write(verdict->accused,
                                    verdict->finding == DiskTrial::Finding::kNodeIsSick);
    if (verdict->finding == DiskTrial::Finding::kNodeIsSick)
      retire_writer(verdict->accused, verdict->evidence);
    // If it fails for all, none of them need be tried.
    const Seconds next = context.now() + context.shared_disk().hang_time();
    std::erase_if(next_trial_, [&](const auto& entry) { return context.has_passed(entry.second); });
    for (const auto& member : state_.draft().members()) {
      const NodeId node = member.info().id();
      if (node == verdict->accused || verdict->finding == DiskTrial::Finding::kFailsEverywhere)
        next_trial_[node] = next;
    }
  }
  // A fault of the site can hide one of this node's, and a job that only writes waits for that.
  if (std::exchange(was_in_trouble_, state_.event_log.is_in_trouble()) && !was_in_trouble_ &&
      state_.draft().has_halt())
    next_trial_.erase(context.self());
  if (!state_.event_log.is_in_trouble()) history_was_well_at_ = context.now();
  if (state_.order().has_trial()) return;
  for (const auto& member : state_.draft().members()) {
    const NodeId node = member.info().id();
    auto trouble = state_.report_of(node).disk_trouble();
    if (node == context.self() &&
        context.has_passed(history_was_well_at_ + context.failure_timeout() / 2))
      trouble = "it cannot write the job's history";
    if (trouble.empty() && member.cannot_write()) trouble = "it could not write to the shared disk";
    if (!trouble.empty() && is_to_be_tried(node)) return trial_.open({}, node, std::move(trouble));
  }
}

/// A mount may take the small file of a trial, and no part. Those who wrote the parts in its place
/// are then the second opinion, if that goes on for longer than a fault of the site would.
void Triage::review_parts() {
  std::erase_if(state_.outdone, [&](const auto& entry) {
    const auto& [node, outdone] = entry;
    if (state_.member(node) == nullptr) return true;
    if (outdone.times < tuning::kTimesOutdone || state_.is_ending() ||
        state_.stage() != Stage::kRunning ||
        outdone.last_at < outdone.first_at + tuning::kDiskPatience)
      return false;
    retire_writer(node, fmt::format("others have had to write {} of its parts in a row: {}",
                                    outdone.times, outdone.trouble));
    return true;
  });
}

/// A job that is ending has other writers for its parts. Only a coordinator that is to write a
/// manifest, or a judge that is to read an audit sample, can be in its way.
bool Triage::is_to_be_tried(NodeId node) const {
  const auto& record = state_.draft();
  const bool is_needed =
      node == state_.context.self() ||
      std::ranges::count(state_.order().audit().pending(), node, &wire::Audit::Pending::judge) > 0;
  const bool matters = is_needed || !(state_.is_ending() || record.restore().write_only());
  // That holds though it is retired for something else.
  const bool is_undecided = retirement_of(record, node) == nullptr ||
                            (is_needed && !find_member(record, node)->cannot_write());
  // The one node that is left would have to judge its own audit samples.
  const bool is_missed =
      state_.order().cursor().finished() && find_member(record, node)->cannot_write() &&
      std::ranges::count(record.members(), false, &wire::Member::cannot_write) == 1;
  return ((matters && is_undecided) || is_missed) && record.members_size() > 1 &&
         (!next_trial_.contains(node) || state_.context.has_passed(next_trial_.at(node)));
}

bool Triage::doubts_own_disk() const {
  const NodeId self = state_.context.self();
  const bool has_trouble =
      state_.event_log.is_in_trouble() || !state_.context.shared_disk().trouble().empty();
  return retirement_of(state_.draft(), self) != nullptr || must_yield(state_) ||
         (has_trouble && is_to_be_tried(self));
}

void Triage::retire_writer(NodeId node, const std::string& evidence) {
  // Until every tile is restored, a coordinator cannot hand over.
  const bool must_go = node == state_.context.self() && !state_.has_cursor();
  if (!retire(state_, node, evidence, must_go ? wire::Retirement::LOSE : wire::Retirement::DRAIN))
    keep(node, evidence);
}

}  // namespace bellows::protocol
