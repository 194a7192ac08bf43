#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "grid/engine.hpp"
#include "store/shelf/shelf.hpp"
#include "wire/message.pb.h"

namespace bellows::protocol {

/// The saved copies that this node holds. Unlike live tiles, they outlast an era.
class Copies {
 public:
  void add(store::Copy copy);
  void remove(Step step, TileId tile);
  const store::Copy* find(Step step, TileId tile) const;
  /// The first that is held of this tile and those after it.
  const store::Copy* find_from(Step step, TileId tile) const;

  /// The newest copy of a tile, whose unchanged fields the next can share; empty if there is none.
  store::Copy newest(TileId tile) const;

  /// Some blob may be damaged, so the next copies are to share nothing with these. `damage` says
  /// what is wrong, if that is known for certain.
  void distrust(const std::string& damage = "");
  std::string damage(Step step) const;

  /// A copy that its disk would not give may be lost, or may come back. It is kept for as long as
  /// it may be the only one.
  void set_unreadable(Step step, TileId tile, bool is_unreadable);
  bool is_unreadable(Step step, TileId tile) const;
  void drop_unreadable();

  void set_cursor(const wire::Cursor& cursor) { saves_[cursor.step()].cursor = cursor; }
  bool has_cursor(Step step) const { return saves_.contains(step) && saves_.at(step).cursor; }

  /// Drops all but these two saves.
  void keep_only(std::optional<Step> kept, std::optional<Step> under_way);

  /// Until the switch, the save under way may have copies of shadows that were never checked.
  void set_unchecked(bool is_unchecked) { is_under_way_unchecked_ = is_unchecked; }

  /// For a node that joins again, since the other holders may have died just as it was put out.
  /// It no longer knows which save is kept, and builds on none. It drops one that is unchecked,
  /// since the job may have made another of the same step meanwhile.
  void hold_in_reserve();

  wire::Inventory inventory() const;
  /// Adds the sizes of lists to one that has just been taken.
  void measure_lists(const grid::Engine& engine, wire::Inventory& inventory) const;

 private:
  struct Save {
    std::optional<wire::Cursor> cursor;
    std::map<TileId, store::Copy> tiles;
    std::set<TileId> unreadable;
    bool is_trusted = true;
    std::string damage;
  };

  std::map<Step, Save> saves_;
  std::optional<Step> kept_;
  std::optional<Step> under_way_;
  bool is_under_way_unchecked_ = false;
};

}  // namespace bellows::protocol
