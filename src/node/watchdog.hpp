#pragma once

#include <string>

#include "base/types.hpp"

// A thread that ends the process if the main thread does not, whatever that is stuck in: a mount
// that hangs, a full pipe, or the program's own main(). It waits for no disk, pipe or log.
//
// It starts before main() in a process that is to be a node, and is told what the node holds.
namespace bellows::node::watchdog {

/// The node is no member, and holds nothing. So a SIGTERM or SIGINT ends it within seconds, with
/// this code and line. This is how it starts.
void holds_nothing(int exit_code, const std::string& why);

/// The node may have the last copy of a saved tile, so only the protocol can say when it goes.
void may_be_needed();

/// As holds_nothing(), but the process ends after `patience` even if no signal comes.
void must_move_on(Seconds patience, int exit_code, const std::string& why);
/// The same, for a node that is no member and yet may be needed for that long after a signal.
void must_move_on(Seconds patience, Seconds after_signal, int exit_code, const std::string& why);

/// Until the next of the calls above, the process also ends, with an error, if the calling thread
/// gets nowhere for that long. Zero means never.
void must_not_hang(Seconds patience);

/// For a wait that has a limit of its own. It does no harm in a process that is not to be a node.
void note_sign_of_life();

}  // namespace bellows::node::watchdog
