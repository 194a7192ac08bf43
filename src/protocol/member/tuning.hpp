#pragma once

#include "protocol/core/tuning.hpp"

// The numbers that steer this folder. core/tuning.hpp explains their units.
namespace bellows::protocol::tuning {

// ---- Messages, the tree and the record.

/// Of news on its way from one node: a third of a short queue in a switch.
inline constexpr std::size_t kNewsWindowBytes = 16 << 10;
/// News that fits one packet weighs no more than its signature would.
inline constexpr std::size_t kPacketBytes = 1400;
/// Reports that arrive within this time go up together.
inline constexpr Seconds kReportBatch = 0.005;
/// Or this for each member, since a message's headers weigh as much as a report.
inline constexpr Seconds kReportBatchForEach = 4e-5;

// ---- Silence, and elections.

/// Between two looks for the coordinator by a node that seeks it.
inline constexpr Seconds kElectionRound = 0.5;
/// Of those: a successor waits so many for the order, before it recovers without.
inline constexpr int kSuccessionRounds = 5;
/// For each position in the tree: time for one node's claim, so that usually only one stands.
inline constexpr Seconds kElectionStagger = 0.15;
/// Enough for a live coordinator to look at the ledger twice.
inline constexpr Seconds kKnockPatience = 5;
/// In failure timeouts: a newcomer whose coordinator lives reads the ledger after one to two times
/// this. The coordinator may have been deposed without its knowledge, or the history's.
inline constexpr double kLedgerRest = 3;
/// Of the time for which it has asked that coordinator: its pause before it asks again.
inline constexpr double kPauseForTimeWaited = 0.25;
/// In failure timeouts: the longest such pause.
inline constexpr double kLongestPause = 0.5;

// ---- Sick nodes.

/// A link crawls if it takes this many times as long as others for the same bytes. That leaves room
/// for traffic that is not counted, such as checkpoints.
inline constexpr double kCrawlingLink = 4;

}  // namespace bellows::protocol::tuning
