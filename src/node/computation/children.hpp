#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <set>
#include <string>

#include "node/computation/first_main.hpp"

// Confines the processes that a later main() starts, and all that those start. They may make what
// does not exist, and change what this main() has made. Any other change only seems to succeed. A
// seccomp filter holds each such call until a thread of this process has judged it. Where the
// system has no means for that, the process ends before it has started anything.
namespace bellows::node::children {

enum class Errand : std::uint8_t {
  kUsual,
  kNew,    ///< No main() has run it yet, so it may also add to any file.
  kAgain,  ///< It is to make its files anew, and must not fail on its own folders.
  kTrial,  ///< The same, but only to learn what it reads.
};

/// Calls `start` on a thread whose children are confined, and hands on its errno.
void start_confined(FirstMain& main, Errand errand, const std::function<void()>& start);
pid_t fork_confined(FirstMain& main, pid_t (*fork)());
/// Whether this process is itself such a child.
bool is_confined();

/// The names of what trials have read or run since the last call, and had not made.
std::set<std::string> take_read_by_trials();
/// The real names of what they have read or added to, without having begun it anew.
std::set<std::string> take_built_on_by_trials();

/// The real names of the files that children have only seemed to write.
std::set<std::string> withheld();
/// Whether a child has seemed to remove it. From now on it counts as made again.
bool take_removed(const std::string& name);

void end_main();
/// Those of them whose writers have outlasted main(), and so would lose the job's output.
std::set<std::string> take_lost();

}  // namespace bellows::node::children
