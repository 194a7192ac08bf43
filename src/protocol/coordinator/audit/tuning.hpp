#pragma once

#include "protocol/core/tuning.hpp"

// The numbers that steer this folder. core/tuning.hpp explains their units.
namespace bellows::protocol::tuning {

// ---- Counts.

/// Nodes that try a deposited audit sample, before nobody is thought able to judge it.
inline constexpr int kJudgesOfADeposit = 3;
/// Spares that are asked in a dispute, if its owner works alone.
inline constexpr int kJudgesOfALoneOwner = 3;
/// Times that the job goes back to compute a disputed superstep again.
inline constexpr int kReplaysForDispute = 3;

// ---- Audits and disputes.

/// The first audit comes soon, so that a faulty node wastes little. The gaps then double, up to the
/// second of these.
inline constexpr Seconds kFirstAuditGap = 2;
inline constexpr Seconds kLongestAuditGap = 600;
/// An audit costs each node one kernel, so at most a superstep. These many lie between two.
inline constexpr Step kStepsBetweenAudits = 100;
/// So many audit samples may wait on disk for the end of the job, however few tiles it has.
inline constexpr std::size_t kFewPendingAudits = 32;

}  // namespace bellows::protocol::tuning
