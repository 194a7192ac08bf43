#include "protocol/coordinator/resize/premise.hpp"

#include <algorithm>

#include "protocol/core/tuning.hpp"

namespace bellows::protocol {

Premise::Premise(const wire::Record& record) : era(record.era()), layout(record.last_number()) {
  for (const auto& resize : record.resizes()) resizes.push_back(resize.id());
}

bool are_receivers_staying(const wire::Record& record, const wire::Resize& resize) {
  return std::ranges::all_of(resize.nodes(), [&](NodeId node) {
    const auto* member = find_member(record, node);
    return member != nullptr && !is_draining(*member);
  });
}

bool is_behind_a_drain(const CoordinatorState& state, const wire::Resize& resize) {
  const auto& record = state.context.record();
  return resize.wave() && record.has_target() &&
         (state.order().next().layout() == record.target().number() ||
          is_deep_drain(state.context.view(), record.layout()));
}

bool is_ahead(const wire::Record& record, const wire::Member& member) {
  const auto& layout = record.layout();
  return member.working() && is_draining(member) &&
         (layout.nodes_size() > 1 || takes_part(layout, member.info().id()));
}

}  // namespace bellows::protocol
