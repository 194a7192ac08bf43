#include "protocol/coordinator/state/drains.hpp"

#include <algorithm>
#include <vector>

#include "protocol/coordinator/state/tuning.hpp"

namespace bellows::protocol {
namespace {

/// One that only keeps copies is out of the next layout, whichever drain makes that.
Seconds earliest(const View& view, const wire::Resize& resize,
                 Seconds (wire::Member::*deadline)() const) {
  if (!resize.drain()) return kNever;
  const auto& layout = view.record().layout();
  std::vector<bool> waits(layout.nodes_size(), true);
  for (const auto owner : layout.owners()) waits[owner] = false;
  for (const TileId tile : resize.tiles()) waits[layout.owners(static_cast<int>(tile))] = true;
  Seconds first = kNever;
  for (int index = 0; index < layout.nodes_size(); ++index) {
    const auto* member = waits[index] ? view.member(layout.nodes(index)) : nullptr;
    if (member != nullptr && is_draining(*member)) first = std::min(first, (member->*deadline)());
  }
  return first;
}

}  // namespace

Seconds first_deadline(const View& view, const wire::Resize& resize) {
  return earliest(view, resize, &wire::Member::deadline);
}

Seconds first_last_deadline(const View& view, const wire::Resize& resize) {
  return earliest(view, resize, &wire::Member::last_deadline);
}

bool may_still_receive(const View& view, const wire::Resize& resize, NodeId node) {
  const auto* member = view.member(node);
  if (member == nullptr || !is_draining(*member)) return member != nullptr;
  // A newcomer could go at once, so it stays only if it was asked for too late for a second try.
  const Seconds due_at = first_deadline(view, resize);
  const Seconds later_by =
      member->working() ? 0 : tuning::kTimeInHand * (due_at - resize.began_at());
  return resize.awaits() == 0 && retirement_of(view.record(), node) == nullptr &&
         member->deadline() > due_at + std::max(tuning::kOneRequest, later_by) &&
         !is_deep_drain(view, view.record().layout());
}

bool receives_for_earlier_leavers(const View& view, const wire::Record& record, NodeId node) {
  return std::ranges::any_of(record.resizes(), [&](const wire::Resize& resize) {
    return resize.drain() && gives_tiles_to(resize, node) && may_still_receive(view, resize, node);
  });
}

bool are_all_drains_planned(const View& view, const wire::Record& record) {
  const auto& layout = next_layout(record);
  for (int index = 0; index < layout.nodes_size(); ++index) {
    const NodeId node = layout.nodes(index);
    const auto* member = view.member(node);
    if (member == nullptr || !is_draining(*member)) continue;
    std::ptrdiff_t coming = 0;
    for (const auto& resize : resizes_in_target(record)) {
      if (!gives_tiles_to(resize, node) || !may_still_receive(view, resize, node)) continue;
      for_each_move(resize, [&](TileId, NodeId to) { coming += to == node ? 1 : 0; });
    }
    if (coming == 0 ||
        coming < std::ranges::count(layout.owners(), static_cast<std::uint32_t>(index)))
      return false;
  }
  return true;
}

bool has_tiles_on_leavers(const View& view, const wire::Layout& layout) {
  return std::ranges::any_of(layout.nodes(), [&](NodeId node) {
    const auto* member = view.member(node);
    return member != nullptr && is_draining(*member);
  });
}

}  // namespace bellows::protocol
