#pragma once

#include <vector>

#include "node/state/memory_watch.hpp"

// No call can read a C++ function's static variable before its own process has initialised that.
// So what an initialiser sets is never lacked, and no other process need hear of it.

namespace bellows::node {

/// From now on, keeps what each of these holds once its initialiser has run.
void watch_initialisers(const std::vector<Variable>& variables);

/// Whether `piece` is as its initialiser left it. False if that is not known.
bool is_as_initialised(const Piece& piece);

}  // namespace bellows::node
