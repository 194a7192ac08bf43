#pragma once

#include <algorithm>
#include <array>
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

  /// Replaces what that node had said of the cuts that it lists, unless this is the older word.
  /// Unreadable copies are left out.
  void hear(const wire::Inventory& inventory);
  /// The same, for an inventory that lists all that the node has.
  void take_stock(const wire::Inventory& inventory);
  /// The tally says that the owners hold the cut, and perhaps the keepers. That counts for each
  /// node that has said nothing of it.
  void hear_tally(Cut cut, const wire::Layout& layout, bool keepers_too);
  void forget_all_but(const Counts& stays);
  void forget_all_but(std::span<const Cut> listed);
  /// Rises whenever a copy ceases to count. Until then, a cut's cover can only get better.
  std::uint64_t losses() const { return losses_; }
  bool has_heard(NodeId node) const { return revisions_.contains(node); }

  Cover cover(Cut cut, const Counts& counts) const;
  /// The same with all nodes counted, which takes no time.
  Cover cover(Cut cut) const;
  /// What the others would be left with, of the tiles that this node holds. Two if it holds none.
  Cover cover_without(NodeId node, Cut cut, const Counts& counts) const;
  /// The same with all others counted, which looks only at this node's tiles.
  Cover cover_without(NodeId node, Cut cut) const;

  bool holds(NodeId node, Cut cut, TileId tile) const {
    return std::ranges::binary_search(tiles_on(node, cut), tile);
  }
  /// In rising order.
  std::span<const TileId> tiles_on(NodeId node, Cut cut) const;
  /// For each tile, in rising order.
  std::vector<std::vector<NodeId>> holders(Cut cut) const;
  /// The same, only for the tiles that this node holds.
  std::vector<std::vector<NodeId>> holders_of_tiles_on(NodeId node, Cut cut) const;
  /// Those that the node holds any tile of, the oldest first.
  std::vector<Cut> cuts_on(NodeId node) const;
  /// For a successor to hear.
  std::vector<wire::Inventory> inventories() const;

 private:
  struct Held {
    std::vector<TileId> tiles;
    bool is_itemised = false;
  };
  struct Entry {
    std::map<NodeId, Held> holders;
    std::vector<std::uint16_t> copies;   ///< Of each tile.
    std::array<TileId, 3> tiles_with{};  ///< Each cover.

    /// Returns whether any copy has gone.
    bool replace(NodeId node, Held held);
    void count(const Held& held, int more);
  };

  Entry& entry_of(Cut cut);
  std::vector<std::uint16_t> copies(Cut cut, const Counts& counts) const;
  void forget_copies(NodeId node);

  TileId tile_count_;
  std::uint64_t losses_ = 0;
  std::map<Cut, Entry> cuts_;
  std::map<NodeId, std::uint64_t> revisions_;  ///< Of each node that has been heard.
};

}  // namespace bellows::protocol
