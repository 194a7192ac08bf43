#include "grid/selection.hpp"

#include <algorithm>
#include <cstring>
#include <limits>

#include "base/check.hpp"
#include "grid/frames.hpp"
#include "grid/schema.hpp"

namespace bellows::grid {

Selection::Selection(const wire::Schema& schema, const wire::Snapshot& snapshot)
    : tiling_(tiling_of(schema)),
      members_(snapshot.has_member() ? 1 : tiling_.members()),
      has_member_axis_(schema.members() > 0 && !snapshot.has_member()) {
  if (snapshot.member() >= tiling_.members()) throw Error("a snapshot's member is not in the job");
  first_tile_ = tiling_.tile_at({}, snapshot.member());
  const auto& listed = snapshot.fields();
  for (auto next = listed.begin(); next != listed.end();) {
    const std::uint32_t id = field_of_piece(schema, *next);
    std::uint32_t frame = 0;
    for (const std::uint32_t piece : pieces_of(schema, id)) {
      if (next == listed.end() || *next != piece) throw Error("a snapshot lacks some frames");
      ++next;
      fields_.push_back(schema.fields(static_cast<int>(id)));
      frames_.push_back(frame++);
    }
  }
  for (int d = 0; d < std::min(3, schema.axes_size()); ++d) {
    coordinates_.spacing[d] = schema.axes(d).spacing();
    coordinates_.origin[d] = schema.axes(d).origin();
  }
  box_.upper.fill(std::numeric_limits<Index>::max());
  const auto take = [](const auto& numbers, Triple& triple) {
    if (numbers.size() == 3) std::ranges::copy(numbers, triple.begin());
  };
  take(snapshot.lower(), box_.lower);
  take(snapshot.upper(), box_.upper);
  take(snapshot.every(), every_);
  for (int d = 0; d < 3; ++d) {
    if (box_.lower[d] < 0 || every_[d] < 1) throw Error("a snapshot's cells are not in the grid");
  }
}

std::vector<int> Selection::lists() const {
  std::vector<int> lists;
  for (int nth = 0; nth < field_count(); ++nth) {
    if (field(nth).per_tile()) lists.push_back(nth);
  }
  return lists;
}

/// The cells that a tile has of a field, in the order in which they are packed.
Box Selection::held_by(int nth, TileId tile) const {
  return box_of(tiling_, field(nth), tile);
}

Box Selection::wanted(int nth) const {
  const Triple factors = coarsening_of(field(nth));
  Box box;
  for (int d = 0; d < 3; ++d) {
    box.lower[d] = box_.lower[d] / factors[d];
    box.upper[d] = (std::max<Index>(box_.upper[d], 1) - 1) / factors[d] + 1;
  }
  return box;
}

Box Selection::taken_of(int nth, const Box& cells) const {
  const Box box = wanted(nth);
  Box taken;
  for (int d = 0; d < 3; ++d) {
    const auto count_below = [&](Index end) {
      const Index span = std::min(end, box.upper[d]) - box.lower[d];
      return span > 0 ? (span - 1) / every_[d] + 1 : 0;
    };
    taken.lower[d] = count_below(cells.lower[d]);
    taken.upper[d] = count_below(cells.upper[d]);
  }
  return taken;
}

/// A coarse cell lies amid those that it covers, and a staggered point half a cell before the cell
/// of the same index.
double Selection::coordinate(int nth, int dimension, Index at) const {
  const auto& staggered = field(nth).staggered();
  const double within = dimension < staggered.size() && staggered[dimension] ? 0 : 0.5;
  const auto index = static_cast<double>(origin(nth)[dimension] + at * every_[dimension]);
  const double cells =
      (index + within) * static_cast<double>(coarsening_of(field(nth))[dimension]) - 0.5;
  return coordinates_.origin[dimension] + cells * coordinates_.spacing[dimension];
}

double Selection::spacing(int nth, int dimension) const {
  return static_cast<double>(coarsening_of(field(nth))[dimension] * every_[dimension]) *
         coordinates_.spacing[dimension];
}

Triple Selection::extent(int nth) const {
  return taken_of(nth, {.upper = held_by(nth, tiling_.tile_count() - 1).upper}).upper;
}

/// A cell that two tiles hold is taken from the upper one.
Box Selection::place(int nth, TileId tile) const {
  Box cells = held_by(nth, tile);
  const Triple upper = tiling_.upper(tile);
  for (int d = 0; d < 3; ++d) {
    if (upper[d] < tiling_.extent()[d]) cells.upper[d] = upper[d] / coarsening_of(field(nth))[d];
  }
  return taken_of(nth, cells);
}

bool Selection::takes_from(TileId tile) const {
  if (tile < first_tile_ || tile - first_tile_ >= tile_count()) return false;
  for (int nth = 0; nth < field_count(); ++nth) {
    if (field(nth).per_tile() || place(nth, tile).cells() > 0) return true;
  }
  return false;
}

std::uint64_t Selection::bytes() const {
  std::uint64_t bytes = 0;
  for (int nth = 0; nth < field_count(); ++nth) {
    if (!field(nth).per_tile())
      bytes += members_ * Box{.upper = extent(nth)}.cells() * field(nth).element_bytes();
  }
  return bytes;
}

SharedBytes Selection::cut(int nth, TileId tile, SharedBytes packed) const {
  if (field(nth).per_tile()) return packed;
  const std::size_t element = element_bytes(nth);
  const Box held = held_by(nth, tile);
  const Box place = this->place(nth, tile);
  if (packed->empty() && field(nth).frames() > 0)
    return share(Bytes(place.cells() * field(nth).element_bytes(), '\0'));
  if (packed->size() != static_cast<std::size_t>(held.cells()) * field(nth).element_bytes())
    throw Error("field {} of tile {} has the wrong size", field(nth).name(), tile);
  if (place.cells() == held.cells()) return packed;
  Bytes taken(place.cells() * field(nth).element_bytes(), '\0');
  char* to = taken.data();
  const Triple first = origin(nth);
  const auto within = [&](int d, Index at) { return first[d] + at * every_[d] - held.lower[d]; };
  const Index at_once = every_[0] == 1 ? place.size(0) : 1;
  for (std::size_t array = 0; array < arrays(nth); ++array) {
    const char* const from = packed->data() + array * held.cells() * element;
    for (Index row = 0; row < place.size(1) * place.size(2); ++row) {
      const Index j = within(1, place.lower[1] + row % place.size(1));
      const Index k = within(2, place.lower[2] + row / place.size(1));
      for (Index i = place.lower[0]; i < place.upper[0]; i += at_once, to += at_once * element)
        std::memcpy(to, from + (within(0, i) + held.size(0) * (j + held.size(1) * k)) * element,
                    at_once * element);
    }
  }
  return share(std::move(taken));
}

}  // namespace bellows::grid
