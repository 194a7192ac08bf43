#pragma once

#include <vector>

#include "protocol/coordinator/costs/survey.hpp"

// An owner seeds the newcomer that has waited longest first. So those that have waited longest
// should not all need the same owner.
namespace bellows::protocol {

struct Turns {
  /// The newcomers that are in no resize yet. Empty if they came together, and so are served alike.
  std::vector<plan::NodeIndex> oldest_first;
  std::vector<double> repair_bytes;  ///< What each node has to send before any seed.
};

Turns turns_in(const CoordinatorState& state, const Situation& situation);

/// Has newcomers of one kind swap their shares in `target`, so that the oldest get those which can
/// be fetched soonest. This is pure.
void deal_shares_by_age(const plan::Problem& problem, const Turns& turns, plan::Assignment& target);

}  // namespace bellows::protocol
