#include "plan/cost_model.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace bellows::plan {
namespace {

/// For tiles that have never been measured, and nor has any other.
constexpr double kGuessPerCell = 1e-9;
constexpr int kMaxSamples = 16;
constexpr std::size_t kFewWitnesses = 4;

// As logarithms of a ratio.
constexpr float kLeastDifference = 0.05;  ///< Anything smaller is not worth a resize.
constexpr float kClearlySlow = 0.37;      ///< 1.45 times: no node is that unlucky in a census.
constexpr float kMostSlow = 1.2;          ///< 3.3 times: beyond it, costly tiles are likelier.
constexpr float kClearlyCostly = 1.8;     ///< 6 times: more than shared cores explain.
constexpr float kMostNoise = 0.3;
constexpr float kQuiet = 0.06;  ///< With less noise than this, cores are not shared.

// In standard deviations. A job can have a quarter of a million tiles, so chance goes a long way.
constexpr float kTileSignificance = 4.5;
constexpr float kNodeSignificance = 4;

/// One of the values, so that of two kinds of node in equal numbers one is typical.
float median(std::vector<float>& values) {
  const auto middle = values.begin() + (values.size() - 1) / 2;
  std::nth_element(values.begin(), middle, values.end());
  return *middle;
}

/// The standard deviation of values around zero, unmoved by outliers.
float spread(std::vector<float> values) {
  for (float& value : values) value = std::abs(value);
  return values.empty() ? 0 : std::min(kMostNoise, 1.48f * median(values));
}

bool agree(float surprise, float with) {
  return surprise / with > 0.5f;
}

/// The least slowness that is not put down to chance.
float node_threshold(float noise) {
  return std::clamp(kNodeSignificance * noise, kLeastDifference, kClearlySlow);
}

template <class Visit>
void for_each_neighbour(const grid::Tiling& tiling, TileId tile, Visit visit) {
  for (int face = 0; face < 6; ++face) {
    grid::Offset offset{};
    offset[face / 2] = face % 2 == 0 ? -1 : 1;
    const auto other = tiling.neighbour(tile, offset);
    if (other && *other != tile) visit(*other);
  }
}

}  // namespace

void CostModel::Estimate::add(float sample) {
  samples = std::min(samples + 1, kMaxSamples);
  mean += (sample - mean) / samples;
}

CostModel::CostModel(const grid::Tiling& tiling) : tiling_(tiling) {}

void CostModel::observe(NodeId node, std::span<const TileId> tiles,
                        std::span<const float> seconds) {
  std::vector<Reading> readings;
  for (std::size_t i = 0; i < std::min(tiles.size(), seconds.size()); ++i) {
    if (tiles[i] >= tiling_.tile_count() || !std::isfinite(seconds[i]) || seconds[i] <= 0) continue;
    const double per_cell = static_cast<double>(seconds[i]) / tiling_.cells(tiles[i]);
    readings.push_back({tiles[i], static_cast<float>(std::log(per_cell))});
  }
  if (readings.empty()) return;
  if (census_.contains(node)) learn();
  census_[node] = std::move(readings);
}

void CostModel::forget(NodeId node) {
  learn();
  slowness_.erase(node);
}

std::vector<double> CostModel::work() {
  learn();
  std::vector<double> work(tiling_.tile_count());
  for (TileId tile = 0; tile < work.size(); ++tile) {
    const double per_cell =
        tiles_.empty() ? kGuessPerCell : std::exp(level_ + tiles_[tile].cost.shown);
    work[tile] = per_cell * tiling_.cells(tile);
  }
  return work;
}

double CostModel::speed(NodeId node) {
  learn();
  const auto known = slowness_.find(node);
  return known == slowness_.end() ? 1 : std::exp(-known->second.shown);
}

void CostModel::learn() {
  if (census_.empty()) return;
  tiles_.resize(tiling_.tile_count());
  learn_level();
  learn_noise();
  for (const auto& [node, readings] : census_) learn_node(node, readings);
  learn_tiles();
  recentre();
  show_nodes();
  show_tiles();
  census_.clear();
}

