#include "protocol/copies/cut.hpp"

#include <algorithm>

#include "base/check.hpp"

namespace bellows::protocol {

wire::Holding make_holding(Cut cut, std::span<const TileId> tiles) {
  wire::Holding holding;
  holding.set_cut(cut.id);
  holding.set_step(cut.step);
  TileId end = 0;
  for (const TileId tile : tiles) {
    BELLOWS_CHECK(tile >= end);
    if (tile > end || holding.runs().empty()) {
      holding.add_runs(tile - end);
      holding.add_runs(0);
    }
    ++*holding.mutable_runs()->rbegin();
    end = tile + 1;
  }
  return holding;
}

std::vector<TileId> tiles_of(const wire::Holding& holding, TileId tile_count) {
  std::vector<TileId> tiles;
  std::uint64_t next = 0;
  for (int run = 0; run + 1 < holding.runs_size(); run += 2) {
    next += holding.runs(run);
    const auto end = std::min<std::uint64_t>(next + holding.runs(run + 1), tile_count);
    for (; next < end; ++next) tiles.push_back(static_cast<TileId>(next));
  }
  return tiles;
}

}  // namespace bellows::protocol
