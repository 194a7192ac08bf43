#include "protocol/coordinator/sickness/retirement.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "base/check.hpp"
#include "protocol/coordinator/sickness/tuning.hpp"
#include "wire/promises.hpp"

namespace bellows::protocol {
namespace {

/// Job time may jump when a job has lost all its nodes, so one from the future is as good as old.
bool is_remembered(const CoordinatorState& state, const wire::Retirement& retirement) {
  return std::abs(state.context.job_time() - retirement.at()) < tuning::kRetirementMemory ||
         retirement.has_on_trial() || state.member(retirement.id()) != nullptr;
}

wire::Retirement& edit_retirement(CoordinatorState& state, NodeId node) {
  auto& all = state.changes.edit_retirements();
  const auto found =
      std::find_if(all.begin(), all.end(), [&](const auto& one) { return one.id() == node; });
  BELLOWS_CHECK(found != all.end());
  return *found;
}

int count_well_besides(const wire::Record& record, NodeId node) {
  return static_cast<int>(std::ranges::count_if(record.members(), [&](const wire::Member& member) {
    return member.info().id() != node && retirement_of(record, member.info().id()) == nullptr;
  }));
}

/// How many more may go before half of the job has.
int half_left(const Toll& toll) {
  return (toll.well + toll.gone + 1) / 2 - toll.gone;
}

/// The bound on retirements is for naming nodes sick. A second try at one call at a time costs a
/// job that has nodes to spare no more than a rollback.
bool may_try_past_bound(const CoordinatorState& state) {
  const auto& all = state.draft().retirements();
  Toll toll = toll_of(state, false);
  toll.gone += static_cast<int>(std::ranges::count_if(
      all, [&](const auto& one) { return one.is_past_bound() && is_remembered(state, one); }));
  return half_left(toll) > 0 && std::ranges::none_of(all, &wire::Retirement::has_on_trial);
}

/// Null if no more may be retired.
wire::Retirement* add_retirement(CoordinatorState& state, const wire::NodeInfo& node,
                                 bool is_of_no_use = false) {
  const auto* member = state.member(node.id());
  // However many newcomers are turned away, the job keeps the nodes that it has.
  const bool is_working = member == nullptr || member->working();
  const bool is_past_bound = is_working && retirements_left(state) == 0;
  if (is_past_bound && !is_of_no_use) return nullptr;
  const int others = count_well_besides(state.draft(), node.id());
  if (others == 0 && (is_working || state.draft().members_size() == 1)) return nullptr;
  auto& all = state.changes.edit_retirements();
  erase_if(all, [&](const auto& one) { return !is_remembered(state, one); });
  auto* retirement = all.Add();
  retirement->set_id(node.id());
  retirement->set_name(node.name());
  retirement->set_host(node.host());
  retirement->set_was_working(is_working);
  retirement->set_is_past_bound(is_past_bound);
  retirement->set_members_before(others + 1);
  retirement->set_at(state.context.job_time());
  retirement->set_is_wanted_back(member != nullptr && member->has_deadline());
  state.needs_review = true;
  return retirement;
}

}  // namespace

bool retire(CoordinatorState& state, NodeId node, const std::string& evidence,
            wire::Retirement::How how) {
  const auto* member = state.member(node);
  if (member == nullptr) return true;
  if (const auto* known = retirement_of(state.draft(), node)) {
    if (how > known->how()) edit_retirement(state, node).set_how(how);
    return true;
  }
  auto* retirement = add_retirement(state, member->info());
  if (retirement == nullptr) return false;
  retirement->set_evidence(evidence);
  retirement->set_how(how);
  state.changes.announce("sick", retirement->name(), evidence);
  return true;
}

bool put_on_trial(CoordinatorState& state, const wire::NodeInfo& node, const wire::Fault& fault,
                  bool is_given_up) {
  const bool is_known = retirement_of(state.draft(), node.id()) != nullptr;
  const bool has_failed = fault.running_s() == 0;
  const bool goes_anyway = has_failed || is_given_up || may_try_past_bound(state);
  auto* retirement =
      is_known ? &edit_retirement(state, node.id()) : add_retirement(state, node, goes_anyway);
  if (retirement == nullptr) return false;
  retirement->set_has_failed(has_failed);
  retirement->set_evidence(fault.running_s() > 0
                               ? fmt::format("{} after {:.0f} s", fault.what(), fault.running_s())
                               : fault.what());
  retirement->set_how(wire::Retirement::LOSE);
  *retirement->mutable_on_trial() = fault;
  retirement->mutable_on_trial()->clear_backtrace();  // Every node is sent the record.
  return true;
}

void convict(CoordinatorState& state, NodeId node) {
  const bool was_set_aside = is_set_aside(state.draft(), node);
  auto& retirement = edit_retirement(state, node);
  BELLOWS_CHECK(retirement.has_on_trial());
  retirement.clear_on_trial();
  retirement.set_at(state.context.job_time());
  retirement.set_evidence(retirement.evidence() + ", which did not happen on another node");
  if (!retirement.is_past_bound())
    state.changes.announce("sick", retirement.name(), retirement.evidence());
  if (was_set_aside) state.changes.announce("lost", retirement.name(), retirement.evidence());
}

void acquit(CoordinatorState& state, NodeId node) {
  erase_if(state.changes.edit_retirements(), [&](const auto& one) { return one.id() == node; });
}

bool is_set_aside(const wire::Record& record, NodeId node) {
  const auto* retirement = retirement_of(record, node);
  return retirement != nullptr && retirement->on_trial().running_s() > 0 &&
         !retirement->is_wanted_back();
}

Toll toll_of(const CoordinatorState& state, bool only_failures) {
  const auto& record = state.draft();
  Toll toll;
  Seconds first_at = kNever;
  int largest = 0;
  for (const auto& one : record.retirements()) {
    const bool counts = only_failures ? one.has_failed() : !one.is_past_bound();
    if (!counts || !one.was_working() || !is_remembered(state, one)) continue;
    ++toll.retired;
    first_at = std::min(first_at, one.at());
    largest = std::max(largest, static_cast<int>(one.members_before()));
  }
  int came_since = 0;
  for (const auto& member : record.members()) {
    if (retirement_of(record, member.info().id()) != nullptr) continue;
    ++toll.well;
    if (member.joined_at() > first_at) ++came_since;
  }
  // The first overlooks newcomers that were replaced in their turn, and the second, releases.
  toll.gone = std::max(0, std::min(toll.retired - came_since, largest - toll.well));
  toll.most = std::max(tuning::kHandful, (toll.well + toll.retired) / tuning::kNodesPerRetirement);
  return toll;
}

int retirements_left(const CoordinatorState& state) {
  const Toll toll = toll_of(state, false);
  return std::max(0, std::min(toll.most - toll.retired, half_left(toll)));
}

std::vector<wire::Retirement> overdue_retirements(const CoordinatorState& state) {
  std::vector<wire::Retirement> overdue;
  for (const auto& retirement : state.draft().retirements()) {
    const Seconds age = state.context.job_time() - retirement.at();
    const bool is_due = retirement.how() == wire::Retirement::LOSE ||
                        age > tuning::kSickDrain * release_within(state.context.settings());
    if (is_due && state.member(retirement.id()) != nullptr) overdue.push_back(retirement);
  }
  return overdue;
}

void note_wanted_back(CoordinatorState& state, NodeId node) {
  if (retirement_of(state.draft(), node) != nullptr)
    edit_retirement(state, node).set_is_wanted_back(true);
}

std::optional<std::string> why_unwelcome(const CoordinatorState& state, const std::string& name) {
  for (const auto& retirement : state.draft().retirements()) {
    if (retirement.name() != name || retirement.has_on_trial()) continue;
    if (!is_remembered(state, retirement)) continue;
    return fmt::format(
        "a node named '{}' was just retired as sick ({}); mend that, then start it under another "
        "--name or wait ten minutes",
        name, retirement.evidence());
  }
  return std::nullopt;
}

}  // namespace bellows::protocol
