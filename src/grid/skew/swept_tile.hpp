#pragma once

#include <atomic>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "grid/skew/skewing.hpp"
#include "grid/tile/box_call.hpp"
#include "grid/tile/live_tile.hpp"

namespace bellows::grid {

/// One of the supersteps that are skewed together.
struct Level {
  Step step = 0;  ///< The superstep.
  std::uint32_t phase = 0;
  std::string_view globals;
  /// By field, before and after the phase's swaps: the field that had its array at the first level.
  std::vector<std::uint32_t> before;
  std::vector<std::uint32_t> after;
};

/// A tile whose boxes are at different levels. Each box that is computed is copied at once into the
/// halos of the neighbours on this node. All but copy_pinned() and link() throw what kernels do.
class SweptTile {
 public:
  SweptTile(const Skewing& skewing, Tile& tile);

  void link(Side side, SweptTile& neighbour);

  /// These two come before any box of it, or of a neighbour, is computed. `faces` are those from
  /// this node that were not copied in place.
  bool copy_pinned(std::span<const Level> levels);
  void open(std::span<const Level> levels, std::span<const Face> faces);

  Call call_of(const Level& level) const;
  /// Within run_batch(). Threads may do this at once, for boxes that do not depend on each other.
  /// `seams` takes the terms of grid/tile/seams.hpp.
  void compute(const Level& level, const Box& box, BoxResults& results, Partial& seams);

  /// For a tile that borders on another node. One thread at a time computes that border, a level at
  /// a time, between these two. `sides` are where the other nodes are.
  void absorb(std::span<const Face> faces);
  std::vector<Face> give_faces(const Level& level, SideSet sides);

  /// Once all its boxes and its neighbours' are through these levels. `results` are by level, or
  /// empty. Gives the partials in the same way. The tile is then an ordinary one again.
  std::vector<Partial> close(std::span<const Level> levels, std::span<BoxResults> results);

 private:
  /// Cells of one field that lie in the halo of a neighbour.
  struct Link {
    SweptTile* to = nullptr;
    Box cells;     ///< Relative to this tile.
    Triple shift;  ///< From there, to relative to the neighbour.
  };

  bool is_on_changing_edge(const Box& box) const;
  void fill_outside(const Level& level, const Box& box) const;
  void publish(const Level& level, const Box& box, Partial& seams) const;
  void pass(const Level& level);

  const Skewing& skewing_;
  const Blueprint& blueprint_;
  LiveTile& tile_;
  std::vector<std::byte*> arrays_;        ///< By field, as they were at the first level.
  std::vector<std::vector<Link>> links_;  ///< By field.
  /// Held by a call whose ghost cells may be another's too.
  std::atomic_flag has_edges_;
};

}  // namespace bellows::grid
