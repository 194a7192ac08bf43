#pragma once

#include <cstdint>
#include <string>
#include <string_view>

// Calls run side by side, and share one TMPDIR. So a file's name there belongs to the first call
// that changes it, until that call ends. Any other that uses the name meanwhile is led to a file of
// its own, and so finds what it would have found on one thread. Folders are common to all, and stay
// while any call uses them. See journal/watched-drafts.md.
namespace bellows::node::scratch_claims {

/// For the thread that makes a call of a kernel or the loop.
void begin_call();
void end_call();

enum class Use : std::uint8_t { kLook, kChange, kMakeFolder, kRemoveFolder };

/// Where this thread's call is to find `path`, which is relative to the descriptor `folder`. Empty
/// if that is where it says.
std::string place_of(int folder, const char* path, Use use);
/// Whether the name lies in such a place, which goes with its call.
bool is_apart(std::string_view name);

}  // namespace bellows::node::scratch_claims
