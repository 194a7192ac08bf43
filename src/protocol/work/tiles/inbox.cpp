#include "protocol/work/tiles/inbox.hpp"

#include <algorithm>

namespace bellows::protocol {

std::size_t Inbox::neighbour_count(TileId tile) const {
  std::size_t count = 0;
  for (grid::Side side = 0; side < engine_.side_count(); ++side) {
    if (engine_.neighbour(tile, side)) ++count;
  }
  return count;
}

bool Inbox::add(const grid::Face& face) {
  auto& set = faces_[{face.tile, face.step}];
  if (set.faces.empty()) {
    set.expected = neighbour_count(face.tile);
    set.faces.reserve(set.expected);
  }
  if (std::ranges::find(set.faces, face.side, &grid::Face::side) == set.faces.end()) {
    set.faces.push_back(face);
  }
  return set.faces.size() == set.expected;
}

bool Inbox::is_complete(TileId tile, Step step) const {
  const auto found = faces_.find({tile, step});
  if (found == faces_.end()) return neighbour_count(tile) == 0;
  return found->second.faces.size() == found->second.expected;
}

std::vector<grid::Face> Inbox::take(TileId tile, Step step) {
  std::vector<grid::Face> taken;
  auto next = faces_.lower_bound({tile, 0});
  for (; next != faces_.end() && next->first <= std::pair(tile, step); next = faces_.erase(next)) {
    if (next->first.second == step) taken = std::move(next->second.faces);
  }
  return taken;
}

std::vector<grid::Face> Inbox::peek_from(TileId tile, Step step) const {
  std::vector<grid::Face> found;
  auto next = faces_.lower_bound({tile, step});
  for (; next != faces_.end() && next->first.first == tile; ++next) {
    found.insert(found.end(), next->second.faces.begin(), next->second.faces.end());
  }
  return found;
}

}  // namespace bellows::protocol
