#include "protocol/work/save/copy_task.hpp"

#include <algorithm>
#include <cmath>
#include <tuple>
#include <utility>

#include "base/check.hpp"
#include "base/hash.hpp"
#include "grid/slip.hpp"
#include "protocol/core/last_copies.hpp"
#include "protocol/work/save/copy_errand.hpp"
#include "protocol/work/save/reserves.hpp"
#include "protocol/work/save/tuning.hpp"

namespace bellows::protocol {

// ---- Which tiles are wanted.

void CopyTask::follow(const wire::Goal& goal, const wire::Writing& writing) {
  if (writing.has_snapshot() && !selection_) {
    snapshot_ = writing.snapshot();
    selection_ = std::make_shared<grid::Selection>(context_.settings().schema(), snapshot_);
  }
  goal_.set_purpose(goal.purpose());
  if (goal.revision() != goal_.revision() || goal.is_open() != goal_.is_open()) {
    follow_last_copies(false);
    if (goal.is_met() && is_open() && error_.empty()) context_.tried_to(Chore::kSave, "");
    if (is_open() && goal.is_open() && goal.layout() != goal_.layout())
      forget_redealt(*context_.layout(goal.layout()));
    goal_ = goal;
    goal_.clear_cursor();
    take_share();
  }
  follow_last_copies(goal.is_endangered());
  if (goal.is_moving()) follow_moves();
  follow_extras(writing);
}

/// Nothing will check a copy of a shadow that has been dropped, and a keeper must turn to the new
/// owner.
void CopyTask::forget_redealt(const wire::Layout& redealt) {
  std::set<TileId> unwanted;
  for (TileId tile = 0; tile < context_.tile_count(); ++tile) {
    if (owner_of(redealt, tile) == owner_of(*target_, tile)) continue;
    if (unproven_.erase(tile) > 0) copies_.remove(cut_, tile);
    const auto need = need_for(tile);
    if (awaits(tile) && need != Need::kStandIn && need != Need::kReserve) unwanted.insert(tile);
  }
  stop_getting(unwanted);
}

std::optional<CopyTask::Need> CopyTask::need_for(TileId tile) const {
  const NodeId self = context_.self();
  if (!is_open()) return std::nullopt;
  if (owner_of(*target_, tile) == self)
    return !selection_ || selection_->takes_from(tile) ? std::optional(Need::kOwner) : std::nullopt;
  if (!goal_.keepers_too()) return std::nullopt;
  const bool is_keeper = keeper_of(*target_, tile) == self;
  if (computes(tile)) return is_keeper ? Need::kSecondCopy : Need::kStandIn;
  if (reserve_of(tile) == self) return Need::kReserve;
  if (!is_keeper) return std::nullopt;
  const bool can_wait = interim_holder(context_.view(), *source_, *target_, tile) != 0;
  return can_wait ? Need::kFreesLeaver : Need::kSecondCopy;
}

void CopyTask::take_share() {
  // The coordinator names a layout only when all who are in it know it.
  target_ = context_.layout(goal_.layout());
  source_ = context_.layout(goal_.source_layout());
  if (!source_) source_ = target_;
  restored_from_ = holders_in(is_repair(goal_) ? context_.record().restore()
                                               : wire::Restore::default_instance());
  losses_before_ = copies_.losses(cut_);
  progressed_at_ = context_.now();
  choose_reserves();

  std::set<TileId> unwanted;
  for (const auto& [tile, need] : missing_) {
    if (need_for(tile).value_or(Need::kMoved) != need) unwanted.insert(tile);
  }
  stop_getting(unwanted);
  extras_from_.clear();
  if (!is_open()) {
    shared_fields_.clear();
    unread_.clear();
    return;
  }

  digest_ = 0;
  for (TileId tile = 0; tile < context_.tile_count(); ++tile) {
    const auto need = need_for(tile);
    owns_any_ = owns_any_ || need == Need::kOwner;
    if (!need || awaits(tile) || troubles_.contains(tile)) continue;
    if (const auto* copy = copies_.find(cut_, tile)) {
      if (need == Need::kOwner) count_in_digest(*copy);
      continue;
    }
    want(tile, *need);
    if (need == Need::kOwner && context_.record().restore().write_only()) {
      lacks_own_tile_ = true;
      cross_off(tile);
      give_up(fmt::format("its copy of tile {} was damaged, and no tile is live", tile));
    } else if (need == Need::kOwner || computes(tile)) {
      to_pin_.insert(tile);
    } else if (need == Need::kReserve) {
      pull(tile, {owner_of(*source_, tile)});
    } else {
      after_seeds_.insert(tile);
    }
  }
  pull_unless_seeding();
  shared_.replicas.for_each([&](const Replica& replica) { pin_if_wanted(replica); });
}

/// None is worth a byte on the scratch disk.
void CopyTask::choose_reserves() {
  reserves_.clear();
  if (!is_open() || !goal_.is_early() || goal_.layout() <= context_.order().cursor().layout())
    return;
  reserves_ = holders_of_reserves(context_.view(), *source_, *target_);
  std::uint64_t bytes = 0;
  for (TileId tile = 0; tile < reserves_.size(); ++tile) {
    if (computes(tile) || reserves_[tile] == context_.self())
      bytes += context_.engine().packed_bytes(tile);
  }
  if (!context_.config().shelf->has_room_for(bytes))
    std::ranges::replace(reserves_, context_.self(), NodeId{0});
}

void CopyTask::follow_moves() {
  std::map<TileId, Move> moves;
  for (const auto& move : context_.record().copy_moves()) {
    if (move.cut() != cut_.id || move.to() != context_.self() || move.from().empty()) continue;
    // No leaver waits for a second copy of the next cut.
    const auto* source = context_.view().member(move.from(0));
    const bool is_urgent =
        cut_.id == context_.order().kept().cut() || (source != nullptr && is_draining(*source));
    for (const TileId tile : move.tiles()) {
      if (tile < context_.tile_count())
        moves[tile] = {{move.from().begin(), move.from().end()}, move.due(), is_urgent};
    }
  }
  const auto has_new_sources = [&](TileId tile) {
    return moves.contains(tile) &&
           (!moves_.contains(tile) || moves.at(tile).from != moves_.at(tile).from);
  };
  std::set<TileId> unwanted;
  std::map<TileId, Need> redirected;  // It keeps these, and their owner has gone.
  for (const auto& [tile, need] : missing_) {
    if (need == Need::kMoved && (!moves.contains(tile) || has_new_sources(tile) ||
                                 moves.at(tile).is_urgent > moves_.at(tile).is_urgent))
      unwanted.insert(tile);
    if ((need == Need::kSecondCopy || need == Need::kFreesLeaver) && pulling_.contains(tile) &&
        has_new_sources(tile)) {
      unwanted.insert(tile);
      redirected[tile] = need;
    }
  }
  stop_getting(unwanted);
  // A part may have been counting on them.
  if (!unwanted.empty()) extras_from_.clear();
  moves_ = std::move(moves);
  for (const auto& [tile, need] : redirected) {
    want(tile, need);
    pull_for_goal(tile);
  }
  for (const auto& [tile, move] : moves_) {
    if (awaits(tile) || troubles_.contains(tile) || copies_.find(cut_, tile) != nullptr) continue;
    want(tile, Need::kMoved);
    put_off_.insert(tile);
  }
}

/// A tile that is awaited for a slower reason is asked for afresh.
void CopyTask::follow_last_copies(bool are_wanted) {
  const auto layout = context_.layout(context_.order().kept().layout());
  const std::uint64_t version = are_wanted && layout ? context_.record().version() : 0;
  if (std::exchange(last_copies_dealt_by_, version) == version) return;
  const auto tiles = version != 0 ? last_copies_for(context_.self(), context_.view(), *layout)
                                  : std::vector<TileId>();
  std::set<TileId> unwanted;
  for (const auto& [tile, need] : missing_) {
    if (std::ranges::binary_search(tiles, tile) ? need == Need::kExtra || need == Need::kMoved
                                                : need == Need::kLastCopy)
      unwanted.insert(tile);
  }
  stop_getting(unwanted);
  if (!unwanted.empty()) extras_from_.clear();
  for (const TileId tile : tiles) {
    if (awaits(tile) || troubles_.contains(tile) || copies_.find(cut_, tile) != nullptr) continue;
    std::vector sources{owner_of(*layout, tile), keeper_of(*layout, tile)};
    if (tile % 2 == 1) std::ranges::reverse(sources);
    std::erase_if(sources, [&](NodeId node) { return context_.view().member(node) == nullptr; });
    if (sources.empty()) continue;
    want(tile, Need::kLastCopy);
    pull(tile, std::move(sources));
  }
}

void CopyTask::follow_extras(const wire::Writing& writing) {
  std::map<TileId, std::vector<NodeId>> from;
  for (const auto& extra : writing.extras()) {
    if (extra.node() != context_.self() || extra.stage() != wire::Writing::Extra::FETCHES ||
        extra.from().empty())
      continue;
    for (const TileId tile : extra.tiles())
      from[tile].assign(extra.from().begin(), extra.from().end());
  }
  if (from == extras_from_) return;
  std::set<TileId> unwanted;
  for (const auto& [tile, need] : missing_) {
    if (need == Need::kExtra && (!from.contains(tile) || from.at(tile) != extras_from_[tile]))
      unwanted.insert(tile);
  }
  stop_getting(unwanted);
  extras_from_ = std::move(from);
  for (const auto& [tile, sources] : extras_from_) {
    if (awaits(tile) || copies_.find(cut_, tile) != nullptr) continue;
    want(tile, Need::kExtra);
    pull(tile, sources);
  }
}

void CopyTask::want(TileId tile, Need need) {
  missing_[tile] = need;
  ++missing_count_[need];
}

void CopyTask::cross_off(TileId tile) {
  --missing_count_[missing_.extract(tile).mapped()];
  to_pin_.erase(tile);
  put_off_.erase(tile);
  after_seeds_.erase(tile);
  pulling_.erase(tile);
  progressed_at_ = context_.now();
}

void CopyTask::stop_getting(const std::set<TileId>& tiles) {
  if (tiles.empty()) return;
  shared_.receiver.cancel_if([&](const wire::Pull& pull) {
    return pull.has_step() && cut_of(pull) == cut_ && tiles.contains(pull.tile());
  });
  for (const TileId tile : tiles) cross_off(tile);
}

void CopyTask::end() {
  stop_getting(std::set(pulling_));
}

void CopyTask::advance() {
  if (!put_off_.empty()) get_moved_copies();
  if (!after_seeds_.empty()) pull_unless_seeding();
  if (!is_open() || is_snapshot()) return;
  if (copies_.losses(cut_) > losses_before_ || copies_.has_unreadable(cut_) ||
      shares_known_damage())
    give_up("one of its copies has turned out to be of no use");
  read_back();
  if (!to_pin_.empty() && source_ != target_ && context_.every(tuning::kPinReview, next_review_))
    pull_what_cannot_be_pinned();
  limit_waiting();
}

/// A copy may never come: its source has dropped it, say, or hangs. The goal then fails, and the
/// coordinator orders another. The clock runs only once the step has ended and no seeds are
/// crossing, since until then a wait is no sign of anything.
void CopyTask::limit_waiting() {
  if (!error_.empty() ||
      pulling_.size() <= missing_count_[Need::kExtra] + missing_count_[Need::kMoved] +
                             missing_count_[Need::kLastCopy] + missing_count_[Need::kReserve])
    return;
  // Its own requests may be queued behind what it sends.
  const auto& meter = shared_.receiver.meter();
  const auto bytes = meter.bytes() + context_.sent().save_bytes();
  const bool is_waiting = std::exchange(bytes_moved_, bytes) == bytes && copies_.has_cursor(cut_) &&
                          context_.record().resizes().empty() &&
                          context_.config().carrier->senders_in_mid_chunk().empty();
  if (!is_waiting) progressed_at_ = context_.now();
  // Long enough for a source that has died, or a link that has broken, to be dealt with as such,
  // and for the copies to cross. It doubles each time that it runs out, in case the wait is only
  // for a very slow link.
  const double rate = meter.bytes_per_s();
  const auto left = static_cast<double>(missing_.size() * context_.engine().whole_bytes(0));
  const Seconds to_cross = rate > 0 ? left / rate : 0;
  const Seconds patience =
      std::ldexp(2 * (context_.failure_timeout() + to_cross) + 10 + context_.order().step_s(),
                 shared_.waits_in_vain);
  if (!context_.due(progressed_at_ + patience)) return;
  ++shared_.waits_in_vain;
  give_up(fmt::format("it waited {:.0f} s in vain for tile {}", patience, *pulling_.begin()));
}

// ---- Pulls.

/// The earliest deadline has the link first, and for each its seeds go before its copies. Those who
/// send the copies have nothing else to send, so even one at a time would take half of the link.
/// A copy need not cross at all if the tile's shadow has yet to pass the cut's step.
void CopyTask::get_moved_copies() {
  std::vector<TileId> tiles;
  for (const TileId tile : std::set(put_off_)) {
    const Replica* replica = shared_.replicas.find(tile);
    if (is_open() && !is_repair(goal_) && replica != nullptr && replica->step <= cut_.step) {
      pin_if_wanted(*replica);
    } else if (moves_.at(tile).due < shared_.arrivals.first_seed_due()) {
      tiles.push_back(tile);
    }
  }
  std::ranges::stable_sort(tiles, {}, [&](TileId tile) { return moves_.at(tile).due; });
  for (const TileId tile : tiles) {
    put_off_.erase(tile);
    pull(tile, moves_.at(tile).from);
  }
}

/// A drain's cut may be ordered while this node still has seeds to fetch, and those come first.
void CopyTask::pull_unless_seeding() {
  if (goal_.layout() > context_.record().layout().number() &&
      shared_.arrivals.first_seed_due() < kNever)
    return;
  const auto tiles = std::exchange(after_seeds_, {});
  pull_in_order({tiles.begin(), tiles.end()});
}

/// First what gives the cut two copies. Then all keepers take the leavers in the same order, so
/// that they become free one after another, and not all at the end. The last in the tree come
/// first, as their going moves nobody.
///
/// In the end a few leavers would have to serve everybody. So where time is short, each keeper
/// takes the last ones in an order of its own.
void CopyTask::pull_in_order(std::vector<TileId> tiles) {
  const auto last = static_cast<std::size_t>(
      goal_.is_early() ? (1 + tuning::kLastLeavers) * target_->nodes_size() : 0);
  std::ranges::sort(tiles, {}, [&](TileId tile) {
    const Need need = missing_.at(tile);
    const NodeId source = need == Need::kFreesLeaver ? owner_of(*source_, tile) : 0;
    const auto place = context_.view().position(source).value_or(0);
    const auto turn = place < last ? hash_bytes(std::to_string(source ^ context_.self())) : 0;
    return std::tuple(need, restored_from_.contains(tile), -std::ptrdiff_t(std::max(place, last)),
                      turn, tile);
  });
  for (const TileId tile : tiles) pull_for_goal(tile);
}

/// The old owner comes first: if it is leaving, its link is idle. It may be a moment late in
/// hearing of the goal, and the new owner a superstep late with the tile.
void CopyTask::pull_for_goal(TileId tile) {
  const bool frees_leaver = missing_.at(tile) == Need::kFreesLeaver;
  std::vector<NodeId> sources(frees_leaver ? tuning::kTriesToFree : 1, owner_of(*source_, tile));
  if (restored_from_.contains(tile)) sources = restored_from_.at(tile);
  // Nodes that all send and receive keep their links only three quarters full.
  if (reserve_of(tile) != 0 && owner_of(*source_, tile) == owner_of(*target_, tile))
    sources.insert(sources.begin(), reserve_of(tile));
  sources.push_back(owner_of(*target_, tile));
  if (moves_.contains(tile)) sources = moves_.at(tile).from;
  std::erase(sources, context_.self());
  if (sources.empty()) return give_up(fmt::format("the only copy of tile {} is damaged", tile));
  pull(tile, std::move(sources));
}

wire::Purpose CopyTask::purpose_of(TileId tile) const {
  if (missing_.at(tile) == Need::kExtra) return wire::SAVE;
  if (missing_.at(tile) == Need::kLastCopy) return wire::REPAIR;
  return missing_.at(tile) == Need::kMoved && moves_.at(tile).is_urgent ? wire::RECLAIM
                                                                        : goal_.purpose();
}

void CopyTask::pull(TileId tile, std::vector<NodeId> sources) {
  const auto earlier = is_snapshot() ? store::Copy{} : copies_.newest(tile);
  Errand errand = errand_for_copy(context_, shared_.tasks, cut_, tile, earlier, holder_of(tile));
  errand.pull.set_purpose(purpose_of(tile));
  errand.frees_source = missing_.at(tile) == Need::kFreesLeaver;
  errand.sources = std::move(sources);
  errand.prepare = [task = weak_from_this()](wire::Pull& pull) {
    if (const auto alive = task.lock(); alive && alive->awaits(pull.tile()))
      pull.set_purpose(alive->purpose_of(pull.tile()));
  };
  pulling_.insert(tile);
  shared_.receiver.add(std::move(errand));
}

/// A shadow may have been seeded, or have run on, past the step.
void CopyTask::pull_what_cannot_be_pinned() {
  std::erase_if(to_pin_, [&](TileId tile) {
    const auto* replica = shared_.replicas.find(tile);
    if (replica == nullptr || replica->step <= cut_.step) return false;
    pull_for_goal(tile);
    return true;
  });
}

// ---- Pins.

/// For the copy that a leaver would otherwise have to send.
bool CopyTask::can_stand_in(const Replica* replica) const {
  return replica != nullptr && replica->step == cut_.step && is_open() && !is_repair(goal_) &&
         shared_.arrivals.is_true(*replica);
}

/// A tile that has only just become this node's may be some supersteps behind.
void CopyTask::pin_if_wanted(const Replica& replica) {
  if (can_stand_in(&replica) && put_off_.erase(replica.id) > 0) to_pin_.insert(replica.id);
  if (replica.step < cut_.step || !to_pin_.contains(replica.id)) return;
  if (replica.step > cut_.step && !is_snapshot()) return;
  shared_.replicas.visit(replica.id,
                         [task = weak_from_this(), tile = replica.id](const Replica* at_rest) {
                           const auto alive = task.lock();
                           return alive ? alive->pin(tile, at_rest) : std::nullopt;
                         });
}

std::optional<Replicas::Visit> CopyTask::pin(TileId tile, const Replica* at_rest) {
  if (!to_pin_.contains(tile)) return std::nullopt;
  if (missing_.at(tile) == Need::kMoved && !can_stand_in(at_rest)) {
    to_pin_.erase(tile);
    put_off_.insert(tile);
    return std::nullopt;
  }
  if (at_rest == nullptr || at_rest->step != cut_.step) {
    if (is_snapshot())
      hold(tile, {.error = fmt::format("tile {} is no longer at superstep {}", tile, cut_.step)});
    return std::nullopt;
  }
  to_pin_.erase(tile);
  if (is_snapshot()) return shared_.pinning.selected(tile, snapshot_, selection_, holder_of(tile));
  if (!should_pull_instead(tile)) {
    if (!computes(tile) && !shared_.arrivals.is_true(*at_rest)) unproven_.insert(tile);
    const bool is_kept_by_another = goal_.keepers_too() && computes(tile) &&
                                    owner_of(*target_, tile) == context_.self() &&
                                    keeper_of(*target_, tile) != context_.self();
    return shared_.pinning.whole(tile, {computes(tile), goal_.in_place(), is_kept_by_another},
                                 holder_of(tile));
  }
  shared_.pulled_instead = {goal_.layout(), cut_};
  pull_for_goal(tile);
  return std::nullopt;
}

/// A shadow's owner holds the same copy, and to fetch that makes no superstep wait for the disk.
/// What room there is goes first to the tiles that only this node can pin.
bool CopyTask::should_pull_instead(TileId tile) const {
  if (computes(tile) || !goal_.keepers_too() || context_.order().may_stall()) return false;
  // If this is a second try, the owner may be what failed the first.
  const auto& [layout, cut] = shared_.pulled_instead;
  if (layout == goal_.layout() && cut != cut_) return false;
  std::uint64_t bytes = context_.engine().packed_bytes(tile);
  for (const TileId other : to_pin_)
    bytes += computes(other) ? context_.engine().packed_bytes(other) : 0;
  return !context_.config().shelf->has_room_for(bytes);
}

// ---- Fields that are taken over from an earlier cut.

/// Frames are left to the scrubber: they can be many times the state, and no new save mends one.
void CopyTask::note_shared_fields(const store::Copy& copy) {
  if (!is_open() || !goal_.keepers_too()) return;
  for (std::uint32_t field = 0; field < copy.fields.size(); ++field) {
    if (context_.engine().is_frame(field) || !copies_.shares(copy, field)) continue;
    const SharedBlob& blob = shared_fields_.emplace_back(copy.fields[field].blob);
    if (store::Shelf::is_spilled(*blob)) unread_.emplace_back(copy.tile, blob);
  }
}

/// One at a time, so that no transfer queues behind them all.
void CopyTask::read_back() {
  if (unread_.empty() || is_reading_back_ || !error_.empty()) return;
  is_reading_back_ = true;
  const TileId tile = unread_.back().first;
  const auto read = [blob = unread_.back().second] { blob->fetch(); };
  unread_.pop_back();
  shared_.tasks.run(Pool::kCopy, "scrub", tile, read,
                    [task = weak_from_this(), tile](const auto& checked) {
                      const auto alive = task.lock();
                      if (!alive) return;
                      alive->is_reading_back_ = false;
                      alive->context_.again();
                      if (checked.value) return;
                      if (checked.is_damage) alive->copies_.remove(alive->cut_, tile);
                      alive->copies_.distrust(checked.error);
                      alive->give_up(checked.error);
                    });
}

/// Whoever finds damage removes the copy only from the cut that it was reading.
bool CopyTask::shares_known_damage() const {
  return !copies_.damage(cut_).empty() &&
         std::ranges::any_of(shared_fields_, &Blob::is_known_damaged);
}

// ---- What comes of them.

Pinning::Done CopyTask::holder_of(TileId tile) {
  return [task = weak_from_this(), &context = context_, tile](Result<store::Copy> copy) {
    if (grid::is_slip(copy.kind))
      return context.report_fault(copy.thrown(), context.order().cursor().step());
    if (const auto alive = task.lock()) alive->hold(tile, std::move(copy));
  };
}

/// A goal can do without a stand-in's copy, and has two a little later. Otherwise a node whose disk
/// is full could never be drained. What a part lacks is for the part to report.
void CopyTask::hold(TileId tile, Result<store::Copy> copy) {
  if (!awaits(tile)) return;
  const Need need = missing_.at(tile);
  cross_off(tile);
  context_.again();
  if (copy.value) {
    if (need == Need::kOwner) count_in_digest(*copy.value);
    if (need == Need::kReserve)
      return copies_.add(cut_, std::move(*copy.value), Copies::Standing::kReserve);
    note_shared_fields(*copy.value);
    return copies_.add(
        cut_, std::move(*copy.value),
        unproven_.contains(tile) ? Copies::Standing::kUnproven : Copies::Standing::kPlain);
  }
  troubles_[tile] = copy.error;
  lacks_own_tile_ = lacks_own_tile_ || need == Need::kOwner;
  if (need == Need::kMoved) {
    context_.tried_to(Chore::kSave, copy.error, copy.is_out_of_room);
    context_.edit_report().set_cannot_hold(cut_.id);
  } else if (need != Need::kStandIn && need < Need::kReserve) {
    fail(copy.error, copy.is_out_of_room);
  }
}

void CopyTask::count_in_digest(const store::Copy& copy) {
  for (std::uint32_t field = 0; field < copy.fields.size(); ++field)
    digest_ += grid::digest_term(copy.tile, field, copy.fields[field].blob->hash());
}

void CopyTask::fail(const std::string& error, bool is_out_of_room) {
  if (!is_open() || is_snapshot() || !error_.empty()) return;
  error_ = error;
  context_.tried_to(Chore::kSave, error, is_out_of_room);
}

void CopyTask::give_up(const std::string& error) {
  if (error_.empty()) error_ = error;
}

bool CopyTask::awaits_copies() const {
  return !is_snapshot() && error_.empty() && std::ranges::any_of(missing_count_, [](auto count) {
    return count.first < Need::kReserve && count.second > 0;
  });
}

std::string CopyTask::trouble_with(TileId tile) const {
  return troubles_.contains(tile) ? troubles_.at(tile) : "";
}

bool CopyTask::is_only_hope(NodeId receiver, TileId tile) const {
  return is_open() && error_.empty() && troubles_.contains(tile) &&
         owner_of(*target_, tile) == receiver;
}

std::optional<wire::GoalTally> CopyTask::tally() const {
  if (!goal_.is_open() || is_snapshot()) return std::nullopt;
  wire::GoalTally tally;
  tally.set_cut(cut_.id);
  tally.set_revision(goal_.revision());
  const bool awaits_own =
      missing_count_.contains(Need::kOwner) && missing_count_.at(Need::kOwner) > 0;
  const bool needs_cursor = owns_any_ || copies_.find(cut_, 0) != nullptr;
  tally.set_owners_hold(!awaits_own && !lacks_own_tile_ &&
                        (!needs_cursor || copies_.has_cursor(cut_)) &&
                        !copies_.awaits_chapters(cut_));
  tally.set_all_hold(tally.owners_hold() && error_.empty() && !awaits_copies() &&
                     !is_reading_back_ && unread_.empty());
  tally.set_digest(digest_);
  tally.set_error(error_);
  return tally;
}

}  // namespace bellows::protocol
