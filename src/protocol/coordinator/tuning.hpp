#pragma once

#include "protocol/core/tuning.hpp"

// The numbers that steer this folder. core/tuning.hpp explains their units.
namespace bellows::protocol::tuning {

// ---- Ratios.

/// Of the time that seeds should need: they are expected this soon. Hoping in vain costs a little
/// debt, where giving up too early costs a whole superstep.
inline constexpr double kHope = 0.75;
/// Of what a node has to fetch: with no more than this left, it can take on another's.
inline constexpr double kAllButFetched = 0.12;

// ---- In stall budgets.

/// A node that has so much more to fetch than those is worth helping.
inline constexpr double kFarBehind = 1;

// ---- Counts.

/// Receivers: one that is behind, a tile's keeper, and one to take that tile.
inline constexpr int kLeastToRedealAmong = 3;
/// A suspension is called off once its checkpoint has failed so many times.
inline constexpr int kTriesAtLastCheckpoint = 3;

// ---- In supersteps.

/// From a boundary that is let pass to a leaver's release: the one to the next boundary, and the
/// first of the new layout.
inline constexpr double kStepsToLeave = 2;

// ---- Messages, the tree and the record.

/// Between the coordinator's reviews while something is under way, and between writes to the
/// history, each of which costs as much as a short superstep's barrier.
inline constexpr Seconds kBusyReview = 0.05;
/// Between two counts of what each node has left to fetch, which go through every tile.
inline constexpr Seconds kBetweenLooksAtBacklogs = 0.25;
/// A process is older than it says by its join's time on the way: a round trip, and at most this.
inline constexpr Seconds kTransit = 0.05;
/// A coordinator hands over only when no node has been asked for in this time, or its successor
/// might have to in turn.
inline constexpr Seconds kDemandsSettle = 0.6;

/// With this left, a leaver that waits only for the save under way has that given up.
inline constexpr Seconds kLastCallForNextSave = 2 * kExitMargin;

// ---- Audits and disputes.

/// A suspension waits so long for its audit, and then leaves that to the resume.
inline constexpr Seconds kSuspensionAwaitsAudit = 10;
/// Of the time that a release may take: with less left, no save or checkpoint waits for an audit.
inline constexpr double kTimeLeftForAudits = 0.75;

// ---- Bounds on what is kept.

/// Of clients, of nodes that wait to join, and of those that have worked: more than a whole
/// cluster.
inline constexpr std::size_t kMaxWaiting = 4096;
/// Of output that the disk has refused. It is well under the most that etcd takes.
inline constexpr std::size_t kOutputInLedgerBytes = 512 << 10;
/// Warnings and the like that go into the ledger while the disk refuses them.
inline constexpr std::ptrdiff_t kMaxNotesInLedger = 100;
/// The same, of snapshots lost in a row.
inline constexpr int kMaxLostSnapshotsInLedger = 200;

// ---- Silence, and elections.

/// A link must fail for this long: enough for one that has just healed to be dialled and used.
inline constexpr Seconds kLinkTrial = 2;

// ---- Checkpoints and snapshots.

/// Later saves wait for a snapshot's file until this long after it was taken.
inline constexpr Seconds kSavesWaitForFile = 45;
/// Of the interval: how long a checkpoint that is written waits for its cut's second copies,
inline constexpr double kLongestWaitForSave = 1.0 / 3;
/// but no longer than this.
inline constexpr Seconds kLongestWaitForCopies = 30;
/// How long the last checkpoint of a job that is told to end waits for its boundary, before the
/// kept save is written. Slurm kills a cancelled job after 30 s, unless the site has said
/// otherwise.
inline constexpr Seconds kLongestWaitToStop = 5;
/// A snapshot gives way to a resize for this long, and no save is called late sooner.
inline constexpr Seconds kGivesWay = 30;

// ---- Computing.

/// A stretch is cut short once it has lasted so many times as long as expected, and for so long
/// besides. Whatever needs a boundary waits for the latter alone.
inline constexpr double kOverlongStretch = 3;
inline constexpr Seconds kPromptBoundary = 0.06;
/// Supersteps in an open stretch: at first, and at most. Each that proves too short is followed by
/// one so many times as long.
inline constexpr std::size_t kFirstOpenSteps = 16;
inline constexpr std::size_t kStepsInOpenStretch = 4096;
inline constexpr std::size_t kOpenStretchGrowth = 8;
/// Closed orders between two tries of an open one that does not pay.
inline constexpr std::size_t kLongestRestFromOpening = 1024;
/// For fingerprints to be taken of the phases that follow a save.
inline constexpr Step kClosedStepsAfterSave = 8;
/// Supersteps this long lose more by waiting for each other's slowest than by a boundary in four.
inline constexpr Seconds kLongBesideABarrier = 0.001;
/// Members have no halos between them, so a stretch's end is where their nodes wait for the
/// slowest, and a longer one evens out more. One message must hold the output of all: see
/// journal/members.md.
inline constexpr std::size_t kStepsInMembersStretch = 128;
constexpr std::size_t steps_in_long_stretch(std::int64_t members) {
  return members > 1 ? kStepsInMembersStretch : kStepsInLongStretch;
}
/// Of a stretch's cursors, which every order and every heartbeat carries.
inline constexpr std::size_t kStretchBytes = 32 << 10;
inline constexpr std::size_t kMembersStretchBytes = 64 << 10;

}  // namespace bellows::protocol::tuning
