#pragma once

#include "protocol/core/tuning.hpp"

// The numbers that steer this folder. core/tuning.hpp explains their units.
namespace bellows::protocol::tuning {

// ---- Ratios.

/// Of a kernel's time: the most that is put down to transfers, whose toll is known only roughly.
inline constexpr double kMostTaken = 0.9;

// ---- Computing.

/// For each thread, in a resize, so that none waits for the protocol's.
inline constexpr std::size_t kMostQueuedKernels = 8;
/// Faces for one node are sent once they come to this, so that no message is huge.
inline constexpr std::size_t kFaceBatchBytes = 1 << 20;
/// A thread sends them as soon as they come to this, while they are in its cache. In a resize,
/// fewer go as a message, where they wake no thread of their own.
inline constexpr std::size_t kFewestBytesToSend = 32 << 10;
/// A larger partial ends an open stretch. It then goes up the tree once, and not to every owner.
inline constexpr std::size_t kLargestVoteBytes = 64 << 10;
/// Two supersteps in a row that take so many times a tile's average cost are no hiccup.
inline constexpr double kCostLeap = 4;
/// What a thread's part of a diamond should come to, until times say otherwise.
inline constexpr double kCacheBytes = 2.5 * (1 << 20);
/// The work of Schedule::plan(): hundredths of a second on the protocol's thread, and a few seconds
/// on the planner's.
inline constexpr std::uint64_t kMostSkewPlanningAtOnce = 1 << 23;
inline constexpr std::uint64_t kMostSkewPlanning = 1 << 29;
/// Of the stall budget. Supersteps end a band at a time.
inline constexpr double kLongestBand = 0.5;
/// A sweep enters no further superstep once those so far look like taking this long. That is far
/// beyond any plan, since it goes by single boxes, and to stop for nothing idles the node.
inline constexpr Seconds kLongestSweep = 10;
/// Stretches between two trials of what was slower, at most, and supersteps in a plain trial.
inline constexpr std::uint64_t kLongestGapInTrials = 64;
inline constexpr std::size_t kStepsInTrial = 3;
/// Skewing is given up only after so many stretches, since a save may spoil the time of any one.
inline constexpr std::uint64_t kSweepsToJudge = 4;
/// A thread takes tiles until they come to this long, so that the lock is seldom taken.
inline constexpr Seconds kTurn = 40e-6;
/// Faces wait this long for the rest of the border, as each message costs both ends 0.1 ms.
inline constexpr Seconds kFaceGathering = 0.02;
/// Times the mean cost. Begun late, such a tile would keep one thread busy and the others idle.
inline constexpr double kCostlyTile = 3;
/// Supersteps over which tiles' memory is moved to their threads' sockets, so that none is held up,
/// and after which it is looked at again, since saves give tiles new buffers.
inline constexpr Step kStepsToPlaceAll = 32;
inline constexpr Step kStepsBetweenPlacings = 512;

}  // namespace bellows::protocol::tuning
