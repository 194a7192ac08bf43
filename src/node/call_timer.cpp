#include "node/call_timer.hpp"

#include <algorithm>
#include <utility>

#include "grid/call.hpp"

namespace bellows::node {
namespace {

constexpr Seconds kLookEvery = 0.5;

/// The protocol's thread runs at least once a second. A longer gap means that the whole process was
/// paused, which is not the kernel's doing.
constexpr Seconds kLongestGap = 2;

}  // namespace

std::optional<wire::Fault> CallTimer::longest(Seconds now) {
  if (now < looked_at_ + kLookEvery) return longest_;
  const Seconds gap = std::min(now - std::exchange(looked_at_, now), kLongestGap);
  const auto before = std::exchange(ages_, {});
  longest_.reset();
  for (const auto& [call, serial] : grid::running_calls()) {
    const Seconds age = ages_[serial] = before.contains(serial) ? before.at(serial) + gap : 0;
    if (age <= (longest_ ? longest_->running_s() : 0)) continue;
    auto& fault = longest_.emplace();
    fault.set_what(grid::describe(call, "has not returned"));
    fault.set_step(call.step);
    if (call.tile) fault.set_tile(*call.tile);
    fault.set_running_s(age);
  }
  return longest_;
}

}  // namespace bellows::node
