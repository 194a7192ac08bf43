// A checkpoint's part file. A first byte that is odd makes the rest an index with a true checksum.

#include "base/hash.hpp"
#include "fuzz/target.hpp"
#include "store/checkpoint/part.hpp"
#include "store/disk/files.hpp"
#include "support/fake_disk.hpp"

namespace bellows::fuzz {
namespace {

constexpr const char* kPath = "part";
const Bytes kData = "the cells of a field";

}  // namespace

std::vector<Bytes> seeds() {
  const auto disk = std::make_shared<testing::FakeDisk>();
  const auto blob = store::Shelf(disk, 1000).put(Buffer::copy_of(kData), hash_bytes(kData));
  store::PartWriter(disk, kPath, "new", {store::Copy{0, 3, {{2, blob}}}}).write();
  wire::PartIndex index;
  index.add_tiles()->set_step(3);
  auto& field = *index.mutable_tiles(0)->add_fields();
  field.set_offset(4);
  field.set_size(5);
  field.set_hash(hash_bytes(kData.substr(4, 5)));
  return {'\0' + disk->contents(kPath), '\1' + index.SerializeAsString()};
}

void decode(std::string_view input) {
  testing::FakeDisk disk;
  const auto file = disk.create(kPath);
  if (take_byte(input) % 2 == 1) {
    const Bytes index = store::with_checksum(Bytes(input), kPath);
    file->append(fmt::format("{}{}{:010}", kData, index, index.size()));
  } else {
    file->append(input);
  }
  for (const auto& field : store::PartFile(disk, kPath).read(0, 3)) {
    BELLOWS_CHECK(disk.contents(kPath).find(*field.bytes) != Bytes::npos);
  }
}

}  // namespace bellows::fuzz
