#pragma once

#include "protocol/coordinator/office/office.hpp"
#include "protocol/copies/reconciler.hpp"

namespace bellows::protocol {

/// What the reconciler needs to know of the job, its layouts and its leavers.
Facts facts_of(const Office& office);

}  // namespace bellows::protocol
