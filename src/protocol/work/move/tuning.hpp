#pragma once

#include "protocol/core/tuning.hpp"

// The numbers that steer this folder. core/tuning.hpp explains their units.
namespace bellows::protocol::tuning {

// ---- Counts.

/// Times that a seed is taken or pulled afresh because it has grown old.
inline constexpr int kFreshSeeds = 3;

// ---- In seconds. These follow from the speed of messages and of people, not from the promises.

/// Between a future owner's reports of mere progress.
inline constexpr Seconds kProgressInterval = 0.25;
/// In a large job it is this for each member, up to a heartbeat, since one link carries them all.
inline constexpr Seconds kProgressIntervalForEach = 1e-3;

// ---- Sick nodes.

/// Of the stall budget. A shadow that waits for its owner's kernel adds it to the superstep.
inline constexpr double kLongestKernelInTurn = 0.125;

// ---- Computing.

/// The memory that logging a face for a shadow takes, beyond its cells.
inline constexpr std::uint64_t kFaceOverheadBytes = 128;

}  // namespace bellows::protocol::tuning
