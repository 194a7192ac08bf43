#pragma once

#include "protocol/coordinator/office/office.hpp"

// A coordinator that is to leave passes the job on without a rollback. The ledger names the
// successor, and a succession tells it what the ledger does not hold.

namespace bellows::protocol {

/// Null if nobody is fit for it.
const wire::Member* choose_successor(const Office& office);

/// `record` is in the ledger, and names the successor.
wire::Succession bequeath(Office& office, wire::Record record);

/// The order that the successor starts from.
wire::Order inherited_order(const wire::Succession& succession);
/// Takes up the rest.
void inherit(Office& office, const wire::Succession& succession);

}  // namespace bellows::protocol
