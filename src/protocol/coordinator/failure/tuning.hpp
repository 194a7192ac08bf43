#pragma once

#include "protocol/core/tuning.hpp"

// The numbers that steer this folder. core/tuning.hpp explains their units.
namespace bellows::protocol::tuning {

// ---- In release deadlines.

/// For a save to go from holders that are cut off to the disk and back, and for the drain after it.
inline constexpr double kTimeForRescue = 0.5;

// ---- Counts.

/// Rollbacks for damaged frames that the job does not get past. After more, it stops.
inline constexpr int kDamagedFramesInARow = 4;
/// Restores that only one node fails to read, before that node is blamed.
inline constexpr int kReadsThatFailAlone = 3;
/// A node that has been evicted so many times for a bad link may not join again.
inline constexpr int kRejoinsAtBadLink = 3;
/// Losses in a row at one superstep, after which the user is warned and the save is written.
inline constexpr int kSetbacksToWarn = 3;
/// So many nodes may always be blamed for crashes, however small the job.
inline constexpr int kBearableCrashes = 3;
/// Members that are probed at one time for their late inventories. Each takes a connection and a
/// case, and thousands would keep the coordinator from reading their answers.
inline constexpr int kMostProbed = 128;

// ---- Messages, the tree and the record.

/// A job that may start on fewer nodes than it asked for does so when none has come for this long.
inline constexpr Seconds kArrivalsSettle = 3;
/// A recovery that finds every node leaving gives others this long to join, before it suspends.
inline constexpr Seconds kWaitForReplacements = 1;

// ---- Audits and disputes.

/// From when a halt's save is on disk until it leaves the deposits to the resume. If its
/// coordinator is lost meanwhile, the next writes that save again.
inline constexpr Seconds kHaltAwaitsAudit = 3;

// ---- Silence, and elections.

/// Job time counts from 1970, so two readings of one moment can differ by this much.
inline constexpr Seconds kClockRounding = 1e-6;
/// Failure timeouts for which a newcomer at a bad link keeps its place. Nothing waits for it.
inline constexpr int kNewcomersGrace = 6;
/// How many times a leaver's offer of its copies is taken, unless the job is waiting anyway. One
/// whose link comes and goes must not keep a recovery from ever ending.
inline constexpr int kMostReturns = 3;
/// How long one of only two nodes is kept, sick, for the save to be written. The other may be due
/// back meanwhile, so this is well within a release's deadline.
inline constexpr Seconds kWaitForOnlyPartner = 60;

// ---- Sick nodes.

/// How long after a loss the job keeps out of that superstep, for the sake of the second copies.
inline constexpr Seconds kLongestWaitForRepair = 60;
/// Once calls have failed on two nodes, the others have this long to say that theirs have too.
inline constexpr Seconds kFailuresSettle = 2;
/// If no long call returns for this long, their nodes are set aside, however many they are.
inline constexpr Seconds kLongestStandstill = 600;
/// Losses in a row at one superstep. So many are no bad luck: a kernel gets its process killed.
inline constexpr std::uint32_t kSetbacksToStop = 8;

// ---- Checkpoints and snapshots.

/// A job that goes back to a checkpoint has no save for a while, so it must gain this much over
/// one.
inline constexpr Seconds kLeastGainFromDisk = 10;

}  // namespace bellows::protocol::tuning
