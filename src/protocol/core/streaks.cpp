#include "protocol/core/streaks.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>

namespace bellows::protocol {
namespace {

constexpr std::array kChores{"pack tiles", "receive tiles", "unpack tiles", "save"};

// Both must be reached. Tries can follow each other within milliseconds, or be minutes apart.
constexpr double kLastingFailures = 3;
constexpr Seconds kLastingTime = 3;
constexpr double kSuccessesPerFailure = 4;

}  // namespace

/// A disk that is full fails only the saves that spill. So a success does not wipe out the failures
/// before it: it takes several to make up for each.
void Streaks::note(Chore chore, const std::string& error, Seconds now) {
  if (error.empty() && !streaks_.contains(chore)) return;
  auto& streak = streaks_.try_emplace(chore, Streak{now}).first->second;
  if (error.empty()) {
    // One that comes and goes stays reported for long enough to be acted on.
    if (!streak.comes_and_goes || now > streak.failed_at + 2 * kLastingTime)
      streak.lasting_fault.clear();
    streak.has_succeeded = true;
    streak.failures -= 1 / kSuccessesPerFailure;
    if (streak.failures <= 0) streaks_.erase(chore);
    return;
  }
  streak.failures = std::min(streak.failures + 1, kLastingFailures);
  streak.failed_at = now;
  streak.comes_and_goes = streak.has_succeeded;
  const bool lasts = streak.failures >= kLastingFailures && now >= streak.began + kLastingTime;
  if (lasts && streak.lasting_fault.empty()) {
    streak.lasting_fault = fmt::format("it keeps failing to {}: {}",
                                       kChores.at(static_cast<std::size_t>(chore)), error);
  }
}

bool Streaks::keeps_failing(Chore chore) const {
  return streaks_.contains(chore) && !streaks_.at(chore).lasting_fault.empty();
}

std::string Streaks::lasting_fault() const {
  for (const auto& [chore, streak] : streaks_) {
    if (!streak.lasting_fault.empty()) return streak.lasting_fault;
  }
  return "";
}

}  // namespace bellows::protocol
