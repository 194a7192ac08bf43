#include "plan/geometry.hpp"

#include <algorithm>
#include <limits>
#include <tuple>

namespace bellows::plan {
namespace {

double total_share(std::span<const Geometry::Part> parts) {
  double total = 0;
  for (const auto& part : parts) total += part.share;
  return total;
}

/// Moves to the front the least tiles, as many as come nearest to weighing `wanted`.
template <class Less>
std::size_t select_front(std::span<TileId> tiles, const std::vector<double>& weight, double wanted,
                         Less less) {
  auto low = tiles.begin();
  auto high = tiles.end();
  while (low < high) {
    const auto middle = low + (high - low) / 2;
    std::nth_element(low, middle, high, less);
    double before = 0;
    for (auto it = low; it < middle; ++it) before += weight[*it];
    if (before + weight[*middle] / 2 > wanted) {
      high = middle;
    } else {
      wanted -= before + weight[*middle];
      low = middle + 1;
    }
  }
  return low - tiles.begin();
}

}  // namespace

Geometry::Geometry(const grid::Tiling& tiling, double cost_of_cutting_rows) {
  const auto& counts = tiling.counts();
  double thinnest = std::numeric_limits<double>::max();
  for (int d = 0; d < 3; ++d) {
    side_[d] =
        static_cast<double>(tiling.extent()[d]) / counts[d] / (d == 0 ? cost_of_cutting_rows : 1);
    if (counts[d] > 1) thinnest = std::min(thinnest, side_[d]);
  }
  const std::array<std::int64_t, 3> stride = {1, counts[0], counts[0] * counts[1]};
  position_.reserve(tiling.tile_count());
  first_face_.reserve(tiling.tile_count() + 1);
  faces_.reserve(std::size_t{6} * tiling.tile_count());
  Position at{};
  for (TileId tile = 0; tile < tiling.tile_count(); ++tile) {
    position_.push_back(at);
    first_face_.push_back(faces_.size());
    for (int d = 0; d < 3; ++d) {
      for (const int offset : {-1, 1}) {
        std::int64_t next = at[d] + offset;
        if (next < 0 || next == counts[d]) {
          if (!tiling.periodic()[d] || counts[d] == 1) continue;
          next -= offset * counts[d];
        }
        faces_.push_back({static_cast<TileId>(tile + (next - at[d]) * stride[d]),
                          static_cast<float>(thinnest / side_[d])});
      }
    }
    for (int d = 0; ++at[d] == (d < 3 ? counts[d] : 0); ++d) at[d] = 0;
  }
  first_face_.push_back(faces_.size());
}

std::array<int, 3> Geometry::axes_by_length(std::span<const TileId> tiles) const {
  auto low = position_[tiles.front()];
  auto high = low;
  for (const TileId tile : tiles) {
    for (int d = 0; d < 3; ++d) {
      low[d] = std::min(low[d], position_[tile][d]);
      high[d] = std::max(high[d], position_[tile][d]);
    }
  }
  // Ties go to the last dimension, which leaves long runs in the tiles' numbering to compress.
  const auto length = [&](int d) {
    return std::pair(high[d] == low[d] ? 0 : (high[d] - low[d] + 1) * side_[d], d);
  };
  std::array<int, 3> axes = {0, 1, 2};
  std::ranges::sort(axes, std::greater{}, length);
  return axes;
}

void Geometry::bisect(std::span<TileId> tiles, const std::vector<double>& weight,
                      std::span<const Part> parts, Assignment& result) const {
  if (tiles.empty()) return;
  if (parts.size() == 1) {
    for (const TileId tile : tiles) result[tile] = parts.front().node;
    return;
  }
  const auto front = parts.first(parts.size() / 2);
  double total = 0;
  for (const TileId tile : tiles) total += weight[tile];
  const auto axes = axes_by_length(tiles);
  const auto less = [&](TileId a, TileId b) {
    const auto& p = position_[a];
    const auto& q = position_[b];
    return std::tie(p[grid::kMemberAxis], p[axes[0]], p[axes[1]], p[axes[2]]) <
           std::tie(q[grid::kMemberAxis], q[axes[0]], q[axes[1]], q[axes[2]]);
  };
  const double wanted = total * total_share(front) / total_share(parts);
  const std::size_t cut = select_front(tiles, weight, wanted, less);
  bisect(tiles.first(cut), weight, front, result);
  bisect(tiles.subspan(cut), weight, parts.subspan(front.size()), result);
}

double halo_surface(const grid::Tiling& tiling, const Assignment& owners) {
  double cells = 0;
  for (TileId tile = 0; tile < tiling.tile_count(); ++tile) {
    for (int d = 0; d < 3; ++d) {
      grid::Offset offset{};
      offset[d] = 1;
      const auto other = tiling.neighbour(tile, offset);
      if (!other || owners[*other] == owners[tile]) continue;
      cells +=
          static_cast<double>(tiling.cells(tile)) / (tiling.upper(tile)[d] - tiling.lower(tile)[d]);
    }
  }
  return cells;
}

}  // namespace bellows::plan
