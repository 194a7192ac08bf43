#pragma once

#include "protocol/core/tuning.hpp"

// The numbers that steer this folder. core/tuning.hpp explains their units.
namespace bellows::protocol::tuning {

// ---- Costs.

/// In nodes. A census brings every tile's cost to one node, so a larger job takes them less often.
inline constexpr double kLargeJob = 256;
/// How long a new coordinator's first plan waits for its census.
inline constexpr Seconds kCensusPatience = 0.3;
/// Of a link's nominal rate, or of its best half second: what it keeps up.
inline constexpr double kSustained = 0.9;
/// Of the links: so many of the fastest say nothing of what the others could carry.
inline constexpr double kUnusualLinks = 0.025;
/// Until a link has been measured, if no option says: a gigabit.
inline constexpr double kAssumedLinkBytesPerS = 125e6;
/// Supersteps. Costs are averages, and the first few of a layout are not like the rest.
inline constexpr Step kStepsToTellCosts = 12;
/// A tile bounds the superstep if it takes this many times a thread's even share.
inline constexpr double kBottleneck = 1.25;
/// A kernel that only loses its core for a moment does not average this much.
inline constexpr Seconds kLeastBottleneck = 0.01;

// ---- Computing.

/// Times a cut across y or z. Beside one across x, skewed rows are a few cells long.
inline constexpr double kCostOfCuttingRows = 4;

}  // namespace bellows::protocol::tuning
