#include "protocol/task_clock.hpp"

namespace bellows::protocol {

std::function<void()> TaskClock::follow(Pool pool, const char* name) {
  under_way_[pool][++followed_] = {name};
  return [this, pool, number = followed_] { under_way_[pool].erase(number); };
}

void TaskClock::add_time(Pool pool, Seconds time) {
  if (auto& tasks = under_way_[pool]; !tasks.empty()) tasks.begin()->second.age_s += time;
}

std::optional<TaskClock::Oldest> TaskClock::oldest(Pool pool) const {
  const auto tasks = under_way_.find(pool);
  if (tasks == under_way_.end() || tasks->second.empty()) return std::nullopt;
  return tasks->second.begin()->second;
}

}  // namespace bellows::protocol
