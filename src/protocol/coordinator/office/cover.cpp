#include "protocol/coordinator/office/cover.hpp"

#include <algorithm>
#include <unordered_set>
#include <utility>

namespace bellows::protocol {

Cut kept_cut(const Office& office) {
  return office.order().has_kept() ? cut_of(office.order().kept())
                                   : cut_of(office.draft().restore());
}

bool are_copies_apart(const Office& office, Cut cut, wire::Separation least) {
  const auto& view = office.context.view();
  const auto works = working_members(office.draft());
  const auto are_apart = [&](NodeId a, NodeId b) {
    return a < b && works(a) && works(b) && view.is_working(a) && view.is_working(b) &&
           separation(view.member(a)->info(), view.member(b)->info()) >= least;
  };
  return std::ranges::all_of(office.catalog.holders(cut), [&](const std::vector<NodeId>& holders) {
    return std::ranges::any_of(holders, [&](NodeId a) {
      return std::ranges::any_of(holders, [&](NodeId b) { return are_apart(a, b); });
    });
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
