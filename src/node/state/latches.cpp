#include "node/state/latches.hpp"

#include <sched.h>

#include <algorithm>
#include <ranges>

namespace bellows::node {

bool Latches::suit(Step step) const {
  return first_ <= step && step <= last_ && studied_ == setters_.count() && decided_ == kNever;
}

Latches::Hold Latches::hold(Step step) {
  std::shared_mutex& own = gates_[static_cast<std::size_t>(sched_getcpu()) % gates_.size()].mutex;
  if (Hold held(own); suit(step)) return held;
  const std::lock_guard lock(mutex_);
  if (Hold held(own); suit(step)) return held;
  study_new_setters();
  {
    std::vector<std::unique_lock<std::shared_mutex>> shut;
    for (Gate& gate : gates_) shut.emplace_back(gate.mutex);
    move_to(step);
  }
  return Hold(own);
}

void Latches::note_decision(Step step) {
  if (step == last_ || studied_ != setters_.count()) decided_ = step;
}

void Latches::study_new_setters() {
  if (by_setter_.size() == setters_.count()) return;
  const wire::Setters all = setters_.all();
  for (const wire::Setter& setter : all.setters()) {
    const std::pair key(setter.step(), setter.input());
    if (by_setter_.contains(key)) continue;
    by_setter_[key] = {find_latches(reference_, changes_before(setter.step()), setter.input())};
  }
}

std::vector<WordChange> Latches::changes_before(Step step) const {
  std::vector<WordChange> changes;
  for (const auto& [key, setter] : by_setter_) {
    if (key.first < step)
      std::ranges::copy(std::views::join(setter.latches), std::back_inserter(changes));
  }
  return changes;
}

// A kernel may have built the same table by itself, or another one in its place.
void Latches::move_to(Step step) {
  const auto make_if_untouched = [&](const Latch& latch) {
    if (std::ranges::all_of(latch, &WordChange::can_be_made)) make_(latch);
  };
  const Step decided = decided_.exchange(kNever);
  first_ = 0;
  last_ = kNever;
  for (auto& [key, setter] : std::views::reverse(by_setter_)) {
    setter.is_in_force |= key.first == decided;
    if (key.first < step || setter.latches.empty()) continue;
    last_ = key.first;
    if (!std::exchange(setter.is_in_force, false)) continue;
    for (const Latch& latch : setter.latches) make_if_untouched(reversed(latch));
  }
  for (auto& [key, setter] : by_setter_) {
    if (key.first >= step || setter.latches.empty()) continue;
    first_ = key.first + 1;
    if (!std::exchange(setter.is_in_force, true))
      std::ranges::for_each(setter.latches, make_if_untouched);
  }
  in_force_ = changes_before(step);
  studied_ = by_setter_.size();
}

}  // namespace bellows::node
