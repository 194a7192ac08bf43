#include "grid/tile/array_shape.hpp"

#include <cstring>
#include <type_traits>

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

}  // namespace

Box face_box(const Triple& size, const Offset& offset, int depth) {
  Box box{.upper = size};
  for (int d = 0; d < 3; ++d) {
    if (offset[d] < 0) box.upper[d] = depth;
    if (offset[d] > 0) box.lower[d] = size[d] - depth;
  }
  return box;
}

Box halo_box(const Triple& size, const Offset& offset, int depth) {
  Box box = face_box(size, offset, depth);
  for (int d = 0; d < 3; ++d) {
    box.lower[d] += Index{offset[d]} * depth;
    box.upper[d] += Index{offset[d]} * depth;
  }
  return box;
}

ArrayShape::ArrayShape(std::size_t element_bytes, const Triple& size, const Triple& margin)
    : element_bytes_(element_bytes),
      stride_j_(size[0] + 2 * margin[0]),
      stride_k_(stride_j_ * (size[1] + 2 * margin[1])),
      first_((margin[0] + margin[1] * stride_j_ + margin[2] * stride_k_) *
             static_cast<Index>(element_bytes)),
      bytes_(stride_k_ * (size[2] + 2 * margin[2]) * element_bytes) {}

char* ArrayShape::gather(const std::byte* array, const Box& box, char* packed) const {
  with_length(box.size(0) * element_bytes_, [=, this](auto length) {
    for_each_row(box, [=, to = packed](Index row) mutable {
      std::memcpy(to, array + row, length);
      to += length;
    });
  });
  return packed + bytes(box);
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

void ArrayShape::copy(const std::byte* array, const Box& box, std::byte* other) const {
  const std::size_t length = ((box.size(1) - 1) * stride_j_ + box.size(0)) * element_bytes_;
  Box first_rows = box;
  first_rows.upper[1] = box.lower[1] + 1;
  for_each_row(first_rows, [=](Index row) { std::memcpy(other + row, array + row, length); });
}

void ArrayShape::fill(std::byte* array, const Box& box, std::string_view element) const {
  Bytes values;
  values.reserve(box.size(0) * element_bytes_);
  for (Index i = 0; i < box.size(0); ++i) values.append(element);
  with_length(values.size(), [&](auto length) {
    for_each_row(box,
                 [=, from = values.data()](Index row) { std::memcpy(array + row, from, length); });
  });
}

}  // namespace bellows::grid
