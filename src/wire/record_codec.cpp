#include "wire/record_codec.hpp"

#include <algorithm>

#include "base/compress.hpp"

namespace bellows::wire {
namespace {

bool all_below(const google::protobuf::RepeatedField<std::uint32_t>& indices, int count) {
  return std::ranges::all_of(indices,
                             [&](auto index) { return index < static_cast<unsigned>(count); });
}

bool is_sound(const Layout& layout) {
  return layout.owners_size() == layout.keepers_size() &&
         all_below(layout.owners(), layout.nodes_size()) &&
         all_below(layout.keepers(), layout.nodes_size());
}

bool is_sound(const Resize& resize) {
  return resize.tiles_size() == resize.to_size() && all_below(resize.to(), resize.nodes_size());
}

}  // namespace

Bytes pack_record(const Record& record) {
  return compress(record.SerializeAsString());
}

std::optional<Record> unpack_record(std::string_view packed) {
  const auto plain = decompress(packed, kMaxRecordBytes);
  return plain ? parse_record(*plain) : std::nullopt;
}

std::optional<Record> parse_record(std::string_view plain) {
  Record record;
  const bool sound = record.ParseFromArray(plain.data(), static_cast<int>(plain.size())) &&
                     is_sound(record.layout()) && is_sound(record.target()) &&
                     std::ranges::all_of(record.resizes(), [](auto& r) { return is_sound(r); });
  if (!sound) return std::nullopt;
  return record;
}

}  // namespace bellows::wire
