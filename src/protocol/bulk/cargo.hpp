#pragma once

#include <cstdint>
#include <vector>

#include "base/types.hpp"

namespace bellows::protocol {

/// One tile on its way over the bulk lane.
struct Cargo {
  struct Piece {
    Step version = 0;
    std::uint64_t hash = 0;
    SharedBytes bytes;  ///< Null if the receiver has this version already.
  };
  Step step = 0;
  std::vector<Piece> pieces;
};

}  // namespace bellows::protocol