float CostModel::surprise(NodeId node, const Reading& reading) {
  return reading.time - level_ - slowness_[node].mean - tiles_[reading.tile].cost.mean;
}

// All costs change together from one phase of a program to the next.
void CostModel::learn_level() {
  std::vector<float> surprises;
  for (const auto& [node, readings] : census_) {
    for (const Reading& reading : readings) surprises.push_back(surprise(node, reading));
  }
  level_ += median(surprises);
}

void CostModel::learn_noise() {
  std::vector<float> of_tiles;
  std::vector<float> of_nodes;
  for (const auto& [node, readings] : census_) {
    std::vector<float> surprises;
    for (const Reading& reading : readings) surprises.push_back(surprise(node, reading));
    // From one tile to the next, which neither the node nor the inside of a region disturbs.
    for (std::size_t i = 1; i < surprises.size(); ++i) {
      of_tiles.push_back((surprises[i] - surprises[i - 1]) / std::sqrt(2.0f));
    }
    of_nodes.push_back(median(surprises));
  }
  // With few nodes their spread says little, so the tiles' noise sets a floor.
  const float tile_noise = spread(of_tiles);
  const float node_noise = std::max(spread(of_nodes), tile_noise / 2);
  tile_noise_ = std::max(tile_noise, of_tiles.empty() ? node_noise : 0);
  node_noise_ = std::max(node_noise, 0.7f * node_noise_);
}

// The best witnesses to a node's speed are the tiles whose own cost is known. A tile that seems
// many times costlier than it was has probably changed, unless it has only just come.
void CostModel::learn_node(NodeId node, const std::vector<Reading>& readings) {
  std::vector<float> trusted;
  std::vector<float> others;
  for (const Reading& reading : readings) {
    const TileCost& tile = tiles_[reading.tile];
    const float change = surprise(node, reading);
    if (std::abs(change) > kMostSlow && !(tile.trusted && tile.seen_on != node)) continue;
    (tile.trusted ? trusted : others).push_back(change);
  }
  const std::size_t enough = tile_noise_ < kQuiet ? 1 : kFewWitnesses;
  auto& witnesses = trusted.size() >= enough ? trusted : others;
  if (witnesses.size() < enough) return;
  // Nor can a few tiles of unknown cost say that their node has changed, and not they.
  if (&witnesses == &others && others.size() < kFewWitnesses) return;
  const float change = median(witnesses);
  Estimate& slowness = slowness_[node];
  const float chance =
      std::max(node_threshold(node_noise_),
               kNodeSignificance * tile_noise_ / std::sqrt(1.0f * witnesses.size()));
  if (std::abs(change) > chance) slowness.samples = 0;
  slowness.add(slowness.mean + change);
}

// One tile that is slow once is more likely a thread that lost its core for a while. Nothing makes
// a tile seem quick by accident.
bool CostModel::believes(TileId id, bool moved, const std::vector<float>& surprises) const {
  const TileCost& tile = tiles_[id];
  const float change = surprises[id];
  const bool quiet = tile_noise_ < kQuiet;
  int alike = 0;
  int costly = 0;
  for_each_neighbour(tiling_, id, [&](TileId other) {
    alike += agree(surprises[other], change);
    costly += surprises[other] > kClearlyCostly;
  });
  if (change > kClearlyCostly) {
    const bool in_region = costly >= (change > kClearlyCostly + kMostNoise ? 1 : 2);
    return in_region || (tile.repeats > 1 && tile.doubt > kClearlyCostly) ||
           (quiet && tile.cost.samples == 0);
  }
  return change < 0 || tile.repeats + alike / 2 + (moved && !tile.trusted) >= (quiet ? 2 : 4);
}

