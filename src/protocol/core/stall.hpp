#pragma once

#include "base/types.hpp"

// How much of the promised 2 s a superstep may be made to wait for shadows. The rest is for what
// the estimates of an undisturbed superstep miss.
namespace bellows::protocol {

/// By a node that holds the barrier. Its tally has yet to climb the tree.
inline constexpr Seconds kMostHeld = 1.2;

/// By the pace, which the coordinator times itself.
inline constexpr Seconds kMostPaced = 1.7;

/// A debt beyond this is worth a fresh seed.
inline constexpr Seconds kDeepDebt = 2 * kMostHeld;

}  // namespace bellows::protocol
