#pragma once

#include "protocol/core/view.hpp"

// A node that was lost, and is back, may soon be lost again. As a spare it then costs nothing, so
// it stays one for a while, and for longer after each loss. See journal/probation.md.

namespace bellows::protocol {

/// How long a node that joins now must wait. `age_s` is that of its process.
Seconds probation_for(const wire::Record& record, const std::string& name, Seconds now,
                      Seconds age_s, Seconds failure_timeout);

/// A job with no second node for its saves takes any.
bool is_on_probation(const wire::Record& record, const wire::Member& member, Seconds now);

}  // namespace bellows::protocol
