#include "store/checkpoint/part.hpp"

#include <gmock/gmock.h>

#include "base/hash.hpp"
#include "store/disk/posix_disk.hpp"
#include "support/temp_folder.hpp"

namespace bellows::store {
namespace {

constexpr std::uint64_t kGib = std::uint64_t{1} << 30;

/// As format 5 wrote it, in one piece. A field that no reader knows stands in for 45 million
/// frames.
Bytes index_of_over_a_gib(const Bytes& cells, TileId tiles) {
  wire::PartIndex index;
  for (TileId number = 0; number < tiles; ++number) {
    auto& tile = *index.add_tiles();
    tile.set_tile(number);
    tile.set_step(7);
    tile.add_fields()->set_size(cells.size());
    tile.mutable_fields(0)->set_hash(hash_bytes(cells));
    tile.GetReflection()->MutableUnknownFields(&tile)->AddLengthDelimited(99)->resize(kGib / tiles);
  }
  return index.SerializeAsString();
}

TEST(Part, AnIndexOfOverAGibIsRead) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "a sanitizer multiplies its 3 GB of memory";
#endif
  const testing::TempFolder folder;
  const auto disk = posix_disk(folder.path());
  const Bytes cells = "cells";
  {
    const Bytes index = with_checksum(index_of_over_a_gib(cells, 100), "part");
    ASSERT_GT(index.size(), kGib);
    const auto file = disk->create("part");
    for (const Bytes* piece : {&cells, &index}) file->append(*piece);
    file->append(fmt::format("{:010}", index.size()));
  }
  EXPECT_EQ(PartFile(*disk, "part").read(99, 7).size(), 1);
}

TEST(Part, ADamagedLengthOfTheIndexIsNotBelieved) {
  const testing::TempFolder folder;
  const auto disk = posix_disk(folder.path());
  constexpr std::uint64_t kHole = 9 * kGib;
  disk->create("part");
  disk->patch("part")->write_at(kHole, fmt::format("{:010}", kHole));
  EXPECT_THROW(PartFile(*disk, "part"), Damage);
}

}  // namespace
}  // namespace bellows::store
