// A face from a neighbour: whatever it holds, it must change only the halo.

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

void decode(std::string_view input) {
  static const SmallJob job;
  static const auto tile = job.engine().start(0);
  const grid::Side side = take_byte(input);
  tile->absorb({.side = side, .cells = share(Bytes(input))});
  for (std::uint32_t field = 0; field < job.engine().field_count(); ++field) {
    BELLOWS_CHECK(tile->pack(field) == job.tile(0).pack(field));
  }
}

}  // namespace bellows::fuzz
