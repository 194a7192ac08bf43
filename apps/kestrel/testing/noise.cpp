#include "testing/noise.hpp"

#include <bit>

namespace kestrel {
namespace {

std::uint64_t mix(std::uint64_t hash, std::uint64_t value) {
  hash = (hash ^ value) * 0x9e3779b97f4a7c15U;
  hash = (hash ^ (hash >> 32U)) * 0xd6e8feb86659fd93U;
  return hash ^ (hash >> 32U);
}

/// In 32 bits, so that it vectorises. Both halves of the key count, or rows would repeat.
[[gnu::always_inline]] inline std::uint32_t cell_bits(std::uint64_t row_key, std::uint32_t i) {
  std::uint32_t bits = (static_cast<std::uint32_t>(row_key) + i) * 0x9e3779b1U;
  bits = (bits ^ (bits >> 15U) ^ static_cast<std::uint32_t>(row_key >> 32U)) * 0x85ebca6bU;
  bits = (bits ^ (bits >> 13U)) * 0xc2b2ae35U;
  return bits ^ (bits >> 16U);
}

BELLOWS_VECTORISED void fill_row(float* row, std::uint32_t first, std::uint32_t cells,
                                 std::uint64_t key, float middle, float reach) {
  for (std::uint32_t n = 0; n < cells; ++n) {
    const auto bits = static_cast<std::int32_t>(cell_bits(key, first + n));
    row[n] = middle + reach * 0x1p-31F * static_cast<float>(bits);
  }
}

BELLOWS_VECTORISED void jitter_row(float* row, std::uint32_t first, std::uint32_t cells,
                                   std::uint64_t key) {
  for (std::uint32_t n = 0; n < cells; ++n) {
    const std::uint32_t low_bits = cell_bits(key, first + n) & 0xffffU;
    row[n] = std::bit_cast<float>(std::bit_cast<std::uint32_t>(row[n]) ^ low_bits);
  }
}

}  // namespace

template <class Apply>
void Noise::for_each_row(Tile& tile, Field field, Apply apply) const {
  const Box box = tile.box();
  const auto values = tile.write(field);
  const std::uint64_t key = mix(mix(mix(1, seed_), field.id), tile.step());
  for (Index k = box.lower[2]; k < box.upper[2]; ++k) {
    for (Index j = box.lower[1]; j < box.upper[1]; ++j) {
      apply(values.at(box.lower[0], j, k), box.lower[0], box.size(0), mix(mix(key, k), j));
    }
  }
}

void Noise::fill(Tile& tile, Field field, float low, float high) const {
  for_each_row(tile, field, [=](float* row, Index first, Index cells, std::uint64_t key) {
    fill_row(row, first, cells, key, (low + high) / 2, (high - low) / 2);
  });
}

void Noise::jitter(Tile& tile, Field field) const {
  for_each_row(tile, field, jitter_row);
}

}  // namespace kestrel
