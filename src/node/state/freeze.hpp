#pragma once

#include <csignal>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "bellows/detail/definition.hpp"
#include "node/computation/probe.hpp"

// The freeze: after run(), no call may leave a change in the program's memory. Each node has its
// own, and no save holds it, so a result that depended on such a change would depend on who had
// computed what. A call that leaves one throws as it ends, and so does every later call.
// See docs/variables.md for the rule, and journal/the-freeze.md for the method.

namespace bellows::node {

/// Just before main(), whose frame will lie below `top`.
void begin_main(const void* top);

/// As run() begins, with its frame. Gives the same program, with functions that only refer to those
/// of `definition`, so that what these have captured is never copied out of the frozen memory.
std::shared_ptr<const grid::Definition> end_main(std::shared_ptr<const grid::Definition> definition,
                                                 const void* frame);

/// Holds this process to the rule while it lives, but not a fork of it. Make it within run(),
/// and on its thread. `unchecked` names the variables that may change.
class Freeze {
 public:
  /// Throws Error.
  explicit Freeze(std::span<const std::string> unchecked);
  Freeze(const Freeze&) = delete;
  Freeze& operator=(const Freeze&) = delete;
  ~Freeze();
};

/// In place of a Freeze. Runs each in a sandbox, and throws Error for the first that leaves a
/// change, or that the fence stops.
void try_freeze(std::span<const std::string> unchecked, std::span<const Trial> trials);

/// For a change that an interpreter has seen. Throws, unless the user has vouched for `variable`.
void refuse_change(const std::string& variable);
bool is_vouched_for(const std::string& variable);
/// Before run(). An interpreter has an object of that name, whose bytes, if any, are to be frozen.
void note_object(const std::string& name, const void* place, std::size_t bytes);
/// Likewise, but those bytes may change, and the blocks that they point to are to be frozen.
void note_handle(const std::string& name, const void* place, std::size_t bytes);

/// Those of these words that say no kind, and name a variable of the program's. Within run().
std::vector<std::string> words_for_variables(std::span<const std::string> unchecked);

/// A lock lies there, which may change.
void note_lock(const void* place, std::size_t bytes);
/// Threads wait on that word, so its page must be writable. It may still not change.
void note_futex(const void* place);
/// For a handler of SIGSEGV. True if that signal was the freeze's, and the thread may go on.
bool take_fault(const siginfo_t& info, void* context);

}  // namespace bellows::node
