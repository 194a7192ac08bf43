#pragma once

#include <map>
#include <vector>

#include "grid/engine.hpp"

namespace bellows::protocol {

/// Faces that have arrived and have not been used. A face's content follows from its tile, side and
/// step, so it does not matter who sent it, or how often.
class Inbox {
 public:
  explicit Inbox(const grid::Engine& engine) : engine_(engine) {}

  /// Returns whether the tile now has every face of that step.
  bool add(const grid::Face& face);
  bool is_complete(TileId tile, Step step) const;

  /// Removes a step's faces, and any older ones.
  std::vector<grid::Face> take(TileId tile, Step step);
  std::vector<grid::Face> peek_from(TileId tile, Step step) const;

  /// Drops each tile's faces that are older than `oldest_wanted(tile)`.
  template <class OldestWanted>
  void prune(OldestWanted&& oldest_wanted) {
    std::erase_if(faces_, [&](const auto& entry) {
      return entry.first.second < oldest_wanted(entry.first.first);
    });
  }

 private:
  struct Set {
    std::vector<grid::Face> faces;
    std::size_t expected = 0;
  };

  std::size_t neighbour_count(TileId tile) const;

  const grid::Engine& engine_;
  std::map<std::pair<TileId, Step>, Set> faces_;
};

}  // namespace bellows::protocol