void CostModel::learn_tiles() {
  const float limit = std::max(kLeastDifference, kTileSignificance * tile_noise_);
  std::vector<float> surprises(tiles_.size());
  for (const auto& [node, readings] : census_) {
    for (const Reading& reading : readings) surprises[reading.tile] = surprise(node, reading);
  }
  for (const auto& [node, readings] : census_) {
    const bool plain_node =
        slowness_[node].samples > 0 && std::abs(slowness_[node].mean) < limit / 2;
    for (const auto& [id, time] : readings) {
      TileCost& tile = tiles_[id];
      const float change = surprises[id];
      const bool moved = tile.seen_on != 0 && tile.seen_on != node;
      tile.seen_on = node;
      if (std::abs(change) <= limit) {
        tile.repeats = 0;
        // Outliers are all on the slow side, and not all are large enough to stand out.
        tile.cost.add(tile.cost.mean + std::min(change, std::max(kLeastDifference, limit / 2)));
        tile.trusted |= plain_node && (moved || std::abs(tile.cost.mean) <= limit);
        continue;
      }
      tile.repeats = agree(tile.doubt, change) ? tile.repeats + 1 : 1;
      const bool believed = believes(id, moved, surprises);
      tile.doubt = change;
      if (!believed) continue;
      tile.repeats = 0;
      tile.cost.samples = 0;
      tile.cost.add(tile.cost.mean + change);
      tile.trusted = plain_node && std::abs(tile.cost.mean) <= limit;
    }
  }
}

// Only sums of level, slowness and cost are measured, so the parts must be kept from drifting.
void CostModel::recentre() {
  std::vector<float> values;
  for (const auto& [node, slowness] : slowness_) values.push_back(slowness.mean);
  const float typical_node = median(values);
  for (auto& [node, slowness] : slowness_) slowness.mean -= typical_node;

  values.clear();
  for (const TileCost& tile : tiles_) {
    if (tile.cost.samples > 0) values.push_back(tile.cost.mean);
  }
  const float typical_tile = values.empty() ? 0 : median(values);
  for (TileCost& tile : tiles_) {
    if (tile.cost.samples > 0) tile.cost.mean -= typical_tile;
  }
  level_ += typical_node + typical_tile;
}

// Nodes come in a few kinds, so each is shown as the mean of those that are about as fast.
void CostModel::show_nodes() {
  std::vector<float> sorted;
  for (const auto& [node, slowness] : slowness_) sorted.push_back(slowness.mean);
  std::ranges::sort(sorted);
  const auto mean_near = [&](float centre, float reach) {
    for (int round = 0; round < 3; ++round) {
      const auto from = std::ranges::lower_bound(sorted, centre - reach);
      const auto to = std::ranges::upper_bound(sorted, centre + reach);
      if (from != to) centre = std::accumulate(from, to, 0.0) / (to - from);
    }
    return centre;
  };
  const float typical = mean_near(0, node_threshold(node_noise_) / 2);
  for (auto& [node, slowness] : slowness_) {
    const float chance = node_threshold(node_noise_ / std::sqrt(std::max(1, slowness.samples)));
    if (std::abs(slowness.mean - typical) < (slowness.shown == 0 ? chance : chance * 0.75f)) {
      slowness.shown = 0;
      continue;
    }
    const float of_kind = mean_near(slowness.mean, chance * 0.75f) - typical;
    if (std::abs(of_kind - slowness.shown) > chance / 2) slowness.shown = of_kind;
  }
}

// A cost is averaged with those of like neighbours, and shown only once it is clearly not what was
// shown before. Otherwise plans would chase the noise.
void CostModel::show_tiles() {
  for (TileId id = 0; id < tiles_.size(); ++id) {
    TileCost& tile = tiles_[id];
    const float error = tile_noise_ / std::sqrt(std::max(1, tile.cost.samples));
    const float plain = std::max(kLeastDifference, kTileSignificance * error);
    if (std::abs(tile.cost.mean) <= (tile.cost.shown == 0 ? plain : plain / 2)) {
      tile.cost.shown = 0;
      continue;
    }
    float sum = tile.cost.mean;
    int count = 1;
    for_each_neighbour(tiling_, id, [&](TileId other) {
      if (std::abs(tiles_[other].cost.mean - tile.cost.mean) > 4 * error) return;
      sum += tiles_[other].cost.mean;
      ++count;
    });
    const float chance = std::max(kLeastDifference / 2, 4 * error / std::sqrt(1.0f * count));
    if (std::abs(sum / count - tile.cost.shown) > chance) tile.cost.shown = sum / count;
  }
}

}  // namespace bellows::plan
