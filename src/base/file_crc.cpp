#include "base/file_crc.hpp"

#include <fmt/core.h>
#include <zlib.h>

namespace bellows {
namespace {

/// So many zero bytes bring any remainder back to what it was, as the polynomial is primitive.
constexpr std::uint64_t kPeriodBytes = 0xFFFF'FFFF;

/// What a remainder becomes when the end of the file moves, in either direction.
std::uint32_t move_end(std::uint32_t remainder, std::uint64_t from, std::uint64_t to) {
  const auto zeros = (to % kPeriodBytes + kPeriodBytes - from % kPeriodBytes) % kPeriodBytes;
  return crc32_combine(remainder, 0, static_cast<z_off_t>(zeros));
}

}  // namespace

// zlib inverts the remainder before and after the bytes, which only finish() wants.
void FileCrc::add(std::uint64_t offset, std::string_view bytes) {
  if (bytes.empty()) return;
  const std::uint32_t before = move_end(remainder_, end_, offset);
  remainder_ = ~crc32_z(~before, reinterpret_cast<const Bytef*>(bytes.data()), bytes.size());
  end_ = offset + bytes.size();
}

std::uint32_t FileCrc::partial() const {
  return move_end(remainder_, end_, 0);
}

std::string FileCrc::text(std::uint64_t size) const {
  return fmt::format("{:08x}", finish(partial(), size));
}

std::uint32_t FileCrc::finish(std::uint32_t partial, std::uint64_t size) {
  return ~move_end(~partial, 0, size);
}

}  // namespace bellows
