#pragma once

#include "protocol/core/tuning.hpp"

// The numbers that steer this folder. core/tuning.hpp explains their units.
namespace bellows::protocol::tuning {

// ---- Asking again.

/// Between two warnings of one trouble, which a person is to read.
inline constexpr Seconds kBetweenWarnings = 300;
/// Between two rounds of publishing the program's files, each of which syncs a few.
inline constexpr Seconds kBetweenPublishings = 0.25;
/// A round of that which takes longer is warned of, and no suspension waits for it.
inline constexpr Seconds kSlowPublishing = 120;
/// For files that cannot be published, before a job that has finished is suspended instead.
inline constexpr Seconds kPatienceWithFiles = 10;

// ---- Bounds on what is kept.

/// Events that wait for a failing disk: some tens of megabytes.
inline constexpr std::size_t kMaxPendingEvents = 100'000;
/// Events after which the history is synced, though nobody waits for it.
inline constexpr std::size_t kSyncEveryEvents = 1000;
/// Of the program's output. With a superstep's more, it still fits in a succession.
inline constexpr std::size_t kMaxUnsyncedOutputBytes = std::size_t{8} << 20;
/// Of abridged `step` and `saved` events that it has refused: some ten thousand saves.
inline constexpr std::size_t kProgressInLedgerBytes = 64 << 10;
/// Supersteps in one abridgement. It bounds what one event in the ledger makes a successor write.
inline constexpr Step kMostStepsAbridged = 100'000;
/// Tries at reading the history's output, for a replay to be compared with.
inline constexpr int kReadingsOfOldOutput = 3;

}  // namespace bellows::protocol::tuning
