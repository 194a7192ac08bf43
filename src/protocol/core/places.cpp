#include "protocol/core/places.hpp"

#include <algorithm>

#include "protocol/core/tuning.hpp"

namespace bellows::protocol {
namespace {

Place place_in(const View& view, NodeId node) {
  const auto is_working = [&](NodeId other) { return view.is_working(other); };
  Place place{view.record().shape(), is_working(node), view.parent(node)};
  for (const NodeId child : view.children(node)) {
    place.children.push_back(
        {child, is_working(child), std::ranges::any_of(view.children(child), is_working)});
  }
  return place;
}

}  // namespace

void Places::view_changed(const View& view) {
  std::erase_if(places_, [&](const Place& place) { return place.shape >= view.record().shape(); });
  // Without one that spoke for others an old shape would miss them, so it must stay incomplete.
  for (Place& place : places_) {
    std::erase_if(place.children, [&](const Place::Child& child) {
      return view.member(child.id) == nullptr && !child.has_working_children;
    });
  }
  places_.push_back(place_in(view, self_));
  if (places_.size() > tuning::kMaxPlaces) places_.erase(places_.begin() + 1);
}

void Places::retire_before(std::uint64_t shape) {
  while (places_.size() > 1 && places_.front().shape < shape) places_.erase(places_.begin());
}

std::vector<NodeId> Places::children() const {
  std::vector<NodeId> ids;
  for (const Place& place : places_) {
    for (const auto& child : place.children) {
      if (std::ranges::find(ids, child.id) == ids.end()) ids.push_back(child.id);
    }
  }
  return ids;
}

}  // namespace bellows::protocol
