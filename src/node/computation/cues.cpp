#include "node/computation/cues.hpp"

#include <algorithm>
#include <bit>
#include <utility>

namespace bellows::node {

Cues::Answers Cues::to_rehearse() const {
  if (!trusts_any_) return {};
  const std::lock_guard lock(mutex_);
  return trusted_;
}

bool Cues::is_worth_a_split(const std::string& name) {
  const std::lock_guard lock(mutex_);
  const auto questions = distrusted_.find(name);
  return questions == distrusted_.end() || std::has_single_bit(++questions->second);
}

void Cues::trust(const std::string& name, bool existed) {
  const std::lock_guard lock(mutex_);
  if (distrusted_for_good_.contains(name)) return;
  trusted_[name] = existed;
  trusts_any_ = true;
}

void Cues::distrust(const std::string& name) {
  forget(name);
  const std::lock_guard lock(mutex_);
  distrusted_.try_emplace(name, 1);
}

void Cues::distrust_for_good(const std::string& name) {
  {
    const std::lock_guard lock(mutex_);
    distrusted_for_good_.insert(name);
  }
  distrust(name);
}

void Cues::forget(const std::string& name) {
  const std::lock_guard lock(mutex_);
  trusted_.erase(name);
  trusts_any_ = !trusted_.empty();
}

void Cues::note_pace(bool was_slow) {
  constexpr int kMostInARow = 3;
  const std::lock_guard lock(mutex_);
  slow_rehearsals_ = was_slow ? slow_rehearsals_ + 1 : 0;
  if (slow_rehearsals_ < kMostInARow) return;
  for (const auto& [name, existed] : std::exchange(trusted_, {})) distrusted_.try_emplace(name, 1);
  trusts_any_ = false;
}

void Cues::note_real_run(Seconds took) {
  const std::lock_guard lock(mutex_);
  longest_real_run_ = std::max(longest_real_run_, took);
}

Seconds Cues::longest_real_run() const {
  const std::lock_guard lock(mutex_);
  return longest_real_run_;
}

}  // namespace bellows::node
