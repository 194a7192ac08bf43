#pragma once

#include "protocol/core/tuning.hpp"

// The numbers that steer this folder. core/tuning.hpp explains their units.
namespace bellows::protocol::tuning {

// ---- Messages, the tree and the record.

/// Between versions of the record, for each member, since each reads them all.
inline constexpr Seconds kWriteGapForEach = 1e-4;
/// Between the coordinator's looks at the ledger, to see whether it is still the coordinator.
inline constexpr Seconds kAuditInterval = 2;
/// For a member to call the ledger in the coordinator's place, and to answer.
inline constexpr Seconds kDetourPatience = 5;
/// Between the members that are asked to try the ledger. A prime, above any number of members.
inline constexpr std::uint64_t kScoutingStride = 1'000'003;

// ---- Probation, in failure timeouts.

/// The first outlasts the gap of a link that flaps every minute. Each is so many times the last.
inline constexpr double kFirstProbation = 6;
inline constexpr double kProbationGrowth = 3;
inline constexpr double kLongestProbation = 60;
/// A loss is held against a node's name for this long.
inline constexpr double kLossesRemembered = 360;

// ---- Bounds on what is kept.

/// Requests to release that nobody can be waiting for, or that made no new leaver. Every node is
/// sent them.
inline constexpr int kMaxReceipts = 16;
/// Any other is kept while its leavers are members, and for longer than a client goes on asking.
inline constexpr Seconds kReceiptLife = 600;
/// Nodes stay for so long after the job has ended, if the disk refuses to take word of that.
inline constexpr Seconds kPatienceAtTheEnd = 10;

}  // namespace bellows::protocol::tuning
