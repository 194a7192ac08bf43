// The part of Work that decides which tile computes next, and how long shadows may take.

#include <cstdint>
#include <span>
#include <utility>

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
  kClosing,    // A few owned tiles, which give a drain the time to commit before the boundary.
  kChecked,
};

std::int64_t rank(Precedence precedence, std::int64_t within) {
  return (static_cast<std::int64_t>(precedence) << 56) + within;
}

}  // namespace

std::optional<Run> Work::next_run(const Replica& replica) const {
  if (head_start_ && head_start_->step() == replica.step && is_owned(replica.id)) {
    if (feeds_.is_to_move(replica.id)) return std::nullopt;
    return Run{head_start_, rank(Precedence::kLong, agenda_.place(replica)), true};
  }
  const auto found = cursors_.find(replica.step);
  if (found == cursors_.end() || found->second->finished()) return std::nullopt;
  const auto& cursor = found->second;
  const TileId tile = replica.id;
  const auto layout = context_.layout(cursor->layout());
  const bool is_long = agenda_.is_long(replica);
  const bool is_wanted = feeds_.is_wanted_later(replica);
  const auto long_rank = rank(Precedence::kLong, agenda_.place(replica, is_wanted));

  if (layout && owner_of(*layout, tile) == context_.self()) {
    // A forwarded cursor can overtake the order, which may ask for a save of this step.
    if (replica.step != cursor_step_ || feeds_.awaits_seeding(replica)) return std::nullopt;
    if (is_long) return Run{cursor, long_rank, true, feeds_.is_fed(tile)};
    if (is_wanted) return Run{cursor, rank(Precedence::kWanted, tile), true};
    if (feeds_.is_fed(tile)) return Run{cursor, rank(Precedence::kFed, tile), true, true};
    // Seeds are pulled in rising order, so these are computed from the other end.
    if (feeds_.is_to_move(tile)) {
      return Run{cursor, rank(Precedence::kUnseeded, context_.tile_count() - tile), true};
    }
    const bool is_closing = tile >= first_closing_;
    return Run{cursor, rank(is_closing ? Precedence::kClosing : Precedence::kOwned, tile), true};
  }
  if (!shadows_.contains(tile)) return std::nullopt;
  // The current superstep may be waiting for it. And with several threads, some would run dry while
  // the faces of an earlier superstep were awaited.
  const bool is_owed =
      is_owned(tile) || (replica.step < cursor_step_ && context_.config().info.threads() > 1);
  if (is_long && !is_owed) return Run{cursor, long_rank, false, true};
  const auto precedence = is_owed                     ? Precedence::kOwed
                          : shadows_.is_checked(tile) ? Precedence::kChecked
                                                      : Precedence::kUnchecked;
  constexpr Step kSteps = 1 << 20;
  const auto oldest_first = static_cast<std::int64_t>(replica.step % kSteps) << 32;
  const auto within = oldest_first + (is_long ? agenda_.place(replica) : 0);
  return Run{cursor, rank(precedence, within), false, true};
}

bool Work::may_start(const Replica& replica, const Run& run) {
  const auto is_due = [&](const Replica& other) {
    return other.step == cursor_step_ && (is_owned(other.id) || shadows_.contains(other.id));
  };
  if (replica.step >= cursor_step_ && agenda_.should_yield(replica, is_due)) return false;
  if (run.as_owner || owned_.empty() || is_owned(replica.id)) return true;
  if (replica.cost < Agenda::kShort) {
    // Each goes ahead of this node's own tiles only once.
    return context_.config().info.threads() == 1 || replica.step + 1 >= cursor_step_ ||
           share_.has_all_tiles();
  }
  const auto guess = replica.samples > 0 ? Shadows::Guess::kLow : Shadows::Guess::kAsOnOwner;
  // One that is behind may also use the time that the job's supersteps take anyway.
  const Seconds usual = replica.step < cursor_step_ ? context_.order().expected_s() : 0;
  const Seconds step_s = std::max(shadows_.longest_step(guess), usual);
  return agenda_.has_room_for(replica, owned_, cursor_step_, step_s, share_.tally().has_value());
}

Seconds Work::end_of_waiting() const {
  const Seconds elapsed = context_.job_time() - context_.order().cursor().issued_at();
  return context_.now() - elapsed + shadows_.longest_step();
}

/// More of them would hold up the drain's save. They wait only as long as the barrier would.
void Work::choose_closing_tiles() {
  constexpr std::size_t kOwnedForEach = 10;
  const bool is_wanted =
      context_.order().release_by() > 0 && shadows_.size() > 0 && !owned_.empty();
  TileId first = kNoneClosing;
  if (is_wanted) {
    if (!context_.due(next_closing_review_)) return;
    const auto closing = std::span(owned_).last(1 + owned_.size() / kOwnedForEach);
    Seconds until = end_of_waiting();
    for (const TileId tile : closing) {
      if (const auto* replica = replicas_.find(tile)) until -= replica->cost;
    }
    // A shadow's kernel may have just begun by then.
    if (const auto* replica = replicas_.find(closing[0])) until -= replica->cost;
    next_closing_review_ = context_.due(until) ? kNever : until;
    if (next_closing_review_ != kNever) first = closing[0];
  }
  if (std::exchange(first_closing_, first) != first) replicas_.reconsider_all();
}

/// A working node has no idle time in which its shadows could keep up, so it holds the barrier for
/// them: for as long as a superstep will take it after the resize, and a little more to catch up.
bool Work::should_wait_for_shadows() {
  if (shadows_.size() == 0 || !context_.view().is_working(context_.self())) return false;
  if (!replicas_.has_work() && !shadows_.any_short_of(share_.step())) return false;
  // By the time that it comes, more may have been measured.
  if (!shadow_deadline_ || context_.due(*shadow_deadline_)) {
    shadow_deadline_ = end_of_waiting();
  }
  return !context_.due(*shadow_deadline_);
}

}  // namespace bellows::protocol
