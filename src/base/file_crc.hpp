#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace bellows {

/// Computes a file's CRC-32, as zlib and gzip define it, from pieces in any order.
///
/// A CRC is linear, so several nodes can each take some pieces, and the XOR of their `partial()`
/// results is that of all the pieces. No byte may be added twice. Bytes never added count as zeros.
class FileCrc {
 public:
  void add(std::uint64_t offset, std::string_view bytes);
  std::uint32_t partial() const;

  /// The CRC-32 of a file of `size` bytes, given the partial result of all its pieces.
  static std::uint32_t finish(std::uint32_t partial, std::uint64_t size);

  /// The same if this has all pieces, in hexadecimal, as events give it.
  std::string text(std::uint64_t size) const;

 private:
  std::uint32_t remainder_ = 0;  ///< Of all pieces so far, as if the file ended at `end_`.
  std::uint64_t end_ = 0;
};

}  // namespace bellows
