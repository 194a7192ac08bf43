// The part of Work that decides which tile computes next.

#include <cstdint>

#include "protocol/work/tiles/load.hpp"
#include "protocol/work/work.hpp"

namespace bellows::protocol {
namespace {

/// The order in which tiles compute.
enum class Precedence : std::uint8_t {
  kOwed,    // A shadow that the superstep is waiting for.
  kLong,    // Started late, it would keep one thread busy while the others had nothing to do.
  kWanted,  // Its seed is about to be pulled, and would spare the future owner this superstep.
  kFed,     // Its hash and faces are awaited by a shadow.
  kOwned,
  kUnseeded,   // Left until last, so that its seed predates this superstep and is checked in it.
  kUnchecked,  // Shadows follow, first those that the commit is waiting for.
  kChecked,
};

std::int64_t rank(Precedence precedence, std::int64_t within) {
  return (static_cast<std::int64_t>(precedence) << 56) + within;
}

}  // namespace

std::optional<Run> Work::next_run(const Replica& replica) const {
  const auto found = cursors_.find(replica.step);
  if (found == cursors_.end() || found->second->finished()) return std::nullopt;
  const auto& cursor = found->second;
  const TileId tile = replica.id;
  const auto layout = context_.layout(cursor->layout());
  const bool is_long = agenda_.is_long(replica);
  const auto long_rank = rank(Precedence::kLong, agenda_.place(replica));

  if (layout && owner_of(*layout, tile) == context_.self()) {
    // A forwarded cursor can overtake the order, which may ask for a save of this step.
    if (replica.step < cursor_step_ || replica.step >= horizon_ || feeds_.awaits_seeding(tile))
      return std::nullopt;
    if (is_long) return Run{cursor, long_rank, true, feeds_.is_fed(tile)};
    if (feeds_.is_fed(tile)) return Run{cursor, rank(Precedence::kFed, tile), true, true};
    if (feeds_.is_wanted_later(tile)) return Run{cursor, rank(Precedence::kWanted, tile), true};
    // Seeds are pulled in rising order, so these are computed from the other end.
    if (feeds_.is_to_move(tile)) {
      return Run{cursor, rank(Precedence::kUnseeded, context_.tile_count() - tile), true};
    }
    return Run{cursor, rank(Precedence::kOwned, tile), true};
  }
  if (!shadows_.contains(tile)) return std::nullopt;
  // The current superstep may be waiting for it. And with several threads, some would run dry while
  // the faces of an earlier superstep were awaited.
  const bool is_owed = is_owned(tile) || (replica.step < cursor_step_ && context_.threads() > 1);
  if (is_long && !is_owed) return Run{cursor, long_rank, false, true};
  const auto precedence = is_owed                     ? Precedence::kOwed
                          : shadows_.is_checked(tile) ? Precedence::kChecked
                                                      : Precedence::kUnchecked;
  constexpr Step kSteps = 1 << 20;
  const auto oldest_first = static_cast<std::int64_t>(replica.step % kSteps) << 32;
  const auto within = oldest_first + (is_long ? agenda_.place(replica) : 0);
  return Run{cursor, rank(precedence, within), false, true};
}

Seconds Work::earliest_start(const Replica& replica, const Run& run) const {
  const auto is_due = [&](const Replica& other) {
    return other.step == cursor_step_ && (is_owned(other.id) || shadows_.contains(other.id));
  };
  const Seconds until = replica.step >= cursor_step_ ? agenda_.yields_until(replica, is_due) : 0;
  return !context_.has_passed(until) || has_room_for(replica, run) ? until : kNever;
}

bool Work::has_room_for(const Replica& replica, const Run& run) const {
  if (run.as_owner || owned_.empty() || is_owned(replica.id)) return true;
  if (replica.cost < Agenda::kShort) {
    // Each goes ahead of this node's own tiles only once.
    return context_.threads() == 1 || replica.step + 1 >= cursor_step_ || share_.has_all_tiles();
  }
  // A drain's must run sooner or later, though its cost is only a guess until it has.
  Load all(context_.threads());
  if (context_.order().release_by() > 0)
    replicas_.for_each([&](const Replica& other) { all.add(other.cost); });
  // The same costs, added in another order, may come to a little more.
  const Seconds step_s =
      std::max(context_.order().steering().longest_step_s(), all.seconds() + Agenda::kShort);
  return agenda_.has_room_for(replica, owned_, cursor_step_, step_s, share_.tally().has_value());
}

}  // namespace bellows::protocol
