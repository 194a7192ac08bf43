#include "grid/skew/crew.hpp"

#include <algorithm>

#include "base/check.hpp"
#include "base/relax.hpp"

namespace bellows::grid {
namespace {

/// About 0.3 ms: many fronts, and far less than a time slice.
constexpr int kTriesBeforeLeaving = 10'000;

}  // namespace

std::uint32_t Crew::vacancies() const {
  const bool is_of_no_use = (is_stalled_ && members_ > 0) || has_failed_ || is_done();
  return is_of_no_use ? 0 : static_cast<std::uint32_t>(lanes_.size()) - members_;
}

std::uint32_t Crew::join(std::uint32_t preferred) {
  BELLOWS_CHECK(members_ < lanes_.size());
  std::uint32_t lane = preferred % lanes_.size();
  while (lanes_[lane].has_thread) lane = (lane + 1) % lanes_.size();
  lanes_[lane].has_thread = true;
  ++members_;
  return lane;
}

void Crew::leave(std::uint32_t lane) {
  lanes_[lane].has_thread = false;
  --members_;
}

bool Crew::is_done() const {
  return std::ranges::all_of(lanes_, [&](const Lane& lane) { return lane.done == fronts_; });
}

bool Crew::may_advance(std::uint32_t lane) const {
  const Index next = lanes_[lane].done.load(std::memory_order_acquire);
  const auto has_kept_up = [&](std::size_t other) {
    return lanes_[other].done.load(std::memory_order_acquire) > next - lead_;
  };
  const std::size_t last = lanes_.size() - 1;
  return next < fronts_ && (lane > 0 ? has_kept_up(lane - 1) : !is_ring_ || has_kept_up(last)) &&
         (lane < last ? has_kept_up(lane + 1) : !is_ring_ || has_kept_up(0));
}

bool Crew::try_to_advance(std::uint32_t lane, const Advance& advance) {
  Lane& own = lanes_[lane];
  if (!may_advance(lane) || own.is_busy.exchange(true, std::memory_order_acquire)) return false;
  const Index front = own.done.load(std::memory_order_relaxed);
  // Another thread may have just been there.
  const Outcome outcome = may_advance(lane) ? advance(lane, front) : Outcome::kHeldUp;
  if (outcome == Outcome::kFailed) return !(has_failed_ = true);  // The lane stays busy for good.
  if (outcome == Outcome::kDone) {
    own.done.store(front + 1, std::memory_order_release);
    if (is_stalled_.load(std::memory_order_relaxed)) is_stalled_ = false;
  }
  own.is_busy.store(false, std::memory_order_release);
  return outcome == Outcome::kDone;
}

bool Crew::try_to_help(const Advance& advance) {
  for (std::uint32_t lane = 0; lane < lanes_.size(); ++lane) {
    if (!lanes_[lane].has_thread.load(std::memory_order_relaxed) && try_to_advance(lane, advance))
      return true;
  }
  return false;
}

/// A thread whose own lane is done waits for the others, so that they take the next task together.
void Crew::work(std::uint32_t lane, const Advance& advance) {
  for (int tries = 0; !has_failed_.load(std::memory_order_relaxed); ++tries) {
    if (try_to_advance(lane, advance) || try_to_help(advance)) {
      tries = 0;
    } else if (lanes_[lane].done.load(std::memory_order_relaxed) == fronts_ && is_done()) {
      return;
    } else if (tries == kTriesBeforeLeaving) {
      is_stalled_ = true;
      return;
    } else {
      relax();
    }
  }
}

}  // namespace bellows::grid
