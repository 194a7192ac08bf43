#include "protocol/coordinator/openings.hpp"

#include <algorithm>

#include "protocol/coordinator/tuning.hpp"

namespace bellows::protocol {

std::size_t Openings::steps(std::size_t most) const {
  if (to_skip_ > 0 || step_s_ <= 0) return 0;
  const auto in_time = static_cast<std::size_t>(tuning::kLongestStretch / step_s_);
  if (opens_regardless_) return std::min(most, std::max(in_time, tuning::kStepsInStretch));
  const std::size_t steps = std::min({most, in_time, std::max(length_, tuning::kFirstOpenSteps)});
  return steps < tuning::kStepsInStretch ? 0 : steps;
}

void Openings::closed_order_ended(std::size_t steps, Seconds step_s) {
  const double weight =
      closed_step_s_ > 0 ? std::min(1.0, static_cast<double>(steps) / tuning::kFirstOpenSteps) : 1;
  closed_step_s_ += weight * (step_s - closed_step_s_);
  // A few closed orders between open ones say nothing of how long those take.
  if (length_ == 0) step_s_ = closed_step_s_;
  if (to_skip_ > 0) --to_skip_;
  is_in_a_row_ = false;
}

void Openings::open_order_ended(std::size_t steps, Seconds step_s, bool was_too_short) {
  const bool has_paid = steps > 1 && step_s < closed_step_s_ &&
                        tuning::kStepsInStretch * step_s < tuning::kLongestStretch;
  is_in_a_row_ = has_paid;
  step_s_ = step_s;
  length_ = !has_paid       ? 0
            : was_too_short ? std::max(length_, tuning::kOpenStretchGrowth * steps)
                            : steps;
  rest_ = has_paid ? rest_ / 2 : std::min(2 * rest_ + 1, tuning::kLongestRestFromOpening);
  if (!has_paid && !opens_regardless_) to_skip_ = rest_;
}

void Openings::skip_one() {
  to_skip_ = std::max<std::size_t>(to_skip_, 1);
}

}  // namespace bellows::protocol
