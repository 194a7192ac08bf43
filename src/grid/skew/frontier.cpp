#include "grid/skew/frontier.hpp"

#include <algorithm>
#include <utility>

#include "grid/skew/holding.hpp"

namespace bellows::grid {
namespace {

/// The time of a shorter call says little about its cells.
constexpr Seconds kQuickBox = 2e-4;

}  // namespace

Frontier::Frontier(std::size_t levels, Limit limit) : limit_(std::move(limit)), step_s_(levels) {
  for (auto& step_s : step_s_) step_s = kUntimed;
}

/// The slowest level is left out, since a single box may have spoken for it.
bool Frontier::enter_anew(std::size_t level) {
  const Holding holding(has_writer_);
  if (level < entered_) return true;
  if (holds_) return false;
  Seconds sum = 0;
  Seconds slowest = 0;
  for (const Seconds step_s : step_s_) {
    sum += std::max(step_s, 0.0);
    slowest = std::max(slowest, step_s);
  }
  holds_ = !is_end_agreed_ && sum - slowest > limit_.longest_s;
  if (!holds_) entered_ = level + 1;
  return !holds_;
}

std::size_t Frontier::hold() {
  const Holding holding(has_writer_);
  holds_ = true;
  return entered_;
}

void Frontier::let_go() {
  const Holding holding(has_writer_);
  holds_ = false;
  is_end_agreed_ = true;
}

void Frontier::timed(std::size_t level, double cells, Seconds took) {
  const Seconds step_s = took < kQuickBox ? 0 : took * limit_.cells_per_thread / cells;
  const Holding holding(has_writer_);
  if (step_s_[level] == kUntimed || step_s < step_s_[level]) step_s_[level] = step_s;
}

}  // namespace bellows::grid
