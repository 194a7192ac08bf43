#include "protocol/work/save/copies.hpp"

#include <algorithm>
#include <utility>

#include "base/check.hpp"
#include "protocol/core/tuning.hpp"

namespace bellows::protocol {
namespace {

std::vector<TileId> numbers_of(const std::map<TileId, store::Copy>& copies) {
  std::vector<TileId> tiles;
  tiles.reserve(copies.size());
  for (const auto& [tile, copy] : copies) tiles.push_back(tile);
  return tiles;
}

}  // namespace

Copies::Save& Copies::listed(Step step) {
  const auto cut = kept_ && kept_->step == step ? kept_ : under_way_;
  BELLOWS_CHECK(cut && cut->step == step);
  return saves_.try_emplace(step, Save{*cut}).first->second;
}

void Copies::add(store::Copy copy) {
  auto& slot = listed(copy.step).tiles[copy.tile];
  slot = std::move(copy);
  ++revision_;
}

void Copies::remove(Step step, TileId tile) {
  if (find(step, tile) == nullptr) return;
  Save& save = saves_.at(step);
  save.tiles.erase(tile);
  save.unreadable.erase(tile);
  ++save.losses;
  ++revision_;
}

void Copies::set_cursor(const wire::Cursor& cursor) {
  if (!std::exchange(listed(cursor.step()).cursor, cursor)) ++revision_;
}

void Copies::set_unchecked(bool is_unchecked) {
  if (std::exchange(is_under_way_unchecked_, is_unchecked) != is_unchecked) ++revision_;
}

void Copies::set_unreadable(Step step, TileId tile, bool is_unreadable) {
  if (find(step, tile) == nullptr) return;
  auto& unreadable = saves_.at(step).unreadable;
  unreadable.erase(tile);
  if (is_unreadable) unreadable.insert(tile);
  ++revision_;
}

bool Copies::is_unreadable(Step step, TileId tile) const {
  return saves_.contains(step) && saves_.at(step).unreadable.contains(tile);
}

void Copies::drop_unreadable() {
  for (auto& [step, save] : saves_) {
    for (const TileId tile : std::exchange(save.unreadable, {})) remove(step, tile);
  }
}

const store::Copy* Copies::find(Step step, TileId tile) const {
  const auto save = saves_.find(step);
  if (save == saves_.end()) return nullptr;
  const auto copy = save->second.tiles.find(tile);
  return copy == save->second.tiles.end() ? nullptr : &copy->second;
}

const store::Copy* Copies::find_from(Step step, TileId tile) const {
  const auto save = saves_.find(step);
  if (save == saves_.end()) return nullptr;
  const auto copy = save->second.tiles.lower_bound(tile);
  return copy == save->second.tiles.end() ? nullptr : &copy->second;
}

store::Copy Copies::newest(TileId tile) const {
  for (auto save = saves_.rbegin(); save != saves_.rend(); ++save) {
    const auto* copy = find(save->first, tile);
    if (copy != nullptr && save->second.is_trusted) return *copy;
  }
  return {};
}

void Copies::distrust(const std::string& damage) {
  // Though it holds nothing yet, its copies may be on their way with blobs of the others.
  if (under_way_) listed(under_way_->step);
  for (auto& [step, save] : saves_) {
    save.is_trusted = false;
    if (save.damage.empty()) save.damage = damage;
  }
}

std::string Copies::damage(Step step) const {
  const auto save = saves_.find(step);
  return save == saves_.end() ? "" : save->second.damage;
}

void Copies::keep_only(std::optional<Cut> kept, std::optional<Cut> under_way) {
  BELLOWS_CHECK(!kept || !under_way || kept == under_way || kept->step < under_way->step);
  kept_ = kept;
  under_way_ = under_way;
  revision_ += std::erase_if(saves_, [&](const auto& entry) {
    return entry.second.cut != kept && entry.second.cut != under_way;
  });
}

void Copies::hold_in_reserve() {
  if (std::exchange(is_under_way_unchecked_, false)) keep_only(kept_, std::nullopt);
  kept_.reset();
  under_way_.reset();
  distrust();
}

wire::Holding Copies::usable(Cut cut) const {
  if (!has_cursor(cut.step) || (is_under_way_unchecked_ && cut != kept_))
    return make_holding(cut, {});
  const Save& save = saves_.at(cut.step);
  BELLOWS_CHECK(save.cut == cut);
  auto tiles = numbers_of(save.tiles);
  for (const TileId tile : save.unreadable) std::erase(tiles, tile);
  return make_holding(cut, tiles);
}

wire::Inventory Copies::inventory() const {
  wire::Inventory inventory;
  inventory.set_revision(revision_);
  if (kept_) inventory.set_kept_step(kept_->step);
  for (const auto& [step, save] : saves_) {
    auto& listed = *inventory.add_saves() = make_holding(save.cut, numbers_of(save.tiles));
    if (save.cursor) *listed.mutable_cursor() = *save.cursor;
    listed.mutable_unreadable()->Assign(save.unreadable.begin(), save.unreadable.end());
  }
  return inventory;
}

void Copies::measure_lists(const grid::Engine& engine, wire::Inventory& inventory) const {
  for (auto& listed : *inventory.mutable_saves()) {
    std::uint64_t total = 0;
    for (const TileId tile : tiles_of(listed, engine.tiling().tile_count())) {
      std::uint64_t bytes = 0;
      for (const auto& field : find(listed.step(), tile)->fields) bytes += field.blob->size();
      bytes -= std::min(bytes, engine.packed_bytes(tile));
      total += bytes;
      listed.add_list_units(bytes / tuning::kListUnitBytes);
    }
    if (total < tuning::kTrivialListBytes) listed.clear_list_units();
  }
}

}  // namespace bellows::protocol
