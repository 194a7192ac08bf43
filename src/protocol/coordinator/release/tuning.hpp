#pragma once

#include "protocol/core/tuning.hpp"

// The numbers that steer this folder. core/tuning.hpp explains their units.
namespace bellows::protocol::tuning {

// ---- In release deadlines.

/// However little a leaver holds, its drain is not put off with less left: a fault may yet come.
inline constexpr double kLeastTimeToDrain = 0.6;

/// With this left, a leaver that waits only for the save under way has that given up.
inline constexpr Seconds kLastCallForNextSave = 2 * kExitMargin;

}  // namespace bellows::protocol::tuning
