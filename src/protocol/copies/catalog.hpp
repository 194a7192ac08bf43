#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <vector>

#include "protocol/copies/cut.hpp"

namespace bellows::protocol {

/// How many copies the worst-held tile has.
enum class Cover : std::uint8_t { kNone, kOne, kTwo };

/// Who holds which saved copy, by the holders' own word.
///
/// A node drops a cut only when the order no longer lists it. So for a cut that is listed, a
/// catalog that is out of date errs low. The exceptions are a death and damage, which are faults.
class Catalog {
 public:
  /// Whose copies count.
  using Counts = std::function<bool(NodeId)>;

  explicit Catalog(TileId tile_count) : tile_count_(tile_count) {}

  /// Replaces what that node had said, unless this is the older word. Unreadable copies are left
  /// out.
  void hear(const wire::Inventory& inventory);
  void forget_all_but(const Counts& stays);
  bool has_heard(NodeId node) const { return nodes_.contains(node); }

  Cover cover(Cut cut, const Counts& counts) const;
  /// What the others would be left with, of the tiles that this node holds. Two if it holds none.
  Cover cover_without(NodeId node, Cut cut, const Counts& counts) const;
  /// The same with all others counted, which looks only at this node's tiles.
  Cover cover_without(NodeId node, Cut cut) const;

  /// For each tile, in rising order.
  std::vector<std::vector<NodeId>> holders(Cut cut) const;
  /// Those that the node holds any tile of, the oldest first.
  std::vector<Cut> cuts_on(NodeId node) const;
  /// For a successor to hear.
  std::vector<wire::Inventory> inventories() const;

 private:
  struct Entry {
    std::uint64_t revision = 0;
    std::map<Cut, std::vector<TileId>> tiles;
  };
  struct Totals {
    std::vector<std::uint16_t> copies;  ///< Of each tile.
    std::size_t holders = 0;
  };

  std::span<const TileId> tiles_on(NodeId node, Cut cut) const;
  std::vector<std::uint16_t> copies(Cut cut, const Counts& counts) const;
  void add(Entry& entry, Cut cut, std::vector<TileId> tiles);
  void clear(Entry& entry);

  TileId tile_count_;
  std::map<NodeId, Entry> nodes_;
  std::map<Cut, Totals> totals_;  ///< Of the cuts that somebody holds.
};

}  // namespace bellows::protocol
