#pragma once

#include "protocol/core/tuning.hpp"

// The numbers that steer this folder. core/tuning.hpp explains their units.
namespace bellows::protocol::tuning {

// ---- Counts.

/// Parts of one node that fail and that others then write, before it is thought sick.
inline constexpr int kTimesOutdone = 3;

// ---- Sick nodes.

/// Nodes fall sick one by one. More than one in so many, and more than a handful, suggest a fault
/// of the site or the program.
inline constexpr int kNodesPerRetirement = 20;
inline constexpr int kHandful = 8;
/// Of the release deadline: a sick node's drain is then given up, before it costs stalls.
inline constexpr double kSickDrain = 0.75;

}  // namespace bellows::protocol::tuning
