#pragma once

#include <cstdint>

namespace bellows::protocol {

/// Which transfers a node may start, for its kernels' sake. A repair always may. Those that are
/// under way go on, or seeds would age.
enum class Restraint : std::uint8_t {
  kNone,
  kFewAtOnce,  ///< So that little is left to do when it comes to the next.
  kOnlyRepairs,
};

}  // namespace bellows::protocol
