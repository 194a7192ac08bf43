#pragma once

// A wrapper that starts the program as its child would keep signals from it, and could hide its
// failure. So `bellows` stays above such a wrapper, and hands a socket down to the node. It writes
// the number of each signal that it gets. The node writes its exit code, and dies with the socket.
namespace bellows::node::relay {

/// Set if there is such a socket.
inline constexpr const char* kVariable = "BELLOWS_RELAY";

/// Before main(). Holds the signals back until the node is ready for them, which a shell may undo.
void take_up();

/// Raises the next signal that has come, or ends the process. One thread calls it now and then.
void pass_on_signals();

void tell_exit_code(int code);

}  // namespace bellows::node::relay
