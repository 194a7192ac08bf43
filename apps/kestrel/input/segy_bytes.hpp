#pragma once

#include <cstdint>
#include <initializer_list>
#include <string>

namespace kestrel {

/// A header or some samples of a SEG-Y file. Positions count from 1, as the standard's do.
struct SegyBytes {
  std::uint64_t natural(std::size_t position, int width) const;
  std::int64_t integer(std::size_t position, int width) const;
  double real(std::size_t position) const;

  /// `format` is the binary header's code.
  double sample(std::size_t position, int format) const;

  std::string bytes;
  bool is_little_endian = false;
};

/// SEG-Y leaves a field unset by making it zero.
template <class T>
T first_set(std::initializer_list<T> values) {
  for (const T& value : values) {
    if (value != T{}) return value;
  }
  return {};
}

/// Zero for a format that cannot be read.
int sample_bytes(int format);

/// The letters of a text header in ASCII or EBCDIC, as capitals, and nothing else of it.
std::string letters_of(const std::string& text);

}  // namespace kestrel
