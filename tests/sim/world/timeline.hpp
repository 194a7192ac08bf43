#pragma once

#include <cstdint>
#include <functional>
#include <queue>
#include <vector>

#include "base/types.hpp"

namespace bellows::sim {

using Action = std::function<void()>;

/// True time, and everything that is due to happen in it. Ties run in the order they were made.
class Timeline {
 public:
  Seconds now() const { return now_; }

  void at(Seconds time, Action action);
  void after(Seconds delay, Action action) { at(now_ + delay, std::move(action)); }

  /// Runs the next action. False if there is none.
  bool step();

  /// Differs between two runs unless every action in them came at the same time.
  std::uint64_t fingerprint() const { return fingerprint_; }

 private:
  struct Due {
    Seconds time;
    std::uint64_t serial;
    std::size_t slot;
    bool operator<(const Due& other) const {
      return time != other.time ? time > other.time : serial > other.serial;
    }
  };

  Seconds now_ = 0;
  std::uint64_t serial_ = 0;
  std::uint64_t fingerprint_ = 0;
  std::priority_queue<Due> queue_;
  std::vector<Action> slots_;  ///< Apart from the queue, which is faster with small entries.
  std::vector<std::size_t> free_slots_;
};

}  // namespace bellows::sim
