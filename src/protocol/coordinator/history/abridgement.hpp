#pragma once

#include <vector>

#include "wire/record.pb.h"

// While the disk refuses the history, the ledger keeps what a successor needs to write it. There
// are too many `step` and `saved` events for that, so those in a row are abridged to one event.
namespace bellows::protocol {

/// Of one `step` event.
wire::Event abridge(wire::Event step);

/// Adds a `step` or a `saved` event, if `abridged` is an abridgement and that can follow it.
bool extend(wire::Event& abridged, const wire::Event& next);

/// The events that it stands for, in their order and with their numbers. Their times are evenly
/// spread.
std::vector<wire::Event> unabridge(const wire::Event& abridged);

}  // namespace bellows::protocol
