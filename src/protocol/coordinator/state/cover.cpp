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
  const auto works = working_members(state.draft());
  return std::ranges::all_of(state.catalog.holders(cut), [&](const std::vector<NodeId>& holders) {
    return are_two_apart(state.context.view(), holders, works, least);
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

Catalog::Counts working_members(const wire::Record& record) {
  std::unordered_set<NodeId> working;
  for (const auto& member : record.members()) {
    if (member.working()) working.insert(member.info().id());
  }
  return [working = std::move(working)](NodeId node) { return working.contains(node); };
}

}  // namespace bellows::protocol
