#pragma once

#include "protocol/core/tuning.hpp"

// The numbers that steer this folder. core/tuning.hpp explains their units.
namespace bellows::protocol::tuning {

// ---- In stall budgets.

/// The tree and the program's decision are taken to add no more than this to a superstep.
inline constexpr double kOverhead = 0.25;

// ---- Speeds.

/// The first supersteps on a new set of nodes touch fresh memory, and are not counted.
inline constexpr double kStepsToWarmUp = 2;
inline constexpr Seconds kTimeToWarmUp = 1;
/// After both of these, a size's speed is compared with others. A job that may get extras waits as
/// long before it asks for them.
inline constexpr double kStepsToSettle = 8;
inline constexpr Seconds kTimeToSettle = 3;
/// Nodes may be given back on the verdict that they gain nothing, so that takes longer.
inline constexpr Seconds kTimeToJudge = 15;
/// A speed is that of the last few minutes, in blocks.
inline constexpr Seconds kSpeedMemory = 240;
inline constexpr Seconds kShortestBlock = 0.25;
inline constexpr std::size_t kMostBlocks = 32;
inline constexpr std::size_t kMostSizes = 16;

// ---- Requests.

/// Nodes that are asked for within this time of each other count as one request.
inline constexpr Seconds kOneRequest = 1.5;
/// Requests that are further apart are no stream.
inline constexpr Seconds kBreakInRequests = 60;

/// What is left, after each superstep, of the memory of a long one.
inline constexpr double kFadingOfOverrun = 0.98;

}  // namespace bellows::protocol::tuning
