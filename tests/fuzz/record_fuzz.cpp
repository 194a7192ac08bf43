// The record, as the ledger stores it and as it comes down the tree.

#include "base/compress.hpp"
#include "fuzz/target.hpp"
#include "wire/record_codec.hpp"

namespace bellows::fuzz {
namespace {

wire::Record example() {
  wire::Record record;
  record.set_term(2);
  auto& layout = *record.mutable_layout();
  auto& resize = *record.add_resizes();
  for (std::uint32_t node = 0; node < 3; ++node) {
    record.add_members()->mutable_info()->set_id(node + 1);
    layout.add_nodes(node + 1);
    layout.add_owners(node);
    layout.add_keepers((node + 1) % 3);
  }
  resize.add_nodes(9);
  resize.add_tiles(1);
  resize.add_to(0);
  *record.mutable_target() = layout;
  return record;
}

void check_indices(const wire::Layout& layout) {
  for (int tile = 0; tile < layout.owners_size(); ++tile) {
    const auto nodes = static_cast<std::uint32_t>(layout.nodes_size());
    BELLOWS_CHECK(layout.owners(tile) < nodes && layout.keepers().at(tile) < nodes);
  }
}

}  // namespace

std::vector<Bytes> seeds() {
  const Bytes plain = example().SerializeAsString();
  return {'\0' + plain, '\1' + wire::pack_record(example()), '\2' + compress(plain + plain, plain)};
}

void decode(std::string_view input) {
  static const Bytes base = example().SerializeAsString();
  std::optional<wire::Record> record;
  const int form = take_byte(input) % 3;
  if (form == 0) {
    record = wire::parse_record(input);
  } else if (form == 1) {
    record = wire::unpack_record(input);
  } else if (const auto plain = decompress(input, 1 << 16, base)) {
    record = wire::parse_record(*plain);
  }
  if (!record) return;
  check_indices(record->layout());
  check_indices(record->target());
}

}  // namespace bellows::fuzz
