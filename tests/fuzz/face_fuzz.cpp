// A face from a neighbour: whatever it holds, it must change only the halo.

#include <optional>

#include "fuzz/small_job.hpp"
#include "fuzz/target.hpp"

namespace bellows::fuzz {

std::vector<Bytes> seeds() {
  const SmallJob job;
  std::vector<Bytes> faces;
  for (TileId tile = 0; tile < job.engine().tiling().tile_count(); ++tile) {
    for (const grid::Face& face : job.tile(tile).faces()) {
      if (face.tile == 0) faces.push_back(static_cast<char>(face.side) + *face.cells);
    }
  }
  return faces;
}

/// Tile 0 after a superstep. The real faces come last, and so mend whatever halo `first` filled.
static std::uint64_t hash_after(const std::optional<grid::Face>& first) {
  static const SmallJob job;
  const auto tile = job.engine().start(0);
  if (first) tile->absorb(*first);
  for (TileId other = 0; other < job.engine().tiling().tile_count(); ++other) {
    for (const grid::Face& face : job.tile(other).faces()) {
      if (face.tile == 0) tile->absorb(face);
    }
  }
  tile->compute(job.decision().phase.value(), job.decision().globals);
  return tile->hash();
}

void decode(std::string_view input) {
  static const std::uint64_t expected = hash_after(std::nullopt);
  const grid::Side side = take_byte(input);
  BELLOWS_CHECK(hash_after(grid::Face{.side = side, .cells = share(Bytes(input))}) == expected);
}

}  // namespace bellows::fuzz
