#include "grid/tile/seams.hpp"

#include <algorithm>
#include <array>
#include <cstring>
#include <span>

namespace bellows::grid {
namespace {

/// No two words give the same.
constexpr std::uint64_t mixed(std::uint64_t word) {
  word = (word ^ word >> 32) * 0x9E3779B97F4A7C15;
  word = (word ^ word >> 29) * 0xBF58476D1CE4E5B9;
  return word ^ word >> 32;
}

/// Odd, and without a pattern: two seams mostly differ by a few units in the last place.
constexpr auto kFactors = [] {
  std::array<std::uint64_t, 256> factors{};
  for (std::size_t nth = 0; nth < factors.size(); ++nth) factors[nth] = mixed(nth + 1) | 1;
  return factors;
}();

/// The sum of each word times an odd factor for its place in the seam, so that any cut gives the
/// same, and one word that differs always shows.
template <class Word>
std::uint64_t sum_over(const ArrayShape& shape, const std::byte* cells, const Box& layer, int d,
                       std::uint64_t seed) {
  const std::size_t words = shape.row_bytes(layer) / sizeof(Word);
  const auto first =
      static_cast<std::uint64_t>(d == 0 ? 0 : layer.lower[0]) * words / layer.size(0);
  std::uint64_t sum = 0;
  std::uint64_t component = 0;
  Index j = layer.lower[1];
  Index k = layer.lower[2];
  shape.for_each_row(layer, [&](Index row) {
    const std::uint64_t place =
        mixed(seed + component + ((d == 1 ? 0 : j) << 20) + ((d == 2 ? 0 : k) << 42));
    for (std::size_t nth = 0; nth < words;) {
      const std::uint64_t factor = mixed(place + (first + nth) / kFactors.size()) | 1;
      const std::size_t from = (first + nth) % kFactors.size();
      std::uint64_t part = 0;
      for (const std::uint64_t own :
           std::span(kFactors).subspan(from, std::min(words - nth, kFactors.size() - from))) {
        Word word = 0;
        std::memcpy(&word, cells + row + nth++ * sizeof word, sizeof word);
        part += own * word;
      }
      sum += factor * part;
    }
    if (++j < layer.upper[1]) return;
    j = layer.lower[1];
    if (++k < layer.upper[2]) return;
    k = layer.lower[2];
    ++component;
  });
  return sum;
}

}  // namespace

// A periodic edge is left out. It is a seam in every tiling, and in an MPI code too, and its two
// sides often differ in the last bit, as sin(0) and sin(2 pi) do.
std::uint64_t seam_term(const Tiling& tiling, TileId tile, const FieldSpec& field,
                        const ArrayShape& shape, const std::byte* cells, const Box& points) {
  const auto hash_layer = [&](int d, Index at, TileId upper_tile) -> std::uint64_t {
    if (at < points.lower[d] || at >= points.upper[d]) return 0;
    Box layer = points;
    layer.lower[d] = at;
    layer.upper[d] = at + 1;
    const std::uint64_t seed = mixed(std::uint64_t{upper_tile} * 3 + d + 1);
    return field.value_bytes() % 4 == 0 ? sum_over<std::uint32_t>(shape, cells, layer, d, seed)
                                        : sum_over<std::uint8_t>(shape, cells, layer, d, seed);
  };
  std::uint64_t term = 0;
  for (int d = 0; d < 3; ++d) {
    if (!field.staggered[d]) continue;
    Triple position = tiling.position(tile);
    if (position[d] > 0) term += hash_layer(d, 0, tile);
    if (++position[d] < tiling.counts()[d])
      term -=
          hash_layer(d, shape.own().upper[d] - 1, tiling.tile_at(position, tiling.member(tile)));
  }
  return term;
}

}  // namespace bellows::grid
