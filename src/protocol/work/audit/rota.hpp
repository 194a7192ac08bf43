#pragma once

#include <cstdint>
#include <map>
#include <span>

#include "base/types.hpp"

namespace bellows::protocol {

/// Which tile is the next audit sample. Each phase goes round the tiles by itself: phases take
/// turns too, so with one count for both, some tiles would never be seen in some phases.
class Rota {
 public:
  /// The step that the era began at moves the start, or a job that is often resumed would always
  /// show the same few tiles.
  TileId next(std::span<const TileId> owned, std::uint32_t phase, Step began_at) {
    return owned[(owned.size() / 2 + began_at + turns_[phase]++) % owned.size()];
  }

 private:
  std::map<std::uint32_t, std::uint64_t> turns_;  ///< By phase.
};

}  // namespace bellows::protocol
