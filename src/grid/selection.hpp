#pragma once

#include <cstdint>
#include <string_view>

#include "grid/tiling.hpp"
#include "wire/job.pb.h"

namespace bellows::grid {

/// The cells that a snapshot takes, and where each lies in the smaller grid that they form. Fields
/// are given by their place in the snapshot's list. A list is always taken whole. Each frame of a
/// set has a place of its own, and they follow one another. Members follow one another within each
/// array.
class Selection {
 public:
  /// Throws Error if the snapshot does not fit the schema.
  Selection(const wire::Schema& schema, const wire::Snapshot& snapshot);

  const Tiling& tiling() const { return tiling_; }
  int field_count() const { return static_cast<int>(fields_.size()); }
  const wire::FieldSchema& field(int nth) const { return fields_.at(nth); }
  std::uint32_t frame(int nth) const { return frames_.at(nth); }  ///< Zero if it is no frame.
  std::vector<int> lists() const;                                 ///< Which of those are lists.

  /// The tiles of the members that are taken.
  TileId first_tile() const { return first_tile_; }
  TileId tile_count() const { return static_cast<TileId>(members_ * tiling_.tiles_per_member()); }
  Index members() const { return members_; }
  /// Not if the program has no members, or one of them was chosen.
  bool has_member_axis() const { return has_member_axis_; }
  Index place_of_member(TileId tile) const { return tiling_.member(tile - first_tile_); }

  /// The first cell that is taken, and the distance to the next.
  const Triple& origin() const { return box_.lower; }
  const Triple& every() const { return every_; }
  /// The same by a field's own index. A coarse field gives the cells that the box touches.
  Triple origin(int nth) const { return wanted(nth).lower; }

  /// Where the point lies that is taken `at` that place along a dimension, and how far the next. In
  /// cells, if the program gives no coordinates.
  double coordinate(int nth, int dimension, Index at) const;
  double spacing(int nth, int dimension) const;

  Triple extent(int nth) const;  ///< Of one member.
  /// A field that keeps each of a cell's values in an array of its own has several, end to end.
  std::size_t arrays(int nth) const { return field(nth).width_last() ? field(nth).width() : 1; }
  std::size_t element_bytes(int nth) const { return field(nth).element_bytes() / arrays(nth); }
  /// Where the tile's share goes within its member, which may be nowhere.
  Box place(int nth, TileId tile) const;
  bool takes_from(TileId tile) const;
  std::uint64_t bytes() const;  ///< Without the lists.

  /// The tile's share of a packed field.
  SharedBytes cut(int nth, TileId tile, SharedBytes packed) const;

 private:
  Box held_by(int nth, TileId tile) const;
  Box wanted(int nth) const;
  Box taken_of(int nth, const Box& cells) const;

  Tiling tiling_;
  TileId first_tile_ = 0;
  Index members_;
  bool has_member_axis_;
  std::vector<wire::FieldSchema> fields_;
  std::vector<std::uint32_t> frames_;
  Coordinates coordinates_;
  Box box_;
  Triple every_{1, 1, 1};
};

}  // namespace bellows::grid
