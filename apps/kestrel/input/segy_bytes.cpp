#include "input/segy_bytes.hpp"

#include <array>
#include <bit>
#include <cctype>
#include <cmath>
#include <string_view>

namespace kestrel {

std::uint64_t SegyBytes::natural(std::size_t position, int width) const {
  std::uint64_t value = 0;
  for (int n = 0; n < width; ++n) {
    const char byte = bytes.at(position - 1 + (is_little_endian ? width - 1 - n : n));
    value = value << 8 | static_cast<unsigned char>(byte);
  }
  return value;
}

std::int64_t SegyBytes::integer(std::size_t position, int width) const {
  const int spare_bits = 64 - 8 * width;
  return static_cast<std::int64_t>(natural(position, width) << spare_bits) >> spare_bits;
}

double SegyBytes::real(std::size_t position) const {
  return std::bit_cast<double>(natural(position, 8));
}

double SegyBytes::sample(std::size_t position, int format) const {
  constexpr int kIbmFloat = 1, kFloat = 5, kDouble = 6, kFirstUnsigned = 10;
  const int width = sample_bytes(format);
  const std::uint64_t bits = natural(position, width);
  if (format == kIbmFloat) {
    // A sign, a power of 16 plus 64, and a fraction of 24 bits.
    const double size =
        std::ldexp(bits & 0xffffff, 4 * (static_cast<int>(bits >> 24 & 127) - 64) - 24);
    return bits >> 31 == 0 ? size : -size;
  }
  if (format == kFloat) return std::bit_cast<float>(static_cast<std::uint32_t>(bits));
  if (format == kDouble) return std::bit_cast<double>(bits);
  return format >= kFirstUnsigned ? static_cast<double>(bits)
                                  : static_cast<double>(integer(position, width));
}

int sample_bytes(int format) {
  constexpr std::array kBytes{0, 4, 4, 2, 0, 4, 8, 3, 1, 8, 4, 2, 8, 0, 0, 3, 1};
  return format >= 0 && format < std::ssize(kBytes) ? kBytes[format] : 0;
}

std::string letters_of(const std::string& text) {
  // EBCDIC has its small letters from 0x80 in this pattern, and its capitals from 0xc0.
  constexpr std::string_view kEbcdic = " ABCDEFGHI       JKLMNOPQR        STUVWXYZ";
  std::string letters;
  for (const unsigned char byte : text) {
    const int letter = byte < 0x80 ? byte : byte % 64U < kEbcdic.size() ? kEbcdic[byte % 64] : ' ';
    if (std::isalpha(letter)) letters += static_cast<char>(std::toupper(letter));
  }
  return letters;
}

}  // namespace kestrel
