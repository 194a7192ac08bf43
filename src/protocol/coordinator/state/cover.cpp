#include "protocol/coordinator/state/cover.hpp"

#include <algorithm>
#include <unordered_set>
#include <utility>

namespace bellows::protocol {
namespace {

bool are_two_apart(const View& view, const std::vector<NodeId>& holders,
                   const Catalog::Counts& counts, plan::Apartness least) {
  const auto are_apart = [&](NodeId a, NodeId b) {
    return a < b && counts(a) && counts(b) && view.is_working(a) && view.is_working(b) &&
           protocol::are_apart(view.member(a)->info(), view.member(b)->info(), least);
  };
  return std::ranges::any_of(holders, [&](NodeId a) {
    return std::ranges::any_of(holders, [&](NodeId b) { return are_apart(a, b); });
  });
}

}  // namespace

Cut kept_cut(const CoordinatorState& state) {
  return state.order().has_kept() ? cut_of(state.order().kept()) : cut_of(state.draft().restore());
}

bool are_copies_apart(const CoordinatorState& state, Cut cut, plan::Apartness least) {
  return are_copies_apart(state, cut, least, working_members(state.draft()));
}

bool are_copies_apart(const CoordinatorState& state, Cut cut, plan::Apartness least,
                      const Catalog::Counts& counts) {
  return std::ranges::all_of(state.catalog.holders(cut), [&](const std::vector<NodeId>& holders) {
    return are_two_apart(state.context.view(), holders, counts, least);
  });
}

bool are_copies_apart_without(const CoordinatorState& state, Cut cut, plan::Apartness least,
                              NodeId node) {
  const auto counts = [&, works = working_members(state.draft())](NodeId other) {
    return other != node && works(other);
  };
  return std::ranges::all_of(state.catalog.holders_of_tiles_on(node, cut),
                             [&](const std::vector<NodeId>& holders) {
                               return are_two_apart(state.context.view(), holders, counts, least);
                             });
}

bool has_moved_from(const CoordinatorState& state, const wire::Goal& goal, NodeId node) {
  const Cut cut = cut_of(goal);
  const auto layout = state.context.layout(goal.layout());
  // Nothing rests on the next cut yet, and it is not kept before working nodes have it twice.
  const bool is_promised = &goal != &state.order().next() || goal.is_reported();
  // The digest is the sum of the owners' tallies.
  if (!goal.is_moving() || !layout || (goal.is_open() && !goal.has_digest()) ||
      state.catalog.cover_without(node, cut) < (is_promised ? Cover::kTwo : Cover::kOne))
    return false;
  const auto stays = [&, works = working_members(state.draft())](NodeId other) {
    return other != node && works(other);
  };
  // It may hold more than it has said so far.
  return state.catalog.cover(cut, stays) >= (goal.is_open() ? Cover::kOne : Cover::kTwo) &&
         (!is_promised || are_copies_apart_without(state, cut, apartness_of(*layout), node));
}

bool has_moved_from_the_gone(const CoordinatorState& state, const wire::Goal& goal) {
  const auto layout = state.context.layout(goal.layout());
  if (!goal.is_moving() || !layout || (goal.is_open() && !goal.has_digest())) return false;
  return state.catalog.cover(cut_of(goal), working_members(state.draft())) >=
         (goal.is_open() ? Cover::kOne : Cover::kTwo);
}

Catalog::Counts working_members(const wire::Record& record) {
  std::unordered_set<NodeId> working;
  for (const auto& member : record.members()) {
    if (member.working()) working.insert(member.info().id());
  }
  return [working = std::move(working)](NodeId node) { return working.contains(node); };
}

}  // namespace bellows::protocol
