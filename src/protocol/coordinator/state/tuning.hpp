#pragma once

#include "protocol/core/tuning.hpp"

// The numbers that steer this folder. core/tuning.hpp explains their units.
namespace bellows::protocol::tuning {

// ---- In stall budgets.

/// The tree and the program's decision are taken to add no more than this to a superstep.
inline constexpr double kOverhead = 0.25;

}  // namespace bellows::protocol::tuning
