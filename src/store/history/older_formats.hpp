#pragma once

#include "wire/record.pb.h"

namespace bellows::store {

/// Gives an event of format 2 or older the fields that it would have today. Those formats said some
/// things only in a warning's words. Any other event is left as it is.
void upgrade(wire::Event& event);

}  // namespace bellows::store
