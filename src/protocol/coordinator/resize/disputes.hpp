#pragma once

#include <set>
#include <string>

#include "protocol/coordinator/office/office.hpp"

// A shadow that differs from its owner shows that one of the two nodes computes wrongly, or that
// the kernel is impure. It does not show which. So the pair goes into the record as a dispute, and
// the newcomer is tried against another owner. The node that is at odds with two others is the odd
// one.
namespace bellows::protocol {

/// Notes a difference, and acts if that settles who is wrong. A newcomer is then retired. A working
/// node has had a hand in the answer, so the job stops and says so.
void note_dispute(Office& office, NodeId shadow, NodeId owner, const std::string& what);

/// Every shadow of this resize has matched. `before` is the layout that its tiles come from.
void note_agreement(Office& office, const wire::Resize& resize, const wire::Layout& before);

/// A newcomer's word counts only once it works, so a verdict can come long after the difference.
bool stop_if_outvoted(Office& office);

/// Owners that these newcomers have differed from, and should be compared with no more for now.
std::set<NodeId> owners_to_avoid(const wire::Record& record, const std::set<NodeId>& newcomers);

/// While a newcomer's results are in doubt, leavers cannot wait for it to be tried again.
bool is_a_newcomer_in_dispute(const wire::Record& record);

/// Whether that shadow is known to have differed from that owner.
bool is_in_dispute(const wire::Record& record, NodeId shadow, NodeId owner);

}  // namespace bellows::protocol
