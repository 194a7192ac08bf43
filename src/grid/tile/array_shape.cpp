#include "grid/tile/array_shape.hpp"

#include <cstring>
#include <type_traits>
#include <utility>

namespace bellows::grid {
namespace {

template <std::size_t kBytes>
using Constant = std::integral_constant<std::size_t, kBytes>;

/// A face across the first dimension has rows of a few bytes. A call to memcpy for each would cost
/// more than the copy, so the usual lengths are passed as constants.
template <class Copy>
void with_length(std::size_t bytes, Copy copy) {
  switch (bytes) {
    case 4:
      return copy(Constant<4>{});
    case 8:
      return copy(Constant<8>{});
    case 16:
      return copy(Constant<16>{});
    case 32:
      return copy(Constant<32>{});
    default:
      return copy(bytes);
  }
}

/// Across the first dimension each row is a cache miss of its own, which the processor does not
/// foresee. So we ask for a row that is to be written soon. It may lie beyond the array.
void prefetch(const std::byte* row, Index pitch) {
  constexpr Index kRowsAhead = 16;
  const std::uintptr_t later = reinterpret_cast<std::uintptr_t>(row) + kRowsAhead * pitch;
  __builtin_prefetch(reinterpret_cast<const void*>(later), 1);  // NOLINT(performance-no-int-to-ptr)
}

}  // namespace

Box points_of(const FieldSpec& field, Box tile) {
  for (int d = 0; d < 3; ++d) {
    if (field.coarsen[d] > 1) {
      tile.lower[d] /= field.coarsen[d];
      tile.upper[d] /= field.coarsen[d];
    }
    tile.upper[d] += field.staggered[d] ? 1 : 0;
  }
  return tile;
}

Box grown(Box box, const Halo& halo) {
  for (int d = 0; d < 3; ++d) {
    box.lower[d] -= halo.reach(d, -1);
    box.upper[d] += halo.reach(d, 1);
  }
  return box;
}

ArrayShape::ArrayShape(const FieldSpec& field, const Box& own, const Box& bounds, Index spare_cells)
    : view_{.stride_j = bounds.size(0),
            .stride_k = bounds.size(0) * bounds.size(1),
            .width = static_cast<Index>(field.width),
            .stride_m = field.width_last ? bounds.cells() : 0,
            .box = own,
            .bounds = bounds,
            .allowed = bounds,
            .name = field.name.c_str()},
      staggered_(field.staggered),
      layers_(field.width_last ? view_.width : 1),
      element_bytes_(field.element_bytes / layers_),
      first_(spare_cells * static_cast<Index>(element_bytes_) -
             view_.offset(bounds.lower) * static_cast<Index>(field.value_bytes())),
      bytes_((bounds.cells() * layers_ + 2 * spare_cells) * element_bytes_) {}

Box ArrayShape::relative(Box global) const {
  for (int d = 0; d < 3; ++d) {
    global.lower[d] -= view_.box.lower[d];
    global.upper[d] -= view_.box.lower[d];
  }
  return global;
}

Box ArrayShape::halo(const Offset& offset, const Halo& halo) const {
  Box box = own();
  for (int d = 0; d < 3; ++d) {
    if (offset[d] == 0) continue;
    box.lower[d] = offset[d] < 0 ? -halo.reach(d, -1) : box.upper[d];
    box.upper[d] = box.lower[d] + halo.reach(d, offset[d]);
  }
  return box;
}

// Two tiles both have the staggered point between them, so the face begins one further in.
Box ArrayShape::face(const Offset& offset, const Halo& halo) const {
  Box box = own();
  for (int d = 0; d < 3; ++d) {
    if (offset[d] == 0) continue;
    const Index depth = halo.reach(d, -offset[d]);
    const Index shared = staggered_[d] ? 1 : 0;
    box.lower[d] = offset[d] < 0 ? shared : box.upper[d] - shared - depth;
    box.upper[d] = box.lower[d] + depth;
  }
  return box;
}

RawView ArrayShape::view(std::byte* array, const Halo* halo) const {
  RawView view = view_;
  view.first = array + first_;
  if (halo == nullptr) return view;
  for (int d = 0; d < 3; ++d) {
    view.allowed.lower[d] = view_.box.lower[d] - halo->reach(d, -1);
    view.allowed.upper[d] = view_.box.upper[d] + halo->reach(d, 1);
  }
  view.allows_corners = halo->corners || halo->depth == 0;
  return view;
}

char* ArrayShape::gather(const std::byte* array, const Box& box, char* packed) const {
  with_length(box.size(0) * element_bytes_, [=, this](auto length) {
    for_each_row(box, [=, to = packed](Index row) mutable {
      std::memcpy(to, array + row, length);
      to += length;
    });
  });
  return packed + bytes(box);
}

void ArrayShape::read_packed(const std::byte* array, const Box& box, const TakePart& take) const {
  constexpr std::size_t kPartBytes = 16 << 10;
  const auto take_in_place = [&](Index from, std::size_t size) {
    const std::string_view run(reinterpret_cast<const char*>(array + from), size);
    for (std::size_t at = 0; at < size; at += kPartBytes) take(run.substr(at, kPartBytes));
  };
  if (box.size(0) == view_.stride_j && box.size(0) * box.size(1) == view_.stride_k) {
    for (Index layer = 0; layer < layers_; ++layer)
      take_in_place(offset_of(box.lower, layer, 0), bytes(box) / layers_);
    return;
  }
  const std::size_t length = row_bytes(box);
  if (length > kPartBytes / 4)
    return for_each_row(box, [&](Index row) { take_in_place(row, length); });
  std::array<char, kPartBytes> part;  // NOLINT(*-member-init): only what is filled is read.
  std::size_t filled = 0;
  for_each_row(box, [&](Index row) {
    if (filled + length > part.size()) take({part.data(), std::exchange(filled, 0)});
    std::memcpy(part.data() + filled, array + row, length);
    filled += length;
  });
  take({part.data(), filled});
}

const char* ArrayShape::scatter(std::byte* array, const Box& box, const char* packed) const {
  with_length(box.size(0) * element_bytes_, [=, this](auto length) {
    for_each_row(box, [=, from = packed](Index row) mutable {
      std::memcpy(array + row, from, length);
      from += length;
    });
  });
  return packed + bytes(box);
}

Index ArrayShape::offset_of(const Triple& cell, Index layer, Index plane) const {
  const Index cells = cell[0] + cell[1] * view_.stride_j + (cell[2] + plane) * view_.stride_k +
                      layer * view_.stride_m;
  return first_ + cells * static_cast<Index>(element_bytes_);
}

void ArrayShape::copy(const std::byte* array, const Box& box, const ArrayShape& other_shape,
                      std::byte* other, const Box& other_box) const {
  const Index from_pitch = view_.stride_j * static_cast<Index>(element_bytes_);
  const Index to_pitch = other_shape.view_.stride_j * static_cast<Index>(element_bytes_);
  const Index rows = box.size(1);
  with_length(row_bytes(box), [&](auto length) {
    for (Index layer = 0; layer < layers_; ++layer) {
      for (Index plane = 0; plane < box.size(2); ++plane) {
        const std::byte* const from = array + offset_of(box.lower, layer, plane);
        std::byte* const to = other + other_shape.offset_of(other_box.lower, layer, plane);
        for (Index j = 0; j < rows; ++j)
          std::memcpy(to + j * to_pitch, from + j * from_pitch, length);
      }
    }
  });
}

void ArrayShape::fill(std::byte* array, const Box& box, std::string_view value) const {
  const Index pitch = view_.stride_j * static_cast<Index>(element_bytes_);
  Bytes values;
  values.reserve(row_bytes(box));
  while (values.size() < row_bytes(box)) values.append(value);
  with_length(values.size(), [&](auto length) {
    for_each_row(box, [=, from = values.data()](Index row) {
      prefetch(array + row, pitch);
      std::memcpy(array + row, from, length);
    });
  });
}

}  // namespace bellows::grid
