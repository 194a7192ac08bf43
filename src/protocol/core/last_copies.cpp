#include "protocol/core/last_copies.hpp"

#include <algorithm>

namespace bellows::protocol {

std::vector<TileId> tiles_only_on_leavers(const View& view, const wire::Layout& layout) {
  std::vector<bool> goes;
  for (const NodeId node : layout.nodes())
    goes.push_back(view.member(node) == nullptr || is_draining(*view.member(node)));
  std::vector<TileId> tiles;
  for (int tile = 0; tile < layout.owners_size(); ++tile) {
    if (goes[layout.owners(tile)] && goes[layout.keepers(tile)]) tiles.push_back(tile);
  }
  return tiles;
}

std::vector<TileId> last_copies_for(NodeId node, const View& view, const wire::Layout& layout) {
  std::vector<NodeId> staying;
  for (const auto& member : view.record().members()) {
    if (member.working() && !is_draining(member)) staying.push_back(member.info().id());
  }
  std::ranges::sort(staying);  // The tree may change its shape meanwhile.
  const auto place = std::ranges::find(staying, node) - staying.begin();
  if (place == std::ssize(staying)) return {};
  const auto tiles = tiles_only_on_leavers(view, layout);
  const auto start_of = [&](std::ptrdiff_t nth) {
    return tiles.begin() + std::ssize(tiles) * nth / std::ssize(staying);
  };
  return {start_of(place), start_of(place + 1)};
}

}  // namespace bellows::protocol
