#include "base/clock.hpp"

#include <chrono>
#include <thread>

namespace bellows {
namespace {

template <class Clock>
Seconds seconds_of() {
  return std::chrono::duration<Seconds>(Clock::now().time_since_epoch()).count();
}

}  // namespace

Seconds steady_seconds() {
  return seconds_of<std::chrono::steady_clock>();
}

Seconds unix_seconds() {
  return seconds_of<std::chrono::system_clock>();
}

void sleep_for(Seconds duration) {
  std::this_thread::sleep_for(std::chrono::duration<Seconds>(duration));
}

}  // namespace bellows
