#pragma once

#include <cstdint>

#include "wire/message.pb.h"

namespace bellows::protocol {

/// Which transfers a node may start, for its kernels' sake. A repair always may. Those that are
/// under way go on, or seeds would age.
enum class Restraint : std::uint8_t {
  kNone,
  kFewAtOnce,  ///< So that little is left to do when it comes to the next.
  kNoGrow,     ///< And few of the others.
  kOnlyRepairs,
};

inline bool holds_back(Restraint restraint, wire::Purpose purpose) {
  return restraint == Restraint::kNoGrow
             ? purpose == wire::GROW
             : restraint == Restraint::kOnlyRepairs && purpose != wire::REPAIR;
}

}  // namespace bellows::protocol
