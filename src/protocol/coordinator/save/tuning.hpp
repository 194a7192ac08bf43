#pragma once

#include "protocol/core/tuning.hpp"

// The numbers that steer this folder. core/tuning.hpp explains their units.
namespace bellows::protocol::tuning {

// ---- In release deadlines.

/// The longest that a save waits for room. With leavers, it is a share of the time that is left.
inline constexpr double kTimeToMakeRoom = 0.5;

// ---- Counts.

/// Copies that one node is given in a row, when they are spread.
inline constexpr int kCopiesInARow = 4;
/// Saves in a row that may be given up for drains.
inline constexpr int kSavesGivenUpForDrains = 3;
/// Failure timeouts for which a save may stand still, at first.
inline constexpr int kTimeoutsOfStandstill = 3;

// ---- Computing.

/// Shares of the frames for which nodes have room twice. With the first, they can hold the live
/// frames and two whole saves. With less than the second, a job would do little but save.
inline constexpr double kPlentyOfRoomForFrames = 1.5;
inline constexpr double kLeastRoomForFrames = 0.05;
/// Of that room. Some is left for a stretch, and for files that have yet to be removed.
inline constexpr double kFrameRoomThatWantsASave = 0.4;
inline constexpr double kFrameRoomThatHoldsTheJob = 0.8;

// ---- A deep drain's early cut.

/// Times fewer nodes: from here on, the leavers' links have room for reserves beside the seeds.
inline constexpr int kShrinkWithIdleLinks = 3;
/// Of the stall budget: what the superstep before the cut may take beyond those after the drain.
inline constexpr double kMostWaitForCut = 0.5;
/// In stall budgets: from when most receivers have their seeds, to when they have the slowest's.
inline constexpr double kTimeForRedeal = 2.5;
/// Of the superstep after the cut. The rest is for the last shadows, the commit, and errors.
inline constexpr double kSeedsEndIn = 0.75;
/// Of the seeds: if more come too late for the cut, it is given up.
inline constexpr double kMostSeedsAfterCut = 0.25;
/// Of the links' rate: a smaller change is not put in the order.
inline constexpr double kRateWorthTelling = 0.2;
/// In supersteps: the rate that a link is known to have counts as if it had been seen for so long.
inline constexpr double kTrustInLinkRate = 0.5;

// ---- Saves beside open orders.

/// After so long with no open order, saves are reported from memory again.
inline constexpr Seconds kBetweenOpenOrders = 2;
/// From one checkpoint for their sake to the next: so many times what the last took, within these.
inline constexpr double kRestsInAWriting = 50;
inline constexpr Seconds kLeastRestFromWriting = 5;
inline constexpr Seconds kMostRestFromWriting = 90;

// ---- Saves.

/// A loss goes back to the layout of the last save. A job that has grown by this factor saves at
/// once.
inline constexpr double kGrowthWorthASave = 1.25;
/// To halve a job takes the links as long as so many saves: one for seeds, and two for its own.
inline constexpr double kSavesInADrain = 3;
/// A drain that follows another within this time is of the same stream.
inline constexpr Seconds kBreakInDrains = 15;
/// Drains may put off a save that is overdue for this long: enough for one to meet its deadline.
inline constexpr Seconds kLongestGivingWay = 120;
/// Of the time to a deadline: a tile's future holder is given the leaver's copy only while all that
/// it has to fetch fits in this. Others take the rest.
inline constexpr double kTimeToMoveCopies = 0.4;
/// Of the time that the last copies should need to leave the leavers: they are given this much.
inline constexpr double kTimeForLastCopies = 2;
/// Of the nodes: while more are leaving, a save waits for them as long as it may.
inline constexpr double kLeaversBesideANewSave = 0.2;
/// Tiles' times on the wire, beside a failure timeout, in which some copy must have moved.
inline constexpr double kCrossingsOfStandstill = 8;
/// In nodes: a save under way is begun again if the job has grown so much, as that is sooner done.
inline constexpr double kGrowthThatOutrunsASave = 2;
/// However cheap saves are, they are no closer than this, nor than so many supersteps.
inline constexpr Seconds kLeastSaveInterval = 0.5;
inline constexpr double kLeastStepsBetweenSaves = 4;
/// Supersteps that are averaged, to hold those that meet a save against.
inline constexpr double kUndisturbedSteps = 8;
/// The least that a save is taken to cost, since noise can hide a cost.
inline constexpr Seconds kCoreSecondsPerByte = 2e-9;
/// Supersteps from the order of a save to a leaver's release.
inline constexpr double kStepsToSave = 3;
/// Failed saves in which a sick node would have been retired. After more, there is no hope of that.
inline constexpr int kSavesToRetire = 6;

}  // namespace bellows::protocol::tuning
