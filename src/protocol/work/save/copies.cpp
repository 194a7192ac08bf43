#include "protocol/work/save/copies.hpp"

#include <algorithm>
#include <utility>

#include "base/check.hpp"
#include "protocol/work/tuning.hpp"

namespace bellows::protocol {

std::vector<TileId> Copies::Held::whole_tiles() const {
  std::vector<TileId> numbers;
  numbers.reserve(tiles.size());
  for (const auto& [tile, copy] : tiles) numbers.push_back(tile);
  if (use != Use::kCheckpoint && awaits_chapters()) numbers.erase(numbers.begin());
  std::erase_if(numbers, [&](TileId tile) { return unproven.contains(tile); });
  return numbers;
}

Copies::Held& Copies::listed(Cut cut) {
  BELLOWS_CHECK(cuts_.contains(cut));
  return cuts_.at(cut);
}

void Copies::keep_only(std::span<const Listed> listed) {
  revision_ += std::erase_if(cuts_, [&](const auto& entry) {
    return std::ranges::find(listed, entry.first, &Listed::cut) == listed.end();
  });
  for (const auto& [cut, use] : listed) {
    if (std::exchange(cuts_[cut].use, use) != use) ++revision_;
    if (use != Use::kUnchecked) cuts_[cut].unproven.clear();
  }
}

void Copies::keep_only(Cut cut, const std::set<TileId>& tiles) {
  Held& held = listed(cut);
  BELLOWS_CHECK(held.use == Use::kCheckpoint);
  revision_ += std::erase_if(held.tiles, [&](const auto& it) { return !tiles.contains(it.first); });
  std::erase_if(held.unreadable, [&](TileId tile) { return !tiles.contains(tile); });
}

void Copies::list(Cut cut, const wire::Cursor& cursor) {
  Held& held = cuts_[cut];
  if (held.use == Use::kCheckpoint) held.use = Use::kSave;
  if (!held.cursor) set_cursor(cut, cursor);
}

void Copies::drop_snapshots_but(const std::set<Cut>& kept) {
  std::erase_if(cuts_, [&](const auto& entry) {
    return entry.second.use == Use::kSnapshot && !kept.contains(entry.first);
  });
}

void Copies::begin_era() {
  for (auto& [cut, held] : cuts_) {
    for (const TileId tile : std::exchange(held.unproven, {})) held.tiles.erase(tile);
    revision_ += std::exchange(held.reserves, {}).size();
  }
}

void Copies::add(Cut cut, store::Copy copy, Standing standing) {
  BELLOWS_CHECK(copy.step == cut.step);
  Held& held = listed(cut);
  if (standing == Standing::kUnproven && held.use == Use::kUnchecked)
    held.unproven.insert(copy.tile);
  if (standing == Standing::kReserve) held.reserves.insert(copy.tile);
  auto& slot = held.tiles[copy.tile];
  slot = std::move(copy);
  ++revision_;
}

void Copies::remove(Cut cut, TileId tile) {
  if (find(cut, tile) == nullptr) return;
  Held& held = listed(cut);
  held.tiles.erase(tile);
  held.unreadable.erase(tile);
  ++held.losses;
  ++revision_;
}

void Copies::set_cursor(Cut cut, const wire::Cursor& cursor) {
  BELLOWS_CHECK(cursor.step() == cut.step);
  if (!std::exchange(listed(cut).cursor, cursor)) ++revision_;
}

std::uint64_t Copies::lacking_chapters() const {
  for (auto held = cuts_.rbegin(); held != cuts_.rend(); ++held) {
    const auto& cursor = held->second.cursor;
    if (cursor && held->second.use != Use::kCheckpoint && held->second.awaits_chapters())
      return cursor->chapters().last();
  }
  return 0;
}

void Copies::add_chapters(const grid::Chapters& chain) {
  for (auto& [cut, held] : cuts_) {
    if (!held.cursor || held.cursor->chapters().last() != chain->id()) continue;
    held.chapters = chain;
    ++revision_;
  }
}

grid::Chapters Copies::chapters(std::uint64_t last) const {
  for (const auto& [cut, held] : cuts_) {
    if (grid::id_of(held.chapters) == last) return held.chapters;
  }
  return nullptr;
}

void Copies::set_unreadable(Cut cut, TileId tile, bool is_unreadable) {
  if (find(cut, tile) == nullptr) return;
  auto& unreadable = listed(cut).unreadable;
  unreadable.erase(tile);
  if (is_unreadable) unreadable.insert(tile);
  ++revision_;
}

bool Copies::is_unreadable(Cut cut, TileId tile) const {
  return cuts_.contains(cut) && cuts_.at(cut).unreadable.contains(tile);
}

void Copies::drop_unreadable() {
  for (auto& [cut, held] : cuts_) {
    for (const TileId tile : std::exchange(held.unreadable, {})) remove(cut, tile);
  }
}

void Copies::drop_damaged(const grid::Engine& engine) {
  for (const auto& [cut, held] : cuts_) {
    std::set<TileId> damaged;
    for (const auto& [tile, copy] : held.tiles) {
      for (std::uint32_t field = 0; field < copy.fields.size() && !engine.is_frame(field);
           ++field) {
        if (copy.fields[field].blob->is_known_damaged()) damaged.insert(tile);
      }
    }
    for (const TileId tile : damaged) remove(cut, tile);
  }
}

const store::Copy* Copies::find(Cut cut, TileId tile) const {
  const auto* copy = find_from(cut, tile);
  return copy != nullptr && copy->tile == tile ? copy : nullptr;
}

const store::Copy* Copies::find_from(Cut cut, TileId tile) const {
  const auto held = cuts_.find(cut);
  if (held == cuts_.end()) return nullptr;
  const auto copy = held->second.tiles.lower_bound(tile);
  return copy == held->second.tiles.end() ? nullptr : &copy->second;
}

store::Copy Copies::newest(TileId tile) const {
  for (auto held = cuts_.rbegin(); held != cuts_.rend(); ++held) {
    const auto* copy = find(held->first, tile);
    if (copy != nullptr && held->second.is_trusted && held->second.is_checked_save()) return *copy;
  }
  return {};
}

bool Copies::shares(const store::Copy& copy, std::uint32_t field) const {
  return std::ranges::any_of(cuts_, [&](const auto& held) {
    const auto* other = find(held.first, copy.tile);
    return other != nullptr && field < other->fields.size() &&
           other->fields[field].blob == copy.fields[field].blob;
  });
}

/// A cut that has no copies yet is distrusted too, since they may be on their way with such blobs.
void Copies::distrust(const std::string& damage) {
  for (auto& [cut, held] : cuts_) {
    held.is_trusted = false;
    if (held.damage.empty()) held.damage = damage;
  }
}

std::string Copies::damage(Cut cut) const {
  return cuts_.contains(cut) ? cuts_.at(cut).damage : "";
}

void Copies::keep_for_return() {
  revision_ +=
      std::erase_if(cuts_, [](const auto& entry) { return !entry.second.is_checked_save(); });
  for (auto& [cut, held] : cuts_) held.use = Use::kSave;
  distrust();
}

wire::Holding Copies::usable(Cut cut) const {
  if (!has_cursor(cut) || !cuts_.at(cut).is_checked_save()) return make_holding(cut, {});
  const Held& held = cuts_.at(cut);
  auto tiles = held.whole_tiles();
  std::erase_if(tiles, [&](TileId tile) {
    return held.unreadable.contains(tile) || held.reserves.contains(tile);
  });
  return make_holding(cut, tiles);
}

wire::Inventory Copies::inventory() const {
  wire::Inventory inventory;
  inventory.set_revision(revision_);
  for (const auto& [cut, held] : cuts_) {
    if (held.use == Use::kKept) inventory.set_kept_step(cut.step);
    if (held.use == Use::kSnapshot || (held.tiles.empty() && !held.cursor)) continue;
    const bool is_save = held.use != Use::kCheckpoint;
    auto& holding = *(is_save ? inventory.add_saves() : inventory.add_for_disk());
    holding = make_holding(cut, held.whole_tiles());
    if (is_save && held.cursor) *holding.mutable_cursor() = *held.cursor;
    holding.mutable_unreadable()->Assign(held.unreadable.begin(), held.unreadable.end());
  }
  return inventory;
}

void Copies::measure_lists(const grid::Engine& engine, wire::Inventory& inventory) const {
  for (auto& listed : *inventory.mutable_saves()) {
    std::vector<store::Copy> copies;
    for (const TileId tile : tiles_of(listed, engine.tiling().tile_count()))
      copies.push_back(*find(cut_of(listed), tile));
    const auto units = list_units_of(engine, copies);
    listed.mutable_list_units()->Assign(units.begin(), units.end());
  }
}

std::vector<std::uint32_t> list_units_of(const grid::Engine& engine,
                                         const std::vector<store::Copy>& copies) {
  std::vector<std::uint32_t> units;
  std::uint64_t total = 0;
  for (const auto& copy : copies) {
    std::uint64_t bytes = 0;
    for (std::uint32_t field = 0; field < copy.fields.size() && !engine.is_frame(field); ++field)
      bytes += copy.fields[field].blob->size();
    bytes -= std::min(bytes, engine.packed_bytes(copy.tile));
    total += bytes;
    units.push_back(bytes / tuning::kListUnitBytes);
  }
  if (total < tuning::kTrivialListBytes) units.clear();
  return units;
}

}  // namespace bellows::protocol
