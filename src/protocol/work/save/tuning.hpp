#pragma once

#include "protocol/core/tuning.hpp"

// The numbers that steer this folder. core/tuning.hpp explains their units.
namespace bellows::protocol::tuning {

// ---- In stall budgets.

/// What each superstep may give to making room for a save: as a rule, and when leavers wait for it.
inline constexpr double kMakingRoom = 0.15;
inline constexpr double kMakingRoomInDrain = 0.35;

// ---- Counts.

/// The bytes of fresh memory that a thread can take without notice: 0.1 s on the slowest machines.
inline constexpr std::uint64_t kRoomAtOnceBytes = 16 << 20;

// ---- Messages, the tree and the record.

/// Between one node's inventories, for each member, so that the catalog hears 5,000 a second at
/// most.
inline constexpr Seconds kInventoryGapForEach = 2e-4;

// ---- Sick nodes.

/// Between a spare's tries, in the times that the last took. Its link is then mostly idle.
inline constexpr double kRestAfterSamples = 3;

// ---- Checkpoints and snapshots.

/// A drained leaver writes for this long before it asks for another writer, as it may be nearly
/// done.
inline constexpr Seconds kLeaversTry = 5;
/// The queue that a part's pieces may make: half of what a switch with short queues holds.
inline constexpr Seconds kPieceDelay = 0.01;
/// Less than seeds tolerate, so that on a shared uplink it is the checkpoint that gives way.
inline constexpr Seconds kPieceDelayInResize = 0.0025;
/// A piece that takes longer says nothing of how large the next must be.
inline constexpr Seconds kSlowestServer = 0.25;
/// The quickest of so many shows the queue, and the rest is the disk's noise.
inline constexpr int kPiecesInRound = 4;
/// A page, and what a fast link carries in a moment.
inline constexpr double kLeastPieceBytes = 4 << 10;
inline constexpr double kMostPieceBytes = 256 << 20;
/// Between two rounds of reading the kept save, and the share of a thread that one may take.
inline constexpr Seconds kScrubRest = 20;
inline constexpr double kScrubShare = 0.01;

// ---- Saves.

/// A field that has not changed for so many supersteps is in none of the phases that now take
/// turns.
inline constexpr Step kQuietSteps = 8;
/// For each thread, what saved copies may borrow from live tiles. One superstep may have to copy it
/// all to fresh pages, at up to 6 s a GB on a virtual machine: see journal/room.md.
inline constexpr std::uint64_t kBorrowedBytes = 256 << 20;
/// Between two looks for shadows that have passed a save's step unpinned.
inline constexpr Seconds kPinReview = 0.2;
/// Times that a leaver is asked for a tile before its new owner is: it may be late to hear of the
/// save.
inline constexpr std::size_t kTriesToFree = 5;

// ---- A deep drain's early cut.

/// For each node that stays: so many leavers are the last to be freed, and in no common order.
inline constexpr double kLastLeavers = 1.5;

// ---- A node that is told to end.

/// With no coordinator for this long, it writes its saved copies unasked. An election is quicker.
inline constexpr Seconds kWaitToBeAsked = 3;

}  // namespace bellows::protocol::tuning
