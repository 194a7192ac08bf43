#pragma once

#include "protocol/coordinator/office/office.hpp"

// A coordinator that is to leave passes the job on without a rollback. The ledger names the
// successor, and a succession tells it what the ledger does not hold.

namespace bellows::protocol {

/// The job computes nothing, and may need a checkpoint to get any further.
bool is_at_a_standstill(const Office& office);

/// Only a coordinator publishes checkpoints. So one that cannot write must give up its role, and at
/// a standstill so must one that is kept only for its copies.
bool must_yield(const Office& office);

/// Null if nobody is fit for it.
const wire::Member* choose_successor(const Office& office);

/// `record` is in the ledger, and names the successor.
wire::Succession bequeath(Office& office, wire::Record record);

/// The order that the successor starts from.
wire::Order inherited_order(const wire::Succession& succession);
/// Takes up the rest.
void inherit(Office& office, const wire::Succession& succession);

}  // namespace bellows::protocol
