#include "protocol/work/agenda.hpp"

#include <algorithm>

#include "protocol/work/tiles/load.hpp"
#include "protocol/work/tuning.hpp"

namespace bellows::protocol {
namespace {

/// The order in which tiles compute.
enum class Precedence : std::uint8_t {
  kOwed,    // A shadow that the superstep is waiting for.
  kLong,    // Started late, it would keep one thread busy while the others had nothing to do.
  kWanted,  // Its seed is about to be pulled, and would spare the future owner this superstep.
  kFed,     // Its hash and faces are awaited by a shadow.
  kOwned,
  kUnseeded,  // Left until last, so that its seed predates this superstep and is checked in it.
  kShadow,
};

std::int64_t rank(Precedence precedence, std::int64_t within) {
  return (static_cast<std::int64_t>(precedence) << 56) + within;
}

}  // namespace

void Agenda::begin() {
  const std::size_t threads = context_.threads();
  if (threads == 1) return;
  Load load(threads);
  std::size_t count = 0;
  Seconds sum = 0;
  Seconds cheapest = kNever;
  longest_ = 0;
  replicas_.for_each([&](const Replica& replica) {
    if (!is_owned(replica.id) && !shadows_.contains(replica.id)) return;
    load.add(replica.cost);
    ++count;
    sum += replica.cost;
    cheapest = std::min(cheapest, replica.cost);
    longest_ = std::max(longest_, replica.cost);
  });
  // Costliest first is nearly always best. But not always, and at first no cost is known.
  keeps_order_ = (count > 0 && sum == 0) ||
                 (longest_ > tuning::kShortKernel &&
                  load.in_order() < load.costliest_first() - 2 * tuning::kShortKernel);
  long_cost_ =
      keeps_order_ || count < 4 * threads
          ? 0
          : std::min(1.3 * sum / static_cast<double>(count), cheapest + 3 * tuning::kShortKernel);
}

// ---- In what order.

std::optional<Run> Agenda::next_run(const Replica& replica) const {
  const auto found = compute_.cursors.find(replica.step);
  if (found == compute_.cursors.end() || found->second->finished()) return std::nullopt;
  const auto& cursor = found->second;
  const TileId tile = replica.id;
  const auto layout = context_.layout(cursor->layout());
  if (!layout || owner_of(*layout, tile) != context_.self()) {
    // The stretch may yet be cut short, and the rest of it be run under another layout.
    const bool is_tentative = replica.step > compute_.step && replica.step < compute_.horizon;
    if (!shadows_.contains(tile) || shadows_.awaits_boundary(tile) || is_tentative ||
        shadows_.awaits_owner(replica))
      return std::nullopt;
    return Run{.cursor = cursor, .rank = rank_as_shadow(replica), .hashed = true};
  }
  // A forwarded cursor can overtake the order, which may ask for a save of this step.
  if (replica.step < compute_.step || replica.step >= compute_.reach.value_or(compute_.horizon) ||
      feeds_.awaits_seeding(tile))
    return std::nullopt;
  return Run{cursor, rank_as_owner(replica), true, feeds_.is_fed(tile)};
}

std::int64_t Agenda::rank_as_owner(const Replica& replica) const {
  const TileId tile = replica.id;
  if (replica.cost >= long_cost_) return rank(Precedence::kLong, place_among_long(replica));
  if (feeds_.is_fed(tile)) return rank(Precedence::kFed, tile);
  if (feeds_.is_wanted_later(tile)) return rank(Precedence::kWanted, tile);
  // Seeds are pulled in rising order, so these are computed from the other end.
  if (feeds_.is_to_move(tile)) return rank(Precedence::kUnseeded, context_.tile_count() - tile);
  return rank(Precedence::kOwned, tile);
}

std::int64_t Agenda::rank_as_shadow(const Replica& replica) const {
  // The current superstep may be waiting for it. And with several threads, some would run dry while
  // the faces of an earlier superstep were awaited.
  const bool is_owed =
      is_owned(replica.id) || (replica.step < compute_.step && context_.threads() > 1);
  const bool is_long = replica.cost >= long_cost_;
  // A shortcut waits until one tile of each leaver has been compared.
  const std::int64_t turn = shadows_.is_owner_tried(replica.id) ? 1 : 0;
  const std::int64_t place = is_long ? place_among_long(replica) : turn;
  if (is_long && !is_owed) return rank(Precedence::kLong, place);
  const auto oldest_first = static_cast<std::int64_t>(replica.step % (1 << 20)) << 32;
  return rank(is_owed ? Precedence::kOwed : Precedence::kShadow, oldest_first + place);
}

/// The lowest goes first, and all fit in 32 bits.
std::int64_t Agenda::place_among_long(const Replica& replica) const {
  if (keeps_order_) return replica.id;
  return UINT32_MAX - static_cast<std::int64_t>(std::min<double>(1e6 * replica.cost, UINT32_MAX));
}

// ---- When a tile may take a thread.

Seconds Agenda::earliest_start(const Replica& replica, const Run& run) const {
  const Seconds until = replica.step >= compute_.step ? yields_until(replica) : 0;
  return !context_.has_passed(until) || may_start(replica, run) ? until : kNever;
}

/// A costlier tile whose last face is a moment late keeps its claim to a thread.
Seconds Agenda::yields_until(const Replica& replica) const {
  if (longest_ < tuning::kWorthAThread) return 0;
  std::size_t claims = 0;
  Seconds until = kNever;
  replicas_.for_each([&](const Replica& other) {
    if (other.is_running()) return void(++claims);
    const bool is_due =
        other.step == compute_.step && (is_owned(other.id) || shadows_.contains(other.id));
    if (!is_due || other.cost < long_cost_ || place_among_long(other) >= place_among_long(replica))
      return;
    const Seconds at_stake = keeps_order_ ? other.cost : other.cost - replica.cost;
    const Seconds patient_until = std::max(compute_.began_at, other.ran_until) +
                                  std::min(at_stake / 4, tuning::kWaitForAFace);
    if (at_stake < tuning::kWorthAThread || context_.now() >= patient_until) return;
    ++claims;
    until = std::min(until, patient_until);
  });
  return claims >= context_.threads() && until != kNever ? until : 0;
}

bool Agenda::may_start(const Replica& replica, const Run& run) const {
  if (run.as_owner || compute_.owned.empty() || is_owned(replica.id)) return true;
  if (replica.cost < tuning::kShortKernel) {
    // Each goes ahead of this node's own tiles only once.
    return context_.threads() == 1 || replica.step + 1 >= compute_.step || share_.has_all_tiles();
  }
  // A drain's must run sooner or later, though its cost is only a guess until it has.
  Load all(context_.threads());
  if (context_.order().release_by() > 0)
    replicas_.for_each([&](const Replica& other) { all.add(other.cost); });
  // The same costs, added in another order, may come to a little more.
  return leaves_time_for_own_tiles(replica, std::max(context_.order().steering().longest_step_s(),
                                                     all.seconds() + tuning::kShortKernel));
}

/// Whether they can still finish this superstep, and then the next, each within `step_s`, if the
/// shadow starts now.
bool Agenda::leaves_time_for_own_tiles(const Replica& shadow, Seconds step_s) const {
  const Seconds now = context_.now();
  const bool may_end_now = share_.tally().has_value();
  const Seconds left = may_end_now ? 0 : std::max(0.0, compute_.began_at + step_s - now);
  Load this_step(context_.threads());
  Load next_step(context_.threads());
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
  for (const TileId tile : compute_.owned) {
    const Replica* replica = replicas_.find(tile);
    if (replica == nullptr) continue;
    if (replica->step == compute_.step && !replica->is_running()) this_step.add(replica->cost);
    next_step.add(replica->cost);
  }
  return this_step.seconds() <= left && (last_to_end <= left || next_step.seconds() <= step_s);
}

}  // namespace bellows::protocol
