// Preloaded into a process, this shifts its date by CLOCK_SKEW_S seconds. libfaketime would not do:
// it also shifts timers on the monotonic clock, and loses those that have already expired.
//
// Once the file that CLOCK_LEAP names exists, `bellows` itself finds that eleven minutes have
// passed.

#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <ctime>

namespace {

long skew_s() {
  static const char* const text = std::getenv("CLOCK_SKEW_S");
  return text != nullptr ? std::atol(text) : 0;
}

bool has_leapt() {
  static const char* const path = std::getenv("CLOCK_LEAP");
  return path != nullptr && std::strcmp(program_invocation_short_name, "bellows") == 0 &&
         access(path, F_OK) == 0;
}

timespec wrong_date() {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  return now;
}

}  // namespace

extern "C" int clock_gettime(clockid_t clock, timespec* now) noexcept {
  const auto result = static_cast<int>(syscall(SYS_clock_gettime, clock, now));
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) now->tv_sec += skew_s();
  if (clock == CLOCK_MONOTONIC && has_leapt()) now->tv_sec += 660;
  return result;
}

extern "C" int gettimeofday(timeval* now, void*) noexcept {
  const timespec date = wrong_date();
  *now = {date.tv_sec, date.tv_nsec / 1000};
  return 0;
}

extern "C" time_t time(time_t* now) noexcept {
  const time_t seconds = wrong_date().tv_sec;
  if (now != nullptr) *now = seconds;
  return seconds;
}
