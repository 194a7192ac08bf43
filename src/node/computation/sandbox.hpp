#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/types.hpp"
#include "node/computation/faked_world.hpp"

namespace bellows::node {

using Words = std::vector<std::uint64_t>;
inline constexpr std::size_t kMaxWords = 4096;

/// Splits this process in two, as fork() does. The copy can do nothing but compute, and so leaves
/// no trace. It ends when it has computed for `limit`, and with this object on either side.
class Sandbox {
 public:
  /// With a `sight`, the copy also seems to use files: see faked_world.hpp.
  explicit Sandbox(Seconds limit, const std::optional<Sight>& sight = {});
  Sandbox(const Sandbox&) = delete;
  Sandbox& operator=(const Sandbox&) = delete;
  ~Sandbox();

  bool is_inside() const { return child_ == 0; }

  /// For the copy. Words beyond kMaxWords are dropped.
  [[noreturn]] void leave(const Words& words);

  /// For the original: what the copy has left, if anything, within so long.
  std::optional<Words> wait(Seconds patience);
  /// After that: whether it ended at a bad address, or in a trap of its arithmetic.
  bool has_crashed() const { return has_crashed_; }
  /// And the line with which the fence has stopped it, or an empty one.
  std::string refusal() const;

 private:
  struct Answer;

  Answer* answer_ = nullptr;
  pid_t child_ = -1;
  bool has_crashed_ = false;
};

/// Whether this process is a copy that has been shut off from files.
bool is_sandboxed();

/// Runs `code` in a sandbox. Gives `if_it_fails` if it throws or crashes. Gives nothing if it
/// exits, sleeps, opens a file or starts a thread; if it computes for longer than `limit`, or waits
/// for several times that; or if this system has no means to confine it.
std::optional<Words> run_in_sandbox(const std::function<Words()>& code, Seconds limit,
                                    const std::optional<Words>& if_it_fails = {});

struct Mapping {
  std::uintptr_t begin = 0;
  std::uintptr_t end = 0;
  std::string rights;
  std::string name;
};

/// Of this process. None if they cannot be read.
std::vector<Mapping> own_mappings();

// For a copy of this process that makes many calls. Each ends the process if it fails.

/// No crash is to reach the program's own handlers, a core file or the system's log.
void leave_on_signals();
/// Leads all descriptors but one nowhere, and makes shared memory read-only.
void shut_off_files(int socket);
/// After that. The process may compute and talk on that socket. For all else, see faked_world.hpp.
void fake_output(const Sight& sight);
/// The process ends when it has computed for so much longer. Zero lifts the limit.
void limit_time(Seconds limit);

}  // namespace bellows::node
