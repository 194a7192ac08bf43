#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "grid/engine.hpp"
#include "protocol/copies/cut.hpp"
#include "store/shelf/shelf.hpp"
#include "wire/message.pb.h"

namespace bellows::protocol {

/// The saved copies that this node holds. Unlike live tiles, they outlast an era. It holds at most
/// one cut of each step.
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

  void set_cursor(const wire::Cursor& cursor);
  bool has_cursor(Step step) const { return saves_.contains(step) && saves_.at(step).cursor; }

  /// Drops all but these two cuts. Copies can be added only to them.
  void keep_only(std::optional<Cut> kept, std::optional<Cut> under_way);

  /// Until the switch, the save under way may have copies of shadows that were never checked.
  void set_unchecked(bool is_unchecked);

  /// For a node that joins again, since the other holders may have died just as it was put out.
  /// It no longer knows which save is kept, and builds on none. It drops one that is unchecked,
  /// since the job may have made another of the same step meanwhile.
  void hold_in_reserve();

  /// Rises whenever an inventory would change.
  std::uint64_t revision() const { return revision_; }
  /// How many copies of that step have had to be removed.
  std::size_t losses(Step step) const { return saves_.contains(step) ? saves_.at(step).losses : 0; }
  /// For the catalog: the copies that a job could go on from. They are readable, have their cursor,
  /// and are of no shadow that is yet to be checked.
  wire::Holding usable(Cut cut) const;
  /// For a recovery: every copy, with the cursors.
  wire::Inventory inventory() const;
  /// Adds the sizes of lists to one that has just been taken.
  void measure_lists(const grid::Engine& engine, wire::Inventory& inventory) const;

 private:
  struct Save {
    Cut cut;
    std::optional<wire::Cursor> cursor;
    std::map<TileId, store::Copy> tiles;
    std::set<TileId> unreadable;
    bool is_trusted = true;
    std::string damage;
    std::size_t losses = 0;
  };

  Save& listed(Step step);

  std::map<Step, Save> saves_;
  std::optional<Cut> kept_;
  std::optional<Cut> under_way_;
  std::uint64_t revision_ = 0;
  bool is_under_way_unchecked_ = false;
};

}  // namespace bellows::protocol
