#include "plan/cost_model.hpp"

namespace bellows::plan {

CostModel::CostModel(const grid::Tiling& tiling) : tiling_(tiling) {}

void CostModel::observe(NodeId, std::span<const TileId> tiles, std::span<const float> seconds) {
  for (std::size_t i = 0; i < tiles.size(); ++i) seconds_[tiles[i]] = seconds[i];
}

void CostModel::forget(NodeId) {}

std::vector<double> CostModel::work() const {
  double seconds = 0;
  double cells = 0;
  for (const auto& [tile, taken] : seconds_) {
    seconds += taken;
    cells += tiling_.cells(tile);
  }
  const double per_cell = seconds > 0 ? seconds / cells : 1e-9;
  std::vector<double> work(tiling_.tile_count());
  for (TileId tile = 0; tile < work.size(); ++tile) work[tile] = per_cell * tiling_.cells(tile);
  return work;
}

double CostModel::speed(NodeId) const {
  return 1;
}

}  // namespace bellows::plan
