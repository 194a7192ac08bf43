#pragma once

#include "protocol/core/tuning.hpp"

// The numbers that steer this folder. core/tuning.hpp explains their units.
namespace bellows::protocol::tuning {

// ---- Audits and disputes.

/// Of the stall budget: a kernel that takes longer is judged only at the end, or for a dispute.
inline constexpr double kLongestUnfeltAudit = 0.1;
/// Copying a larger tile would be felt too, so its owner keeps to its first audit sample.
inline constexpr std::uint64_t kLargestUnfeltAuditSampleBytes = 64 << 20;
/// In bytes. A larger face of an audit sample goes in chunks, as its cells do.
inline constexpr std::size_t kLargestFaceInOffer = 64 << 10;
/// An audit sample is read back from the disk in blocks of this size.
inline constexpr std::uint64_t kAuditSampleBlockBytes = 1 << 20;
/// A keeper holds no more fingerprints than this, however long no save is kept.
inline constexpr std::size_t kMostFingerprints = 1024;
/// What a node's check of itself is given beyond twice its kernel's time.
inline constexpr Seconds kSelfCheckSlack = 2;

}  // namespace bellows::protocol::tuning
