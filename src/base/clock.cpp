#include "base/clock.hpp"

#include <chrono>
#include <ctime>
#include <thread>

namespace bellows {
namespace {

template <class Clock>
Seconds seconds_of() {
  return std::chrono::duration<Seconds>(Clock::now().time_since_epoch()).count();
}

Seconds processor_time(clockid_t clock) {
  timespec used{};
  clock_gettime(clock, &used);
  return static_cast<Seconds>(used.tv_sec) + 1e-9 * static_cast<Seconds>(used.tv_nsec);
}

}  // namespace

Seconds steady_seconds() {
  return seconds_of<std::chrono::steady_clock>();
}

Seconds unix_seconds() {
  return seconds_of<std::chrono::system_clock>();
}

Seconds processor_time_of_this_thread() {
  return processor_time(CLOCK_THREAD_CPUTIME_ID);
}

Seconds processor_time_of_this_process() {
  return processor_time(CLOCK_PROCESS_CPUTIME_ID);
}

void sleep_for(Seconds duration) {
  std::this_thread::sleep_for(std::chrono::duration<Seconds>(duration));
}

}  // namespace bellows
