#include "protocol/coordinator/office/cover.hpp"

#include <unordered_set>
#include <utility>

namespace bellows::protocol {

Cut kept_cut(const Office& office) {
  return office.order().has_kept() ? cut_of(office.order().kept())
                                   : cut_of(office.draft().restore());
}

Catalog::Counts working_members(const wire::Record& record) {
  std::unordered_set<NodeId> working;
  for (const auto& member : record.members()) {
    if (member.working()) working.insert(member.info().id());
  }
  return [working = std::move(working)](NodeId node) { return working.contains(node); };
}

}  // namespace bellows::protocol
