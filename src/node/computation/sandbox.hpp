#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "base/types.hpp"

namespace bellows::node {

using Words = std::vector<std::uint64_t>;
inline constexpr std::size_t kMaxWords = 4096;

/// Splits this process in two, as fork() does. The copy can do nothing but compute, and so leaves
/// no trace. It ends when it has computed for `limit`, and with this object on either side.
class Sandbox {
 public:
  /// With the second it may also ask whether a file exists, and sleeps end at once.
  enum class Rules : std::uint8_t { kComputesOnly, kAsInANode };

  Sandbox(Seconds limit, Rules rules);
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

 private:
  struct Answer;

  Answer* answer_ = nullptr;
  pid_t child_ = -1;
  bool has_crashed_ = false;
};

/// Runs `code` in a sandbox. Gives `if_it_fails` if it throws or crashes. Gives nothing if it
/// exits, sleeps, opens a file or starts a thread; if it computes for longer than `limit`, or waits
/// for several times that; or if this system has no means to confine it.
std::optional<Words> run_in_sandbox(const std::function<Words()>& code, Seconds limit,
                                    const std::optional<Words>& if_it_fails = {});

}  // namespace bellows::node
