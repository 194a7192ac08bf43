#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "grid/tile/blueprint.hpp"

namespace bellows::grid {

/// In all the fields that a tile always holds. A coarse one counts by its share.
double bytes_of_a_cell(const Definition& definition);

/// Whether its tiles and regions should be shaped for skewing: some phase allows that, and the grid
/// is far larger than a cache.
bool is_worth_skewing(const Definition& definition);

/// What a program allows of *skewing*: taking cells through several supersteps while they are in
/// the cache. See journal/skewing.md.
struct Skewing {
  explicit Skewing(std::shared_ptr<const Blueprint> of);

  /// It has declared any_box(), changes its fields in place, and reduces nothing.
  bool allows(std::uint32_t phase) const;
  bool allows_any() const;

  /// Where a cut along that dimension is made. None is within `reach` of a fixed edge, so a box
  /// that needs ghost cells there has all the cells that they are made from.
  Index snapped(int dimension, Index cut) const;

  std::shared_ptr<const Blueprint> blueprint;
  /// How far from a cell, at most, are those that its next value depends on.
  Triple reach{};
  /// Those may differ from it in several dimensions at once.
  bool is_oblique = false;
  /// By field: the fixed edges beyond which its array may hold what belongs to another field.
  std::vector<Edges> stale_edges;
  /// Those at which some ghost cells are not the same in every superstep.
  Edges changing_edges = 0;
};

}  // namespace bellows::grid
