#include "protocol/core/streaks.hpp"

#include <fmt/core.h>

#include <array>

namespace bellows::protocol {
namespace {

constexpr std::array kChores{"pack tiles", "receive tiles", "unpack tiles", "save"};

// Both must be reached. Tries can follow each other within milliseconds, or be minutes apart.
constexpr int kLastingFailures = 3;
constexpr Seconds kLastingTime = 3;

}  // namespace

void Streaks::note(Chore chore, const std::string& error, Seconds now) {
  if (error.empty()) return void(streaks_.erase(chore));
  auto& streak = streaks_.try_emplace(chore, Streak{now}).first->second;
  const bool lasts = ++streak.failures >= kLastingFailures && now >= streak.began + kLastingTime;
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
