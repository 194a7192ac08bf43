#include "protocol/coordinator/resize/keeper_placement.hpp"

#include <algorithm>
#include <utility>

#include "plan/planner.hpp"

namespace bellows::protocol {

bool KeeperPlacement::is_candidate(const wire::Member& member) const {
  const NodeId node = member.info().id();
  if (!may_keep_copies(state_.draft(), member) || state_.cut_off.contains(node) ||
      state_.suspects.contains(node))
    return false;
  if (member.working() || link_tests_.has_passed(node)) return true;
  return !link_tests_.is_failing(node) &&
         (!laggards_.has_a_past(node) || state_.draft().layout().separation() == wire::SAME_HOST);
}

Situation KeeperPlacement::situation() const {
  auto situation = survey_.situation();
  for (const auto& member : state_.draft().members())
    situation.problem.nodes[situation.index_of(member.info().id())].may_only_keep =
        is_candidate(member);
  return situation;
}

void KeeperPlacement::review() {
  link_tests_.review();
  compare();
  if (state_.are_keepers_too_near && !has_planned_ && !state_.record_writer.is_ledger_away())
    state_.stopgap = {layout_, state_.context.now() + state_.context.failure_timeout()};
}

void KeeperPlacement::compare() {
  const auto& record = state_.draft();
  std::vector<NodeId> candidates;
  for (const auto& member : record.members()) {
    if (is_candidate(member)) candidates.push_back(member.info().id());
  }
  if (layout_ == record.layout().number() && candidates == candidates_) return;
  layout_ = record.layout().number();
  candidates_ = std::move(candidates);
  has_planned_ = false;
  const auto problem = situation().problem;
  state_.are_keepers_too_near =
      state_.are_saves_on() && std::ranges::count(problem.owners, plan::kNobody) == 0 &&
      plan::best_apartness(problem, problem.owners) > apartness_of(record.layout());
}

/// Any resize deals the keepers again. Leavers wait only if they would leave the save worse off.
bool KeeperPlacement::is_due() const {
  return state_.are_keepers_too_near && !has_planned_ && state_.draft().resizes().empty() &&
         state_.has_switched() && state_.has_tree_formed() &&
         (state_.order().release_by() == 0 ||
          (state_.is_a_step_back(layout_) && state_.has_time_for_audits()));
}

bool KeeperPlacement::accepts(const wire::Layout& target) {
  const auto& record = state_.draft();
  const auto is_spare = [&](NodeId node) { return !state_.context.view().is_working(node); };
  // All at once, or each that fails would put off the next.
  if (std::ranges::any_of(target.nodes(), is_spare)) {
    for (const NodeId node : candidates_) {
      if (is_spare(node)) link_tests_.call(node);
    }
  }
  return target.nodes_size() == std::ranges::count_if(target.nodes(), [&](NodeId node) {
           const auto* member = find_member(record, node);
           return member != nullptr &&
                  (is_candidate(*member) || takes_part(record.layout(), node)) &&
                  (member->working() || (state_.answers(node) && link_tests_.has_passed(node)));
         });
}

}  // namespace bellows::protocol
