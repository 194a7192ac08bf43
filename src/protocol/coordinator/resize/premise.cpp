#include "protocol/coordinator/resize/premise.hpp"

#include <algorithm>
#include <cmath>

#include "protocol/core/tuning.hpp"

namespace bellows::protocol {

Premise::Premise(const wire::Record& record) : era(record.era()), layout(record.layout().number()) {
  for (const auto& resize : record.resizes()) resizes.push_back(resize.id());
}

bool are_receivers_staying(const wire::Record& record, const wire::Resize& resize) {
  return std::ranges::all_of(resize.nodes(), [&](NodeId node) {
    const auto* member = find_member(record, node);
    return member != nullptr && !is_draining(*member);
  });
}

bool is_behind_a_drain(const wire::Record& record, const wire::Resize& resize) {
  return resize.wave() && has_target(record);
}

bool is_ahead(const wire::Record& record, const wire::Member& member) {
  const auto& layout = record.layout();
  return member.working() && is_draining(member) &&
         (layout.nodes_size() > 1 || takes_part(layout, member.info().id()));
}

bool has_tiles_on_leavers(const View& view, const wire::Layout& layout) {
  return std::isfinite(first_deadline(view, layout));
}

namespace {

Seconds earliest(const View& view, const wire::Layout& layout,
                 Seconds (wire::Member::*deadline)() const) {
  Seconds first = kNever;
  for (const NodeId node : layout.nodes()) {
    const auto* member = view.member(node);
    if (member != nullptr && is_draining(*member)) first = std::min(first, (member->*deadline)());
  }
  return first;
}

}  // namespace

Seconds first_deadline(const View& view, const wire::Layout& layout) {
  return earliest(view, layout, &wire::Member::deadline);
}

Seconds first_last_deadline(const View& view, const wire::Layout& layout) {
  return earliest(view, layout, &wire::Member::last_deadline);
}

}  // namespace bellows::protocol
