#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>

#include "grid/engine.hpp"
#include "protocol/copies/cut.hpp"
#include "store/shelf/shelf.hpp"
#include "wire/message.pb.h"

namespace bellows::protocol {

/// The copies that this node holds, by cut. Unlike live tiles, they outlast an era.
class Copies {
 public:
  enum class Use : std::uint8_t {
    kKept,
    kSave,        ///< It may come to be kept.
    kUnchecked,   ///< The same, but until the switch it may have copies of unchecked shadows.
    kCheckpoint,  ///< It is held only to be written.
    kSnapshot,    ///< The same, and it has only some of the cells.
  };
  enum class Standing : std::uint8_t {
    kPlain,
    kUnproven,  ///< Of a shadow that had yet to match. Until the switch it counts for nothing.
    kReserve,   ///< It counts only in a recovery, and from then on.
  };
  struct Listed {
    Cut cut;
    Use use = Use::kSave;
  };

  /// Drops all other cuts. Copies can be added only to these.
  void keep_only(std::span<const Listed> listed);
  /// For a cut that is being restored, of which this node may have nothing so far.
  void list(Cut cut, const wire::Cursor& cursor);
  /// For a cut that no job will go on from.
  void keep_only(Cut cut, const std::set<TileId>& tiles);
  void drop_snapshots_but(const std::set<Cut>& kept);

  /// No switch will come for the unproven copies, so they go.
  void begin_era();

  void add(Cut cut, store::Copy copy, Standing standing = Standing::kPlain);
  bool is_unproven(Cut cut, TileId tile) const {
    return cuts_.contains(cut) && cuts_.at(cut).unproven.contains(tile);
  }
  /// For one that is of no use.
  void remove(Cut cut, TileId tile);
  const store::Copy* find(Cut cut, TileId tile) const;
  /// The first that is held of this tile and those after it.
  const store::Copy* find_from(Cut cut, TileId tile) const;

  /// The newest copy of a tile, whose unchanged fields the next can share; empty if there is none.
  store::Copy newest(TileId tile) const;
  /// Whether a copy that is about to be added has that field's blob in common with one that is
  /// held.
  bool shares(const store::Copy& copy, std::uint32_t field) const;

  /// Some blob may be damaged, so the next copies are to share nothing with these. `damage` says
  /// what is wrong, if that is known for certain.
  void distrust(const std::string& damage = "");
  std::string damage(Cut cut) const;

  /// A copy that its disk would not give may be lost, or may come back. It is kept for as long as
  /// it may be the only one.
  void set_unreadable(Cut cut, TileId tile, bool is_unreadable);
  bool is_unreadable(Cut cut, TileId tile) const;
  bool has_unreadable(Cut cut) const {
    return cuts_.contains(cut) && !cuts_.at(cut).unreadable.empty();
  }
  void drop_unreadable();
  /// Those with a field that is known to be damaged. Frames are left to the scrubber.
  void drop_damaged(const grid::Engine& engine);

  void set_cursor(Cut cut, const wire::Cursor& cursor);
  bool has_cursor(Cut cut) const { return cuts_.contains(cut) && cuts_.at(cut).cursor; }

  /// A cursor's chapters are kept with the first tile, whose copy counts only once they are here.
  bool awaits_chapters(Cut cut) const {
    return cuts_.contains(cut) && cuts_.at(cut).awaits_chapters();
  }
  /// The last of a chain that is awaited, or zero.
  std::uint64_t lacking_chapters() const;
  void add_chapters(const grid::Chapters& chain);
  /// Null unless some cut has that chain.
  grid::Chapters chapters(std::uint64_t last) const;

  /// For a node that joins again, since the other holders may have died just as it was put out.
  /// It keeps what a job could go on from, no longer knows which cut is kept, and builds on none.
  void keep_for_return();

  /// Rises whenever an inventory would change.
  std::uint64_t revision() const { return revision_; }
  /// How many copies of that cut have had to be removed.
  std::size_t losses(Cut cut) const { return cuts_.contains(cut) ? cuts_.at(cut).losses : 0; }

  /// For the catalog: the copies that a job could go on from. They are readable, have their cursor,
  /// and are of no shadow that is yet to be checked.
  wire::Holding usable(Cut cut) const;
  /// For a recovery: every copy of a whole tile, with the cursors.
  wire::Inventory inventory() const;
  /// Adds the sizes of lists to one that has just been taken.
  void measure_lists(const grid::Engine& engine, wire::Inventory& inventory) const;

 private:
  struct Held {
    Use use = Use::kSave;
    std::optional<wire::Cursor> cursor;
    grid::Chapters chapters;
    std::map<TileId, store::Copy> tiles;
    std::set<TileId> unreadable;
    std::set<TileId> unproven;
    std::set<TileId> reserves;
    bool is_trusted = true;
    std::string damage;
    std::size_t losses = 0;

    bool awaits_chapters() const {
      return tiles.contains(0) && cursor && cursor->chapters().last() != grid::id_of(chapters);
    }
    std::vector<TileId> whole_tiles() const;
    bool is_checked_save() const { return use == Use::kKept || use == Use::kSave; }
  };

  Held& listed(Cut cut);

  std::map<Cut, Held> cuts_;
  std::uint64_t revision_ = 0;
};

/// The size of each one's lists. Empty if all are small.
std::vector<std::uint32_t> list_units_of(const grid::Engine& engine,
                                         const std::vector<store::Copy>& copies);

}  // namespace bellows::protocol
