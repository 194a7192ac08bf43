#pragma once

#include <functional>
#include <string>

// Another process goes past the drafts of a Repeat. So a repeat leaves its commands out, unless it
// may need what they answer: by a pipe, a file or a failure.
namespace bellows::node::repeated_commands {

/// Calls `run`, unless this is a repeat. That is told how the same command last ended.
int system(const char* command, const std::function<int()>& run);
/// A file is about to be opened for reading, and a command may have been meant to fill it.
void reading(int folder, const char* path, bool is_scratch);

/// A process is about to be started in earnest. It gets to see the drafts, and from now on the
/// job's repeats leave out nothing but system().
void running();
/// After that, if its text is known.
void naming(const std::string& command);
/// Before vfork(), or a spawn that redirects nothing.
void starting();
/// After that, in the parent's memory: whether the command is only to seem to succeed.
bool leaves_out(const char* program, char* const* words);
/// A child has ended with this status of wait().
void ended(int status);

}  // namespace bellows::node::repeated_commands
