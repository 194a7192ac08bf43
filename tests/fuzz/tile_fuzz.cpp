// A seed or a saved copy: a step, each field with its version and length, and then the rim.

#include "fuzz/small_job.hpp"
#include "fuzz/target.hpp"

namespace bellows::fuzz {

std::vector<Bytes> seeds() {
  SmallJob job;
  std::vector<Bytes> copies;
  for (char step = 0; step < 6; ++step, job.superstep()) {
    const grid::Tile& tile = job.tile(0);
    Bytes& copy = copies.emplace_back(1, step);
    for (std::uint32_t field = 0; field < job.engine().field_count(); ++field) {
      const Bytes bytes = tile.pack(field);
      for (const auto byte : {tile.version(field), bytes.size() % 256, bytes.size() / 256}) {
        copy += static_cast<char>(byte);
      }
      copy += bytes;
    }
    copy += tile.pack_rim();
  }
  return copies;
}

void decode(std::string_view input) {
  static const SmallJob job;
  const Step step = take_byte(input);
  std::vector<grid::PackedField> fields;
  while (!input.empty() && fields.size() < job.engine().field_count()) {
    const Step version = take_byte(input);
    const std::size_t low = take_byte(input);
    const std::size_t size = low + std::size_t{256} * take_byte(input);
    fields.push_back({version, share(Bytes(input.substr(0, size)))});
    input.remove_prefix(fields.back().bytes->size());
  }
  const auto tile = job.engine().unpack(0, step, fields, input);
  for (std::uint32_t field = 0; field < fields.size(); ++field) {
    BELLOWS_CHECK(tile->pack(field) == *fields[field].bytes);
  }
  BELLOWS_CHECK(input.empty() || tile->pack_rim() == input);
}

}  // namespace bellows::fuzz
