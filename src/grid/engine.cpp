#include "grid/engine.hpp"

#include <fmt/core.h>

#include <array>

#include "base/check.hpp"
#include "base/hash.hpp"

namespace bellows::grid {

Buffer PinnedField::fetch() const {
  return is_frame ? fetch_frame(*blob) : blob->fetch();
}

bool PinnedField::is_blank() const {
  return is_discarded && blob->hash() == blank_blob(blob->size())->hash();
}

Buffer fetch_frame(const Blob& frame) {
  Buffer bytes = frame.fetch();
  if (!frame.is_intact(bytes)) throw Damage("a stored frame is damaged");
  return bytes;
}

Bytes Tile::pack(std::uint32_t field) const {
  return Bytes(pin(field).fetch().text());
}

std::unique_ptr<Tile> Engine::unpack(TileId tile, Step step, std::span<const PackedField> fields,
                                     std::string_view rim) const {
  std::vector<FieldBuffer> buffers;
  buffers.reserve(fields.size());
  for (const auto& [version, bytes] : fields)
    buffers.push_back({version, bytes ? Buffer::copy_of(*bytes) : Buffer()});
  return adopt(tile, step, buffers, rim);
}

std::uint64_t digest_term(TileId tile, std::uint32_t field, std::uint64_t hash) {
  const std::array<std::uint64_t, 3> words{tile, field, hash};
  return hash_bytes({reinterpret_cast<const char*>(words.data()), sizeof words});
}

std::string digest_text(std::uint64_t sum, std::string_view globals) {
  return fmt::format("{:016x}", hash_bytes(globals, sum));
}

}  // namespace bellows::grid
