#pragma once

#include <string>
#include <string_view>

// Calls run side by side, and share one TMPDIR. So a name there belongs to the first call that
// changes it or finds it absent, until that call ends. Any other that uses the name meanwhile is
// led to a file of its own, and so finds what it would have found on one thread. See
// journal/watched-drafts.md.
namespace bellows::node::scratch_claims {

/// For the thread that makes a call of a kernel or the loop.
void begin_call();
void end_call();

/// Where this thread's call is to find `path`, which is relative to the descriptor `folder`. Empty
/// if that is where it says.
std::string place_of(int folder, const char* path, bool is_changed);
/// Whether the name lies in such a place, which goes with its call.
bool is_apart(std::string_view name);

}  // namespace bellows::node::scratch_claims
