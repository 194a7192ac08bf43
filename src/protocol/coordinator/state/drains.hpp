#pragma once

// Which leavers each drain in the record is for, and whether any has been left out.

#include "protocol/core/view.hpp"

namespace bellows::protocol {

/// The earliest deadline of the leavers that wait for that resize, in job time.
Seconds first_deadline(const View& view, const wire::Resize& resize);
/// The same of their last deadlines, at which the machines are taken whatever the job does.
Seconds first_last_deadline(const View& view, const wire::Resize& resize);

/// The node stays, or else is due later than that drain's leavers, so that it can take their
/// tiles first. Those then move again, and the earlier leavers lose no time.
bool may_still_receive(const View& view, const wire::Resize& resize, NodeId node);

/// Whether the resizes under way leave nothing on the leavers, but what they may still receive.
bool are_all_drains_planned(const View& view, const wire::Record& record);

/// Some drain is still to give it tiles, though it may have been asked for itself.
bool receives_for_earlier_leavers(const View& view, const wire::Record& record, NodeId node);

/// Whether the layout has tiles on a member that is being drained.
bool has_tiles_on_leavers(const View& view, const wire::Layout& layout);

}  // namespace bellows::protocol
