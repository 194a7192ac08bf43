#pragma once

#include <filesystem>
#include <functional>

// A copy of a job whose original cannot be found may be a backup, whose code after run() must be
// free to write and to start commands. Or the original lives on elsewhere, and has left its results
// under the same names. So Linux holds each of that code's changes until the *overseer* has set
// aside what it would destroy. See journal/bugs/an-original-that-has-moved-far-is-not-spared.md.
namespace bellows::node {

/// Whether this system allows an overseer.
bool can_oversee();

/// Calls `run` on a thread of its own, and oversees all that it starts. What is set aside goes into
/// `job`, whose own files are not spared. For a thread that has no fence. Throws Error.
int oversee(const std::filesystem::path& job, const std::function<int()>& run);

}  // namespace bellows::node
