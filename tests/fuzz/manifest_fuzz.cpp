// A checkpoint's manifest. A first byte that is odd adds a true checksum, to get past that check.

#include "fuzz/target.hpp"
#include "grid/program.hpp"
#include "store/checkpoint/checkpoints.hpp"
#include "store/disk/files.hpp"
#include "support/fake_disk.hpp"

namespace bellows::fuzz {
namespace {

const std::string kName = store::checkpoint_name(0, 1, 1);
const std::string kPath = "checkpoints/" + kName + "/manifest";

std::shared_ptr<testing::FakeDisk> disk_with_part() {
  auto disk = std::make_shared<testing::FakeDisk>();
  store::Checkpoints(disk).parts(kName).part_writer(1, 1, {store::Copy{0}, store::Copy{1}}).write();
  disk->create(kPath);
  return disk;
}

}  // namespace

std::vector<Bytes> seeds() {
  wire::Manifest manifest;
  manifest.set_name(kName);
  manifest.mutable_cursor()->set_globals("g");
  manifest.mutable_schema()->add_extent(10);
  manifest.mutable_schema()->add_periodic(true);
  manifest.mutable_schema()->add_tiles(2);
  manifest.add_writers(1);
  for (int tile = 0; tile < 2; ++tile) manifest.add_writer_of_tile(0);
  const Bytes bytes = manifest.SerializeAsString();
  return {'\1' + bytes, '\0' + store::with_checksum(bytes, kPath)};
}

void decode(std::string_view input) {
  static const auto disk = disk_with_part();
  const bool sealed = take_byte(input) % 2 == 1;
  disk->contents(kPath) = sealed ? store::with_checksum(Bytes(input), kPath) : Bytes(input);
  const auto reader = store::Checkpoints(disk).open(kName);
  const grid::Tiling tiling = grid::tiling_of(reader->manifest().schema());
  BELLOWS_CHECK(tiling.cells(tiling.tile_count() - 1) > 0);
  for (TileId tile = 0; tile < tiling.tile_count(); ++tile) reader->read(tile);
}

}  // namespace bellows::fuzz
