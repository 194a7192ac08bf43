#include "grid/tile/seams.hpp"

#include "base/hash.hpp"

namespace bellows::grid {

// A periodic edge is left out. It is a seam in every tiling, and in an MPI code too, and its two
// sides often differ in the last bit, as sin(0) and sin(2 pi) do.
std::uint64_t seam_term(const Tiling& tiling, TileId tile, const FieldSpec& field,
                        const ArrayShape& shape, const std::byte* cells) {
  const auto hash_layer = [&](int d, Index at, TileId upper_tile) {
    Box layer = shape.own();
    layer.lower[d] = at;
    layer.upper[d] = at + 1;
    Bytes packed(shape.bytes(layer), '\0');
    shape.gather(cells, layer, packed.data());
    return hash_bytes(packed, std::uint64_t{upper_tile} * 3 + d);
  };
  std::uint64_t term = 0;
  for (int d = 0; d < 3; ++d) {
    if (!field.staggered[d]) continue;
    Triple position = tiling.position(tile);
    if (position[d] > 0) term += hash_layer(d, 0, tile);
    if (++position[d] < tiling.counts()[d])
      term -= hash_layer(d, shape.own().upper[d] - 1, tiling.tile_at(position));
  }
  return term;
}

}  // namespace bellows::grid
