#pragma once

#include "protocol/coordinator/state/coordinator_state.hpp"

// A coordinator that is to leave passes the job on without a rollback. The ledger names the
// successor, and a succession tells it what the ledger does not hold.

namespace bellows::protocol {

/// The job computes nothing, and may need a checkpoint to get any further.
bool is_at_a_standstill(const CoordinatorState& state);

/// Only a coordinator publishes checkpoints. So one that cannot write must give up its role, and at
/// a standstill so must one that is kept only for its copies.
bool must_yield(const CoordinatorState& state);

/// Null if nobody is fit for it.
const wire::Member* choose_successor(const CoordinatorState& state);

/// `record` is in the ledger, and names the successor.
wire::Succession bequeath(CoordinatorState& state, wire::Record record);

/// The order that the successor starts from.
wire::Order inherited_order(const wire::Succession& succession);
/// Takes up the rest.
void inherit(CoordinatorState& state, const wire::Succession& succession);

}  // namespace bellows::protocol
