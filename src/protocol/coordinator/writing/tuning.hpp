#pragma once

#include "protocol/core/tuning.hpp"

// The numbers that steer this folder. core/tuning.hpp explains their units.
namespace bellows::protocol::tuning {

// ---- Counts.

/// Times that a snapshot is found damaged or is written again, before that is believed.
inline constexpr int kTriesAtSnapshot = 3;

// ---- Checkpoints and snapshots.

/// How long a job waits for snapshots that cannot be written, before it gives its nodes back.
inline constexpr Seconds kLeastSnapshotPatience = 120;
inline constexpr Seconds kMostSnapshotPatience = 3600;
/// Times what the last took: the pause between writings of the kept save while an export waits.
inline constexpr double kRestsForAnExport = 20;
/// Under way at once. Each is in every order.
inline constexpr int kMostSnapshots = 8;
/// Of the state: what snapshots may hold in memory, unless that is a trifle.
inline constexpr double kSnapshotMemory = 0.25;
inline constexpr double kTrifleBytes = 64 << 20;
/// Of a snapshot's file: less is not worth another node's opening it for.
inline constexpr std::uint64_t kLeastShareBytes = 1 << 20;

}  // namespace bellows::protocol::tuning
