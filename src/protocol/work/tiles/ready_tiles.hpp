#pragma once

#include <compare>
#include <cstdint>
#include <functional>
#include <queue>
#include <vector>

#include "base/types.hpp"

namespace bellows::protocol {

/// The tiles of a Dataflow that have all their halos, in the order in which threads should take
/// them.
///
/// Each thread has a queue of its own, so that a tile keeps to one core's cache and one socket's
/// memory. A thread takes from another's only when its own has nothing.
class ReadyTiles {
 public:
  struct Entry {
    Step step = 0;
    float rank = 0;  ///< Within a step, the lowest goes first.
    std::uint32_t tile = 0;

    auto operator<=>(const Entry&) const = default;
  };
  using Queue = std::priority_queue<Entry, std::vector<Entry>, std::greater<>>;

  explicit ReadyTiles(std::uint32_t threads) : own_(threads) {}

  void push(const Entry& entry, std::uint32_t thread) { own_[thread].push(entry); }
  /// For one that should not wait for any particular thread.
  void push_for_any(const Entry& entry) { shared_.push(entry); }

  /// The queue whose top this thread should take next, among the tiles that are short of `horizon`.
  /// Null if there is none.
  Queue* next_for(std::uint32_t thread, Step horizon) {
    const auto has_one = [=](const Queue& queue) {
      return !queue.empty() && queue.top().step < horizon;
    };
    Queue& own = own_[thread];
    if (has_one(shared_) && (!has_one(own) || shared_.top() < own.top())) return &shared_;
    // The nearest in number first, since those share a socket.
    for (std::uint32_t distance = 0; distance < own_.size(); ++distance) {
      if (thread + distance < own_.size() && has_one(own_[thread + distance]))
        return &own_[thread + distance];
      if (distance <= thread && has_one(own_[thread - distance])) return &own_[thread - distance];
    }
    return nullptr;
  }

 private:
  std::vector<Queue> own_;
  Queue shared_;
};

}  // namespace bellows::protocol
