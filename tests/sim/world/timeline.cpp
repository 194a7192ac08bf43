#include "sim/world/timeline.hpp"

#include <algorithm>
#include <bit>
#include <utility>

namespace bellows::sim {

void Timeline::at(Seconds time, Action action) {
  if (free_slots_.empty()) {
    free_slots_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const auto slot = free_slots_.back();
  free_slots_.pop_back();
  slots_[slot] = std::move(action);
  queue_.push({std::max(time, now_), serial_++, slot});
}

bool Timeline::step() {
  if (queue_.empty()) return false;
  const Due due = queue_.top();
  queue_.pop();
  now_ = due.time;
  fingerprint_ = (std::rotl(fingerprint_, 5) ^ std::bit_cast<std::uint64_t>(now_)) * 0x100000001b3;
  const Action action = std::exchange(slots_[due.slot], nullptr);
  free_slots_.push_back(due.slot);
  action();
  return true;
}

}  // namespace bellows::sim
