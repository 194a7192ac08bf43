#pragma once

#include "protocol/core/tuning.hpp"

// The numbers that steer this folder. core/tuning.hpp explains their units.
namespace bellows::protocol::tuning {

// ---- In stall budgets.

/// A superstep that is longer than planned by this much stops a grow's seeds until it has ended.
/// A third of it slows them.
inline constexpr double kOverdue = 0.25;
/// What a resize may take from a node's kernels in one superstep before no more transfers start.
/// The rest is for those under way. They always get the second, so that every resize ends.
inline constexpr double kFromKernels = 0.45;
inline constexpr double kLeastFromKernels = 0.15;

// ---- Ratios.

/// What is remembered of a long superstep, after each shorter one.
inline constexpr double kFadingOfLongStep = 0.8;

// ---- Counts.

/// That may wait for the thread that decides, on a node whose loop is slower than the job.
inline constexpr std::size_t kMostTotalsToFollow = 64;

/// Of a node's processors: a drain that takes more would be faster without the kernels.
inline constexpr double kBusyShare = 0.5;

// ---- In seconds. These follow from the speed of messages and of people, not from the promises.

/// If supersteps are no longer, one that is overdue slows a grow's seeds for the rest of the grow.
inline constexpr Seconds kLongestStepToStaySlow = 10;
/// The least over which a node measures what its kernels lose at rest.
inline constexpr Seconds kCalmSample = 1;
/// Over which it measures what a drain takes: many turns of the system's scheduler.
inline constexpr Seconds kBusySample = 0.1;

// ---- Messages, the tree and the record.

/// A report has reached the coordinator by then, and its long parts need not be repeated.
inline constexpr Seconds kReportDelivery = 2;

// ---- Costs.

/// Less than this in all of a node's lists, or as a change in them, fits in the slack of any plan.
inline constexpr std::uint64_t kTrivialListBytes = 64 << 10;
inline constexpr Seconds kListsWeighedEvery = 0.2;

// ---- Computing.

/// Shorter kernels make no stall that matters, in whatever order they run, so they may be queued.
inline constexpr Seconds kShortKernel = 0.1;
/// A thread is kept free for a costlier tile if that saves this much, and for no longer than that.
inline constexpr Seconds kWorthAThread = 4 * kShortKernel;
inline constexpr Seconds kWaitForAFace = 0.25;

}  // namespace bellows::protocol::tuning
