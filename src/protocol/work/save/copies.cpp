#include "protocol/work/save/copies.hpp"

#include <algorithm>
#include <utility>

#include "protocol/core/tuning.hpp"

namespace bellows::protocol {

void Copies::add(store::Copy copy) {
  auto& slot = saves_[copy.step].tiles[copy.tile];
  slot = std::move(copy);
}

void Copies::remove(Step step, TileId tile) {
  if (!saves_.contains(step)) return;
  saves_.at(step).tiles.erase(tile);
  saves_.at(step).unreadable.erase(tile);
}

void Copies::set_unreadable(Step step, TileId tile, bool is_unreadable) {
  if (find(step, tile) == nullptr) return;
  auto& unreadable = saves_.at(step).unreadable;
  unreadable.erase(tile);
  if (is_unreadable) unreadable.insert(tile);
}

bool Copies::is_unreadable(Step step, TileId tile) const {
  return saves_.contains(step) && saves_.at(step).unreadable.contains(tile);
}

void Copies::drop_unreadable() {
  for (auto& [step, save] : saves_) {
    for (const TileId tile : std::exchange(save.unreadable, {})) save.tiles.erase(tile);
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
  if (under_way_) saves_.try_emplace(*under_way_);
  for (auto& [step, save] : saves_) {
    save.is_trusted = false;
    if (save.damage.empty()) save.damage = damage;
  }
}

std::string Copies::damage(Step step) const {
  const auto save = saves_.find(step);
  return save == saves_.end() ? "" : save->second.damage;
}

void Copies::keep_only(std::optional<Step> kept, std::optional<Step> under_way) {
  kept_ = kept;
  under_way_ = under_way;
  std::erase_if(saves_,
                [&](const auto& entry) { return entry.first != kept && entry.first != under_way; });
}

void Copies::hold_in_reserve() {
  if (std::exchange(is_under_way_unchecked_, false)) keep_only(kept_, std::nullopt);
  kept_.reset();
  under_way_.reset();
  distrust();
}

wire::Inventory Copies::inventory() const {
  wire::Inventory inventory;
  if (kept_) inventory.set_kept_step(*kept_);
  for (const auto& [step, save] : saves_) {
    auto& listed = *inventory.add_saves();
    listed.set_step(step);
    if (save.cursor) *listed.mutable_cursor() = *save.cursor;
    for (const auto& [tile, copy] : save.tiles) listed.add_tiles(tile);
    listed.mutable_unreadable()->Assign(save.unreadable.begin(), save.unreadable.end());
  }
  return inventory;
}

void Copies::measure_lists(const grid::Engine& engine, wire::Inventory& inventory) const {
  for (auto& listed : *inventory.mutable_saves()) {
    std::uint64_t total = 0;
    for (const TileId tile : listed.tiles()) {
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
