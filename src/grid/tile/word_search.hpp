#pragma once

#include <cstddef>
#include <cstdint>

namespace bellows::grid {

/// Rows of equal length, at equal distances.
struct Rows {
  std::byte* first = nullptr;
  std::size_t bytes = 0;  ///< Of each.
  std::size_t count = 1;
  std::size_t pitch = 0;
};

/// Whether some row has that word at a multiple of its size, which must divide the rows' length. It
/// goes as fast as the cache can deliver, and reads nothing between the rows.
bool has_word(const Rows& rows, std::uint32_t word);

}  // namespace bellows::grid
