#include "protocol/work/tiles/agenda.hpp"

#include <algorithm>

#include "protocol/work/tiles/load.hpp"

namespace bellows::protocol {

Agenda::Agenda(Context& context, const Replicas& replicas)
    : context_(context), replicas_(replicas), threads_(context.threads()) {}

void Agenda::begin(Seconds at, const std::function<bool(TileId)>& runs) {
  began_at_ = at;
  if (threads_ == 1) return;
  Load load(threads_);
  std::size_t count = 0;
  Seconds sum = 0;
  Seconds cheapest = kNever;
  longest_ = 0;
  replicas_.for_each([&](const Replica& replica) {
    if (!runs(replica.id)) return;
    load.add(replica.cost);
    ++count;
    sum += replica.cost;
    cheapest = std::min(cheapest, replica.cost);
    longest_ = std::max(longest_, replica.cost);
  });
  // Costliest first is nearly always best. But not always, and at first no cost is known.
  const bool is_unknown = count > 0 && sum == 0;
  if (is_unknown) longest_ = kNever;
  keeps_order_ =
      is_unknown || (longest_ > kShort && load.in_order() < load.costliest_first() - 2 * kShort);
  long_cost_ = keeps_order_ || count < 4 * threads_
                   ? 0
                   : std::min(1.3 * sum / static_cast<double>(count), cheapest + 3 * kShort);
}

std::int64_t Agenda::place(const Replica& replica) const {
  constexpr Seconds kLongest = 4000;
  if (keeps_order_) return replica.id;
  return static_cast<std::int64_t>(1e6 * (kLongest - std::min(replica.cost, kLongest)));
}

Seconds Agenda::yields_until(const Replica& replica,
                             const std::function<bool(const Replica&)>& is_due) const {
  constexpr Seconds kPatience = 0.25;
  if (longest_ < 4 * kShort) return 0;
  std::uint32_t claims = 0;
  Seconds until = kNever;
  replicas_.for_each([&](const Replica& other) {
    if (other.is_running()) return void(++claims);
    if (!is_due(other) || !is_long(other) || place(other) >= place(replica)) return;
    const Seconds at_stake = keeps_order_ ? other.cost : other.cost - replica.cost;
    const Seconds patient_until =
        std::max(began_at_, other.ran_until) + std::min(at_stake / 4, kPatience);
    if (at_stake < 4 * kShort || context_.now() >= patient_until) return;
    ++claims;
    until = std::min(until, patient_until);
  });
  return claims >= threads_ && until != kNever ? until : 0;
}

bool Agenda::has_room_for(const Replica& shadow, std::span<const TileId> owned, Step step,
                          Seconds step_s, bool may_end_now) const {
  const Seconds now = context_.now();
  const Seconds left = may_end_now ? 0 : std::max(0.0, began_at_ + step_s - now);
  Load this_step(threads_);
  Load next_step(threads_);
  Seconds last_to_end = 0;
  const auto occupy = [&](Seconds seconds) {
    this_step.add_running(std::min(seconds, left));
    next_step.add_running(std::clamp(seconds - left, 0.0, step_s));
    last_to_end = std::max(last_to_end, seconds);
  };
  replicas_.for_each([&](const Replica& replica) {
    if (replica.is_running()) occupy(replica.time_left(now));
  });
  occupy(shadow.cost);
  for (const TileId tile : owned) {
    const Replica* replica = replicas_.find(tile);
    if (replica == nullptr) continue;
    if (replica->step == step && !replica->is_running()) this_step.add(replica->cost);
    next_step.add(replica->cost);
  }
  return this_step.seconds() <= left && (last_to_end <= left || next_step.seconds() <= step_s);
}

}  // namespace bellows::protocol
