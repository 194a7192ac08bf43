#pragma once

#include "base/types.hpp"
#include "wire/promises.hpp"

// The numbers that steer a resize. A job states two promises, its stall budget and its release
// deadline, and nearly all the rest are shares of those, or counts of supersteps.
namespace bellows::protocol {

using wire::release_within;
using wire::stall_budget;

namespace tuning {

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
/// The tree and the program's decision are taken to add no more than this to a superstep.
inline constexpr double kOverhead = 0.25;
/// Loads that differ by less than this, beside kNoise, count as equal.
inline constexpr double kUnnoticed = 0.1;
/// What each superstep may give to making room for a save: as a rule, and when leavers wait for it.
inline constexpr double kMakingRoom = 0.15;
inline constexpr double kMakingRoomInDrain = 0.35;

// ---- In release deadlines.

/// Kept in hand for a last attempt, or for a loss.
inline constexpr double kTimeInHand = 1.0 / 3;
/// A drain's rate says little until it has run this long. Nor is it worth telling deadlines apart
/// that differ by less, and with less left a deadline comes before all else.
inline constexpr double kTimeToTell = 1.0 / 8;
/// However little a leaver holds, its drain is not put off with less left: a fault may yet come.
inline constexpr double kLeastTimeToDrain = 0.6;
/// The longest that a save waits for room. With leavers, it is a share of the time that is left.
inline constexpr double kTimeToMakeRoom = 0.5;

// ---- Ratios.

/// Of a measured superstep: how far it may be from the next one like it.
inline constexpr double kNoise = 0.025;
/// A newcomer whose kernels take this many times their owners' is not believed about its load.
inline constexpr double kSuspectSlowdown = 1.4;
/// Machines differ twofold. Beyond this a newcomer is sick, however small its share.
inline constexpr double kCrawlingSlowdown = 2.5;
/// Of its owner's cost: what a shadow is taken to cost until one from that owner has been timed.
/// Too high a guess would excuse a stall.
inline constexpr double kUntimedCost = 0.5;
/// Of the time that seeds should need: they are expected this soon. Hoping in vain costs a little
/// debt, where giving up too early costs a whole superstep.
inline constexpr double kHope = 0.75;

/// Of a superstep: a smaller change is not worth moving tiles for, nor refusing a newcomer for.
inline constexpr double kWorthwhile = 2 * kNoise;
/// Of a superstep: newcomers whose tiles take less have time to spare.
inline constexpr double kSpareBelow = 0.7;
/// Of an even share: the least that a newcomer is given, however many are expected after it.
inline constexpr double kLeastEarlyShare = 0.85;
/// Of the best rate that newcomers have had across an uplink: above the first it can serve more of
/// them, and below the second it has too many.
inline constexpr double kUplinkKeepsUp = 0.8;
inline constexpr double kUplinkIsFull = 0.6;
/// Of an even share: with less than this a slow newcomer is not worth its place.
inline constexpr double kLeastShare = 0.15;

// ---- Counts.

/// A newcomer that has been set aside more often is a slow machine, and not a sick one. Nor
/// is a seed taken afresh more often, or a drain whose shadows differ tried again.
inline constexpr int kTrials = 3;

/// Waves at once, unless the job says otherwise. Each is in the record, and in every review.
inline constexpr int kWaves = 16;

/// The bytes of fresh memory that a thread can take without notice: 0.1 s on the slowest machines.
inline constexpr std::uint64_t kRoomAtOnceBytes = 32 << 20;

// ---- In supersteps.

/// Costs are averaged over this many, since phases differ.
inline constexpr int kAveragedSteps = 16;

/// From a boundary that is let pass to a leaver's release: the one to the next boundary, and the
/// first of the new layout.
inline constexpr double kStepsToLeave = 2;
/// A node must be too slow for this many, and a stall budget, before anything is done about it.
inline constexpr double kStepsToConvict = 2;
/// Forwarded faces that lag are waited for over this many, so no more than that pile up.
inline constexpr double kStepsOfLag = 3;
/// A future owner whose debt has not fallen for this many, and as many stall budgets, never will.
inline constexpr double kStepsWithoutGain = 8;

// ---- In seconds. These follow from the speed of messages and of people, not from the promises.

/// Between a future owner's reports of mere progress.
inline constexpr Seconds kProgressInterval = 0.25;
/// The least between any two of its reports, and more for each member and for each of its tiles:
/// the coordinator reads them all, and each is made from all the tiles.
inline constexpr Seconds kReportGap = 0.004;
inline constexpr Seconds kReportGapForEach = 2e-5;
/// A report is about the present if its superstep is the current one, or began this much earlier.
inline constexpr Seconds kReportLife = 1;
/// Nodes come and go in bursts. A plan waits until they have stopped for this long, or at most
/// that.
inline constexpr Seconds kQuiet = 0.15;
inline constexpr Seconds kLongestBurst = 1.5;
/// The next wave gathers its newcomers this much longer for each that is under way.
inline constexpr Seconds kGatheringForEach = 0.2;
/// For a wave to begin, and for its newcomers to say what rate they get across an uplink.
inline constexpr Seconds kUplinkLook = 1.2;
/// Before a plan that found the uplinks full is tried again, and one that failed. The second grows.
inline constexpr Seconds kUplinkRetry = 0.5;
inline constexpr Seconds kPause = 5;
/// For the ledger, the tree and a leaver's process to do their parts before its deadline.
inline constexpr Seconds kExitMargin = 1;
/// How long a newcomer is set aside. The first time is short, since the verdict may be noise, and
/// each is so many times the one before, up to the last.
inline constexpr Seconds kAsideAtFirst = 5;
inline constexpr double kAsideGrowth = 4;
inline constexpr Seconds kAsideAtMost = 60;
/// The longest between two plans, if many have been in vain.
inline constexpr Seconds kLongestPause = 600;

}  // namespace tuning
}  // namespace bellows::protocol
