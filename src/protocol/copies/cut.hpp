#pragma once

#include <compare>
#include <cstdint>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "base/types.hpp"
#include "wire/message.pb.h"

namespace bellows::protocol {

/// The tiles as of one superstep, as one attempt to save them has copied them. A second attempt at
/// that superstep is another cut, so nothing that was said of the first can be taken for it.
struct Cut {
  Step step = 0;
  std::uint64_t id = 0;  ///< Zero for no cut at all.

  auto operator<=>(const Cut&) const = default;
};

inline Cut cut_of(const wire::Writing& writing) {
  return {writing.step(), writing.cut()};
}
inline Cut cut_of(const wire::Pull& pull) {
  return {pull.step(), pull.cut()};
}
inline Cut cut_of(const wire::Holding& holding) {
  return {holding.step(), holding.cut()};
}

inline Cut cut_of(const wire::Restore& restore) {
  return {restore.cursor().step(), restore.cut()};
}

/// `tiles` are in rising order. A node's tiles lie together, so they are sent as runs.
wire::Holding make_holding(Cut cut, std::span<const TileId> tiles);
/// In rising order. Any that a job of `tile_count` tiles cannot have are left out.
std::vector<TileId> tiles_of(const wire::Holding& holding, TileId tile_count);

/// The saves of which every tile is in one of the inventories. A copy that could not be read
/// counts, since a recovery tries it again before it gives the save up.
std::set<Cut> whole_cuts(std::span<const wire::Inventory* const> stock, TileId tile_count);

/// An id that a coordinator gives out, such as a cut's, is its term and a serial within that.
inline constexpr int kTermShift = 40;
inline std::pair<std::uint64_t, std::uint64_t> term_and_serial(std::uint64_t id) {
  return {id >> kTermShift, id % (std::uint64_t{1} << kTermShift)};
}

}  // namespace bellows::protocol
