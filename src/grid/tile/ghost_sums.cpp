#include "grid/tile/ghost_sums.hpp"

#include <cstdint>
#include <cstring>

namespace bellows::grid {
namespace {

/// The terms need not be aligned.
template <class T>
void add_row(std::byte* sums, const void* terms, std::size_t bytes) {
  for (std::size_t at = 0; at < bytes; at += sizeof(T)) {
    T sum{};
    T term{};
    std::memcpy(&sum, sums + at, sizeof sum);
    std::memcpy(&term, static_cast<const std::byte*>(terms) + at, sizeof term);
    sum += term;
    std::memcpy(sums + at, &sum, sizeof sum);
  }
}

auto adder_of(const FieldSpec& field) {
  if (field.type == "f32") return &add_row<float>;
  if (field.type == "f64") return &add_row<double>;
  switch (field.value_bytes()) {
    case 1:
      return &add_row<std::uint8_t>;
    case 2:
      return &add_row<std::uint16_t>;
    case 4:
      return &add_row<std::uint32_t>;
    default:
      return &add_row<std::uint64_t>;
  }
}

}  // namespace

Box ghosts_for(const FieldSpec& field, const ArrayShape& shape, const Offset& offset,
               const Halo& reach) {
  Box box = shape.halo(offset, reach);
  for (int d = 0; d < 3; ++d) {
    if (field.staggered[d] && offset[d] < 0) ++box.upper[d];
    if (field.staggered[d] && offset[d] > 0) --box.lower[d];
  }
  return box;
}

bool add_ghosts(const FieldSpec& field, const Offset& offset, const Triple& size,
                std::string_view packed, const RawView& sum) {
  const ArrayShape shape(field, sum.box, sum.bounds);
  Box box = shape.own();
  for (int d = 0; d < 3; ++d) {
    if (size[d] < 1 || size[d] > box.upper[d]) return false;
    if (offset[d] > 0) box.lower[d] = box.upper[d] - size[d];
    if (offset[d] < 0) box.upper[d] = size[d];
  }
  if (packed.size() != shape.bytes(box)) return false;
  const auto add = adder_of(field);
  const char* terms = packed.data();
  shape.for_each_row(box, [&](Index row) {
    add(shape.array_of(sum) + row, terms, shape.row_bytes(box));
    terms += shape.row_bytes(box);
  });
  return true;
}

void add_values(const FieldSpec& field, std::byte* sums, std::string_view terms) {
  adder_of(field)(sums, terms.data(), terms.size());
}

void add_own_cells(const FieldSpec& field, const RawView& from, const RawView& sum) {
  const ArrayShape shape(field, sum.box, sum.bounds);
  const auto add = adder_of(field);
  shape.for_each_row(shape.own(), [&](Index row) {
    add(shape.array_of(sum) + row, shape.array_of(from) + row, shape.row_bytes(shape.own()));
  });
}

}  // namespace bellows::grid
