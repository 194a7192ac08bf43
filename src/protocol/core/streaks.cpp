#include "protocol/core/streaks.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "protocol/core/tuning.hpp"

namespace bellows::protocol {
namespace {

constexpr std::array kChores{"pack tiles", "receive tiles", "unpack tiles", "save"};

}  // namespace

/// A disk that is full fails only the saves that spill. So a success does not wipe out the failures
/// before it: it takes several to make up for each. A hundred may pass between two that spill, so
/// one that found no room is remembered for a while, however many succeed.
void Streaks::note(Chore chore, const std::string& error, Seconds now, bool is_out_of_room) {
  if (error.empty() && !streaks_.contains(chore)) return;
  auto& streak = streaks_.try_emplace(chore, Streak{now}).first->second;
  if (error.empty()) {
    // One that comes and goes stays reported for long enough to be acted on.
    if (!streak.comes_and_goes || now > streak.failed_at + 2 * tuning::kLasting)
      streak.lasting_fault.clear();
    streak.has_succeeded = true;
    if (now >= streak.stands_until) streak.failures -= 1 / tuning::kSuccessesPerFailure;
    if (streak.failures <= 0) streaks_.erase(chore);
    return;
  }
  streak.failures = std::min<double>(streak.failures + 1, tuning::kFailuresOfAStreak);
  streak.failed_at = now;
  if (is_out_of_room) streak.stands_until = now + tuning::kRetirementMemory;
  streak.comes_and_goes = streak.has_succeeded;
  // Tries can follow each other within milliseconds, or be minutes apart.
  const bool lasts =
      streak.failures >= tuning::kFailuresOfAStreak && now >= streak.began + tuning::kLasting;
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
