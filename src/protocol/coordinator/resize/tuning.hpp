#pragma once

#include "protocol/core/tuning.hpp"

// The numbers that steer this folder. core/tuning.hpp explains their units.
namespace bellows::protocol::tuning {

// ---- In stall budgets.

/// The most that a boundary waits. The rest is for the tree, and for errors in the estimates.
inline constexpr double kMostWait = 0.85;
/// The most that a node lets shadows hold up its own tiles. That too can only be predicted.
inline constexpr double kMostHoldUp = 0.6;
/// The most while a grow is still seeding. It has no deadline, and its newcomer may never arrive.
inline constexpr double kMostWaitForSeeds = 0.25;
/// The least and the most debt that is left for the superstep after a switch. That stall can only
/// be predicted, where a wait is timed, so it gets less of the budget.
inline constexpr double kLeastLeftOver = 0.05;
inline constexpr double kMostLeftOver = 0.5;
/// A debt is to be paid within this long. Less makes stalls longer, and more keeps nodes idle.
inline constexpr double kTimeToPay = 4;
/// How old seeds may grow on their way: without time to spare, each second of that is one of debt.
inline constexpr double kSeedAge = 0.5;
/// The same where the receivers have time to spare.
inline constexpr double kSeedAgeWithTimeToSpare = 1;
/// What balancing may add to a superstep, while nodes compute both what they give and what they
/// get.
inline constexpr double kMostOverlap = 0.35;
/// By which a receiver that takes on another's seeds may be slower than three quarters of them.
inline constexpr double kMostAddedByRedeal = 0.5;

// ---- Ratios.

/// Of a shallow drain's notice: until then, it is planned again for a newcomer.
inline constexpr double kTimeToTakeOnNewcomers = 0.15;
/// Supersteps for which what a drain makes uneven is taken to last, if it is not put right.
inline constexpr double kStepsForeseen = 6;
/// Of an even share: a leaver with less left to drain is not worth a newcomer.
inline constexpr double kWorthANewcomer = 0.25;
/// Of a node's share of the bytes, by its speed: the most that it is given if it is preemptible.
inline constexpr double kMostBytesOnPreemptible = 1.05;
/// Of a wave's moves: if a drain would take more, it takes the wave's newcomers too.
inline constexpr double kMostTakenFromWave = 0.25;

/// Machines differ twofold. Beyond this a newcomer is sick, however small its share.
inline constexpr double kCrawlingSlowdown = 2.5;
/// Of a superstep: a smaller change is not worth moving tiles for, nor refusing a newcomer for.
inline constexpr double kWorthwhile = 2 * kNoise;
/// Of a superstep: newcomers whose tiles take less have time to spare.
inline constexpr double kSpareBelow = 0.7;
/// Of an even share: the least that a newcomer is given, however many are expected after it,
/// unless the job is growing back to a size that it has had.
inline constexpr double kLeastEarlyShare = 0.85;
/// Of its owners: a job that is growing back expects at least so many nodes. Its first newcomers
/// then have time to spare, and so can be checked in the superstep in which they are seeded.
inline constexpr double kLeastRegrowth = 2;
/// A wave is planned again once there are so many times the nodes that it was planned for, unless
/// it has this much of its seeds. See journal/regrowing.md.
inline constexpr double kGrowthThatOutdatesAWave = 1.25;
inline constexpr double kNearlySeeded = 0.7;
/// Of a long superstep: a wave that begins later cannot be seeded and checked in it. An earlier one
/// keeps to the tiles that have yet to run, if it needs no more than the second part of those.
inline constexpr double kLastToBeChecked = 0.65;
inline constexpr double kMostOfWhatIsLeft = 0.7;
/// Of the best rate that newcomers have had across an uplink: above the first it can serve more of
/// them, and below the second it has too many.
inline constexpr double kUplinkKeepsUp = 0.8;
inline constexpr double kUplinkIsFull = 0.6;
/// Of an even share: with less than this a slow newcomer is not worth its place.
inline constexpr double kLeastShare = 0.15;

// ---- Counts.

/// A newcomer that has been set aside more often than this is slow for good.
inline constexpr int kTimesSetAside = 3;
/// Drains in a row whose shadows differ, before the job suspends for its leavers.
inline constexpr int kMismatchesInDrain = 3;
/// Waves at once, unless the job says otherwise. Each is in the record, and in every review.
inline constexpr int kWaves = 16;

// ---- In supersteps.

/// From a newcomer's plan to its switch: the rest of one, and one in which it is checked.
inline constexpr double kStepsUntilAtWork = 2;
/// Until it could have passed tiles on to those who come after it.
inline constexpr double kStepsOfArrivals = 2 * kStepsUntilAtWork;
/// A node must be too slow for this many, and a stall budget, before anything is done about it.
inline constexpr double kStepsToConvict = 2;
/// A future owner whose debt has not fallen for this many, and as many stall budgets, never will.
inline constexpr double kStepsWithoutGain = 8;

// ---- In seconds. These follow from the speed of messages and of people, not from the promises.

/// Nodes come and go in bursts. A plan waits until they have stopped for this long, or at most
/// that.
inline constexpr Seconds kQuiet = 0.15;
inline constexpr Seconds kLongestBurst = 1.5;
/// Once a newcomer has waited so long, it starts without those of its wave that are still seeding.
/// Each such commit makes a layout, so they are the second time apart.
inline constexpr Seconds kWaitForWave = 30;
/// From the start of a plan until the owners have heard of it.
inline constexpr Seconds kPlanToOwners = 1;
inline constexpr Seconds kBetweenSplits = 2;
/// A superstep that takes longer has time for a newcomer's seeds and their check. It is then worth
/// replays and a layout of their own to start some newcomers a boundary sooner.
inline constexpr Seconds kLongStep = 10;
/// From a receiver's last report to when it has the record that takes seeds from it.
inline constexpr Seconds kTimeToHearOfRedeal = 1;
/// Nodes keep arriving if more than one burst of them has come within this time.
inline constexpr Seconds kArrivingOfLate = 20;
/// The next wave gathers its newcomers this much longer for each that is under way.
inline constexpr Seconds kGatheringForEach = 0.2;
/// For a wave to begin, and for its newcomers to say what rate they get across an uplink.
inline constexpr Seconds kUplinkLook = 1.2;
/// Before a plan that found the uplinks full is tried again, and one that failed. The second grows.
inline constexpr Seconds kUplinkRetry = 0.5;
inline constexpr Seconds kPause = 5;
/// How long a newcomer is set aside. The first time is short, since the verdict may be noise, and
/// each is so many times the one before, up to the last.
inline constexpr Seconds kAsideAtFirst = 5;
inline constexpr double kAsideGrowth = 4;
inline constexpr Seconds kAsideAtMost = 60;
/// The longest between two plans, if many have been in vain.
inline constexpr Seconds kLongestPause = 600;

// ---- Sick nodes.

/// A spare may keep copies if its link is no more than so many times as slow as the job's.
inline constexpr double kSlowestKeeper = 10;

}  // namespace bellows::protocol::tuning
