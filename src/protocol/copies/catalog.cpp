#include "protocol/copies/catalog.hpp"

#include <algorithm>
#include <utility>

#include "base/check.hpp"

namespace bellows::protocol {
namespace {

Cover cover_of(int copies) {
  return static_cast<Cover>(std::min(copies, static_cast<int>(Cover::kTwo)));
}

}  // namespace

void Catalog::hear(const wire::Inventory& inventory) {
  Entry& entry = nodes_[inventory.node()];
  if (inventory.revision() < entry.revision) return;
  entry.revision = inventory.revision();
  clear(entry);
  for (const auto& holding : inventory.saves()) {
    auto tiles = tiles_of(holding, tile_count_);
    for (const TileId tile : holding.unreadable()) std::erase(tiles, tile);
    if (!tiles.empty()) add(entry, cut_of(holding), std::move(tiles));
  }
}

void Catalog::forget_all_but(const Counts& stays) {
  for (auto& [node, entry] : nodes_) {
    if (!stays(node)) clear(entry);
  }
  std::erase_if(nodes_, [&](const auto& known) { return !stays(known.first); });
}

void Catalog::add(Entry& entry, Cut cut, std::vector<TileId> tiles) {
  const auto [held, is_new] = entry.tiles.emplace(cut, std::move(tiles));
  BELLOWS_CHECK(is_new);  // No node counts as two holders.
  Totals& totals = totals_[cut];
  totals.copies.resize(tile_count_);
  ++totals.holders;
  for (const TileId tile : held->second) ++totals.copies[tile];
}

void Catalog::clear(Entry& entry) {
  for (const auto& [cut, tiles] : std::exchange(entry.tiles, {})) {
    Totals& totals = totals_.at(cut);
    for (const TileId tile : tiles) {
      BELLOWS_CHECK(totals.copies[tile] > 0);
      --totals.copies[tile];
    }
    if (--totals.holders == 0) totals_.erase(cut);
  }
}

std::span<const TileId> Catalog::tiles_on(NodeId node, Cut cut) const {
  if (!has_heard(node)) return {};
  const auto& tiles = nodes_.at(node).tiles;
  if (!tiles.contains(cut)) return {};
  return tiles.at(cut);
}

/// Nearly all nodes count, so it takes off the others' copies.
std::vector<std::uint16_t> Catalog::copies(Cut cut, const Counts& counts) const {
  if (!totals_.contains(cut)) return std::vector<std::uint16_t>(tile_count_);
  auto copies = totals_.at(cut).copies;
  for (const auto& [node, entry] : nodes_) {
    if (counts(node)) continue;
    for (const TileId tile : tiles_on(node, cut)) --copies[tile];
  }
  return copies;
}

Cover Catalog::cover(Cut cut, const Counts& counts) const {
  return cover_of(std::ranges::min(copies(cut, counts)));
}

Cover Catalog::cover_without(NodeId node, Cut cut, const Counts& counts) const {
  const auto others = copies(cut, [&](NodeId other) { return other != node && counts(other); });
  Cover least = Cover::kTwo;
  for (const TileId tile : tiles_on(node, cut)) least = std::min(least, cover_of(others[tile]));
  return least;
}

Cover Catalog::cover_without(NodeId node, Cut cut) const {
  const auto totals = totals_.find(cut);
  Cover least = Cover::kTwo;
  for (const TileId tile : tiles_on(node, cut))
    least = std::min(least, cover_of(totals->second.copies[tile] - 1));
  return least;
}

std::vector<std::vector<NodeId>> Catalog::holders(Cut cut) const {
  std::vector<std::vector<NodeId>> holders(tile_count_);
  for (const auto& [node, entry] : nodes_) {
    for (const TileId tile : tiles_on(node, cut)) holders[tile].push_back(node);
  }
  return holders;
}

std::vector<Cut> Catalog::cuts_on(NodeId node) const {
  std::vector<Cut> cuts;
  for (const auto& [cut, totals] : totals_) {
    if (!tiles_on(node, cut).empty()) cuts.push_back(cut);
  }
  return cuts;
}

std::vector<wire::Inventory> Catalog::inventories() const {
  std::vector<wire::Inventory> inventories;
  for (const auto& [node, entry] : nodes_) {
    auto& inventory = inventories.emplace_back();
    inventory.set_node(node);
    inventory.set_revision(entry.revision);
    for (const auto& [cut, tiles] : entry.tiles) *inventory.add_saves() = make_holding(cut, tiles);
  }
  return inventories;
}

}  // namespace bellows::protocol
