#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>

#include "base/types.hpp"

namespace bellows::protocol {

enum class Pool : std::uint8_t;

/// Times the runtime's own tasks, with no help from the threads that may hang in them. A pool
/// begins its tasks in order, so the oldest that has not ended is running.
class TaskClock {
 public:
  struct Oldest {
    const char* name = "";
    Seconds age_s = 0;
  };

  /// Gives what to call once the task has ended.
  std::function<void()> follow(Pool pool, const char* name);

  /// Only the time that is told here counts, so a caller leaves out whatever excuses a task.
  void add_time(Pool pool, Seconds time);
  std::optional<Oldest> oldest(Pool pool) const;

 private:
  std::map<Pool, std::map<std::uint64_t, Oldest>> under_way_;
  std::uint64_t followed_ = 0;
};

}  // namespace bellows::protocol
