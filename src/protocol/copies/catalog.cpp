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

// ---- Hearing.

void Catalog::Entry::count(const Held& held, int more) {
  for (const TileId tile : held.tiles) {
    BELLOWS_CHECK(copies[tile] + more >= 0);
    --tiles_with[static_cast<std::size_t>(cover_of(copies[tile]))];
    copies[tile] += more;
    ++tiles_with[static_cast<std::size_t>(cover_of(copies[tile]))];
  }
}

bool Catalog::Entry::replace(NodeId node, Held held) {
  const bool has_lost_any = !std::ranges::includes(held.tiles, holders[node].tiles);
  count(held, 1);
  count(std::exchange(holders[node], std::move(held)), -1);
  return has_lost_any;
}

Catalog::Entry& Catalog::entry_of(Cut cut) {
  const auto [entry, is_new] = cuts_.try_emplace(cut);
  if (is_new) {
    entry->second.copies.resize(tile_count_);
    entry->second.tiles_with = {tile_count_, 0, 0};
  }
  return entry->second;
}

void Catalog::hear(const wire::Inventory& inventory) {
  auto& revision = revisions_[inventory.node()];
  if (inventory.revision() < revision) return;
  revision = inventory.revision();
  for (const auto* holdings : {&inventory.saves(), &inventory.for_disk()}) {
    for (const auto& holding : *holdings) {
      auto tiles = tiles_of(holding, tile_count_);
      for (const TileId tile : holding.unreadable()) std::erase(tiles, tile);
      Held held{.tiles = std::move(tiles), .is_itemised = !holding.is_by_tally()};
      if (entry_of(cut_of(holding)).replace(inventory.node(), std::move(held))) ++losses_;
    }
  }
}

void Catalog::take_stock(const wire::Inventory& inventory) {
  if (inventory.revision() >= revisions_[inventory.node()]) forget_copies(inventory.node());
  hear(inventory);
}

void Catalog::hear_tally(Cut cut, const wire::Layout& layout, bool keepers_too) {
  BELLOWS_CHECK(std::cmp_equal(layout.owners_size(), tile_count_));
  std::vector<Held> shares(layout.nodes_size());
  for (int tile = 0; tile < layout.owners_size(); ++tile) {
    shares.at(layout.owners(tile)).tiles.push_back(tile);
    if (keepers_too && layout.keepers(tile) != layout.owners(tile))
      shares.at(layout.keepers(tile)).tiles.push_back(tile);
  }
  Entry& entry = entry_of(cut);
  for (int index = 0; index < layout.nodes_size(); ++index) {
    const NodeId node = layout.nodes(index);
    revisions_.try_emplace(node);
    if (!entry.holders[node].is_itemised && entry.replace(node, std::move(shares[index])))
      ++losses_;
  }
}

void Catalog::forget_copies(NodeId node) {
  ++losses_;
  for (auto& [cut, entry] : cuts_) {
    if (const auto holder = entry.holders.extract(node)) entry.count(holder.mapped(), -1);
  }
}

void Catalog::forget_all_but(const Counts& stays) {
  for (const auto& [node, revision] : revisions_) {
    if (!stays(node)) forget_copies(node);
  }
  std::erase_if(revisions_, [&](const auto& heard) { return !stays(heard.first); });
}

void Catalog::forget_all_but(std::span<const Cut> listed) {
  losses_ += std::erase_if(
      cuts_, [&](const auto& cut) { return std::ranges::count(listed, cut.first) == 0; });
}

// ---- Answering.

std::span<const TileId> Catalog::tiles_on(NodeId node, Cut cut) const {
  if (!cuts_.contains(cut)) return {};
  const auto& holders = cuts_.at(cut).holders;
  if (!holders.contains(node)) return {};
  return holders.at(node).tiles;
}

/// Nearly all nodes count, so it takes off the others' copies.
std::vector<std::uint16_t> Catalog::copies(Cut cut, const Counts& counts) const {
  if (!cuts_.contains(cut)) return std::vector<std::uint16_t>(tile_count_);
  auto copies = cuts_.at(cut).copies;
  for (const auto& [node, held] : cuts_.at(cut).holders) {
    if (counts(node)) continue;
    for (const TileId tile : held.tiles) --copies[tile];
  }
  return copies;
}

Cover Catalog::cover(Cut cut) const {
  if (!cuts_.contains(cut)) return Cover::kNone;
  const auto& [none, one, two] = cuts_.at(cut).tiles_with;
  return none > 0 ? Cover::kNone : one > 0 ? Cover::kOne : Cover::kTwo;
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
  const auto entry = cuts_.find(cut);
  Cover least = Cover::kTwo;
  for (const TileId tile : tiles_on(node, cut))
    least = std::min(least, cover_of(entry->second.copies[tile] - 1));
  return least;
}

std::vector<std::vector<NodeId>> Catalog::holders(Cut cut) const {
  std::vector<std::vector<NodeId>> holders(tile_count_);
  for (const auto& [node, revision] : revisions_) {
    for (const TileId tile : tiles_on(node, cut)) holders[tile].push_back(node);
  }
  return holders;
}

std::vector<std::vector<NodeId>> Catalog::holders_of_tiles_on(NodeId node, Cut cut) const {
  const auto tiles = tiles_on(node, cut);
  std::vector<std::vector<NodeId>> holders(tiles.size());
  if (tiles.empty()) return holders;
  for (const auto& [other, held] : cuts_.at(cut).holders) {
    auto own = tiles.begin();
    for (const TileId tile : held.tiles) {
      own = std::lower_bound(own, tiles.end(), tile);
      if (own == tiles.end()) break;
      if (*own == tile) holders[own - tiles.begin()].push_back(other);
    }
  }
  return holders;
}

std::vector<Cut> Catalog::cuts_on(NodeId node) const {
  std::vector<Cut> cuts;
  for (const auto& [cut, entry] : cuts_) {
    if (!tiles_on(node, cut).empty()) cuts.push_back(cut);
  }
  return cuts;
}

std::vector<wire::Inventory> Catalog::inventories() const {
  std::vector<wire::Inventory> inventories;
  for (const auto& [node, revision] : revisions_) {
    auto& inventory = inventories.emplace_back();
    inventory.set_node(node);
    inventory.set_revision(revision);
    for (const Cut cut : cuts_on(node)) {
      auto& holding = *inventory.add_saves() = make_holding(cut, tiles_on(node, cut));
      holding.set_is_by_tally(!cuts_.at(cut).holders.at(node).is_itemised);
    }
  }
  return inventories;
}

}  // namespace bellows::protocol
