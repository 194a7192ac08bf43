#include "protocol/work/save/saves.hpp"

#include <algorithm>
#include <cmath>
#include <tuple>
#include <utility>

#include "base/check.hpp"
#include "grid/slip.hpp"
#include "protocol/work/save/shelving.hpp"

namespace bellows::protocol {
namespace {

wire::Purpose purpose_of(const wire::SaveOrder& save) {
  return save.repair() ? wire::REPAIR : save.urgent() ? wire::RECLAIM : wire::SAVE;
}

std::optional<Cut> cut_if(bool exists, const wire::SaveOrder& save) {
  return exists ? std::optional(cut_of(save)) : std::nullopt;
}

}  // namespace

Saves::Saves(Context& context, Copies& copies, DiskWork::Checkpoint& checkpoint, Replicas& replicas,
             Receiver& receiver)
    : context_(context),
      copies_(copies),
      replicas_(replicas),
      receiver_(receiver),
      tasks_(context.world()),
      headroom_(context, copies),
      disk_work_(context, copies, checkpoint, replicas, receiver) {}

void Saves::order_changed() {
  const auto& order = context_.order();
  const auto kept = cut_if(order.has_kept(), order.kept());
  // Their tiles have come to life from other copies, so a repair must not count these.
  if (!context_.record().restore().packed()) copies_.drop_unreadable();
  if ((duty_ ? duty_->order.id() : 0) != order.save().id()) {
    const bool was_kept = duty_ && duty_->order.id() == order.kept().id();
    if (was_kept && duty_->error.empty() && duty_->missing.empty())
      context_.tried_to(Chore::kSave, "");
    duty_.reset();
    receiver_.cancel_if(
        [](const wire::Pull& pull) { return pull.has_step() && pull.part_of().empty(); });
  }
  copies_.keep_only(kept, cut_if(order.has_save(), order.save()));
  if (order.has_save() && !duty_) begin(order.save());
  copies_.set_unchecked(order.save().layout() > order.cursor().layout());
  disk_work_.order_changed();
  if (order.save().has_cursor()) copies_.set_cursor(order.save().cursor());
  if (order.kept().has_cursor()) copies_.set_cursor(order.kept().cursor());
}

void Saves::begin(const wire::SaveOrder& order) {
  auto& duty = duty_.emplace(
      Duty{order, context_.layout(order.source_layout()), context_.layout(order.layout())});
  duty.losses_before = copies_.losses(order.step());
  // The coordinator names a layout only when all who are in it know it.
  if (!duty.target) return;
  if (!duty.source) duty.source = duty.target;
  duty.progressed_at = context_.now();

  std::vector<TileId> to_pull;
  for (TileId tile = 0; tile < context_.tile_count(); ++tile) {
    const auto level = level_needing(tile);
    if (!level) continue;
    const bool is_owner = owner_of(*duty.target, tile) == context_.self();
    const bool is_keeper = keeper_of(*duty.target, tile) == context_.self();
    const bool computes_it = owner_of(*duty.source, tile) == context_.self();
    if (is_owner) duty.owned.push_back(tile);
    if (!is_owner && !is_keeper) duty.standing_in.insert(tile);
    duty.missing[tile] = *level;
    ++duty.missing_count[*level];
    if (const auto* copy = copies_.find(order.step(), tile)) {
      count_as_held(*copy);
    } else if (is_owner && context_.record().restore().packed()) {
      duty.error = fmt::format("its copy of tile {} was damaged, and no tile is live", tile);
    } else if (is_owner || computes_it) {
      duty.to_pin.insert(tile);
    } else {
      to_pull.push_back(tile);
    }
  }
  pull_in_order(std::move(to_pull));
  replicas_.for_each([&](const Replica& replica) { pin_if_wanted(replica); });
}

/// The level that cannot be reached until this node holds the tile, if there is one.
std::optional<wire::SaveLevel> Saves::level_needing(TileId tile) const {
  const NodeId self = context_.self();
  const auto& [source, target] = std::tie(*duty_->source, *duty_->target);
  if (owner_of(target, tile) == self) return wire::SAVE_PINNED;
  if (!duty_->order.replicate()) return std::nullopt;
  if (owner_of(source, tile) == self) return wire::SAVE_SAFE;
  if (keeper_of(target, tile) != self) return std::nullopt;
  const bool can_wait = interim_holder(context_.view(), source, target, tile) != 0;
  return can_wait ? wire::SAVE_WHOLE : wire::SAVE_SAFE;
}

void Saves::advance(const LinkUse& link) {
  headroom_.advance(duty_ && !duty_->missing.empty());
  begin_part_if_pinned();
  disk_work_.advance(link);
  for (auto& [node, message] : std::exchange(kept_notices_, {})) {
    context_.send(node, wire::Lane::kBulk, std::move(message));
  }
  if (!duty_) return;
  if (duty_->error.empty() && copies_.losses(duty_->order.step()) > duty_->losses_before)
    duty_->error = "one of its copies has turned out to be of no use";
  if (!duty_->to_pin.empty() && duty_->source != duty_->target &&
      context_.every(tuning::kPinReview, next_review_)) {
    pull_what_cannot_be_pinned();
  }
  limit_waiting();
}

/// A copy may never come: its source has dropped it, say, or hangs. The save then fails, and the
/// coordinator orders another. The clock runs only once the step has ended and no seeds are
/// crossing, since until then a wait is no sign of anything.
void Saves::limit_waiting() {
  auto& duty = *duty_;
  if (!duty.error.empty() || (duty.pulling == 0 && duty.given_up.empty())) return;
  // Its own requests may be queued behind what it sends.
  const auto bytes = receiver_.meter().bytes() + context_.sent().save_bytes();
  const bool is_waiting = std::exchange(bytes_moved_, bytes) == bytes &&
                          copies_.has_cursor(duty.order.step()) &&
                          context_.record().resizes().empty() &&
                          context_.config().carrier->senders_in_mid_chunk().empty();
  if (!is_waiting) duty.progressed_at = context_.now();
  // Long enough for a source that has died, or a link that has broken, to be dealt with as such,
  // and for the copies to cross. It doubles each time that it runs out, in case the wait is only
  // for a very slow link.
  const double rate = receiver_.meter().bytes_per_s();
  const auto left = static_cast<double>(duty.missing.size() * context_.engine().packed_bytes(0));
  const Seconds to_cross = rate > 0 ? left / rate : 0;
  const Seconds patience = std::ldexp(
      2 * (context_.failure_timeout() + to_cross) + 10 + context_.order().step_s(), waits_in_vain_);
  if (!context_.due(duty.progressed_at + patience)) return;
  ++waits_in_vain_;
  duty.error =
      fmt::format("it waited {:.0f} s in vain for tile {}", patience, duty.missing.begin()->first);
}

void Saves::begin_part_if_pinned() {
  if (!duty_ || !duty_->error.empty()) return;
  const auto& name = duty_->order.checkpoint();
  const auto& checkpoint = context_.order().checkpoint();
  // The order of a new era can come before its record, with a checkpoint that this node has
  // dropped.
  if (name.empty() || name != checkpoint.name() || checkpoint.is_carried_over() ||
      disk_work_.has_begun_checkpoint())
    return;
  if (level() >= wire::SAVE_PINNED) disk_work_.begin_checkpoint(duty_->owned);
}

// ---- Getting the copies.

/// First what makes the save safe. Then all keepers take the leavers in the same order, so that
/// they become free one after another, and not all at the end. The last in the tree come first, as
/// their going moves nobody.
void Saves::pull_in_order(std::vector<TileId> tiles) {
  const auto& duty = *duty_;
  std::ranges::sort(tiles, {}, [&](TileId tile) {
    const auto level = duty.missing.at(tile);
    const auto source = context_.view().position(owner_of(*duty.source, tile)).value_or(0);
    return std::tuple(level, level == wire::SAVE_WHOLE ? -std::ptrdiff_t(source) : 0, tile);
  });
  for (const TileId tile : tiles) pull(tile);
}

/// The old owner comes first: if it is leaving, its link is idle. It may be a moment late in
/// hearing of the save, and the new owner a superstep late with the tile.
std::vector<NodeId> Saves::sources_of(TileId tile, bool frees_old_owner) const {
  std::vector<NodeId> sources(frees_old_owner ? tuning::kTriesToFree : 1,
                              owner_of(*duty_->source, tile));
  sources.push_back(owner_of(*duty_->target, tile));
  std::erase(sources, context_.self());
  return sources;
}

void Saves::pull(TileId tile) {
  const auto& duty = *duty_;
  Errand errand;
  errand.pull.set_tile(tile);
  errand.pull.set_step(duty.order.step());
  errand.pull.set_purpose(purpose_of(duty.order));
  errand.frees_source = duty.missing.at(tile) == wire::SAVE_WHOLE;
  errand.sources = sources_of(tile, errand.frees_source);
  if (errand.sources.empty()) {
    duty_->error = fmt::format("the only copy of tile {} is damaged", tile);
    return;
  }
  const auto earlier = copies_.newest(tile);
  errand.prepare = [this, earlier](wire::Pull& pull) {
    pull.set_purpose(purpose_of(context_.order().save()));
    for (const auto& field : earlier.fields) pull.add_have(field.version + 1);
  };
  errand.deliver = [this, tile, earlier, save = duty.order.id()](Cargo cargo, auto done) {
    auto work = [tile, earlier, cargo = std::move(cargo), shelf = context_.config().shelf] {
      return shelve(tile, cargo, earlier, *shelf);
    };
    tasks_.run(Pool::kCopy, "shelve", tile, std::move(work), [=, this](auto copy) {
      done();
      if (duty_ && duty_->order.id() == save) --duty_->pulling;
      hold(save, tile, std::move(copy));
    });
  };
  ++duty_->pulling;
  receiver_.add(std::move(errand));
}

void Saves::pin_if_wanted(const Replica& replica) {
  disk_work_.take_if_wanted(replica);
  if (!duty_ || replica.step != duty_->order.step() || !duty_->to_pin.contains(replica.id)) return;
  const auto pin =
      [this, save = duty_->order.id()](const Replica* at_rest) -> std::optional<Replicas::Visit> {
    if (at_rest == nullptr || !duty_ || duty_->order.id() != save) return std::nullopt;
    if (at_rest->step != duty_->order.step() || duty_->to_pin.erase(at_rest->id) == 0) {
      return std::nullopt;
    }
    if (!should_pull_instead(at_rest->id)) return pin_visit(at_rest->id);
    pulled_instead_ = {duty_->order.layout(), save};
    pull(at_rest->id);
    return std::nullopt;
  };
  replicas_.visit(replica.id, pin);
}

/// A shadow's owner holds the same copy, and to fetch that makes no superstep wait for the disk.
/// What room there is goes first to the tiles that only this node can pin.
bool Saves::should_pull_instead(TileId tile) const {
  const auto is_own = [&](TileId it) { return owner_of(*duty_->source, it) == context_.self(); };
  if (is_own(tile) || !duty_->order.replicate() || context_.order().may_stall()) return false;
  // If this is a second try, the owner may be what failed the first.
  if (pulled_instead_.layout == duty_->order.layout() && pulled_instead_.save != duty_->order.id())
    return false;
  std::uint64_t bytes = context_.engine().packed_bytes(tile);
  for (const TileId other : duty_->to_pin)
    bytes += is_own(other) ? context_.engine().packed_bytes(other) : 0;
  return !context_.config().shelf->has_room_for(bytes);
}

/// A tile is pinned in no time and shelved later, while it computes on. Until then its old values
/// take up memory. So if there is no room for them, it waits until it has been shelved.
Replicas::Visit Saves::pin_visit(TileId tile) {
  const auto shelf = context_.config().shelf;
  auto room = shelf->claim(context_.engine().packed_bytes(tile) + replicas_.list_bytes(tile));
  const bool has_room = room != nullptr;
  const auto snapshot = std::make_shared<std::optional<Snapshot>>();
  const auto copy = std::make_shared<std::optional<store::Copy>>();
  // A shadow that differs from its owner's copy is for the resize to judge.
  const bool is_own = owner_of(*duty_->source, tile) == context_.self();
  const auto to_shelf = [=, is_in_place = duty_->order.in_place()] {
    auto taken = *std::exchange(*snapshot, std::nullopt);
    if (is_own) check_unchanged(taken);
    taken.unchanged.clear();
    return is_in_place ? leave_in_place(std::move(taken)) : shelve(std::move(taken), *shelf);
  };
  auto work = [=, room = std::move(room), earlier = copies_.newest(tile),
               fields = context_.engine().field_count()](const grid::Tile& at_rest) {
    snapshot->emplace(tile, at_rest, fields, earlier).room = room;
    if (!has_room) *copy = to_shelf();
  };
  if (!has_room) count_spilling(1);
  auto done = [=, this, save = duty_->order.id()](const std::string& error) {
    if (!has_room) count_spilling(-1);
    if (!has_room || !error.empty()) return hold(save, tile, {std::move(*copy), error});
    tasks_.run(Pool::kPin, "pin", tile, to_shelf,
               [=, this](auto shelved) { hold(save, tile, std::move(shelved)); });
  };
  return {"pin", std::move(work), std::move(done), has_room};
}

void Saves::count_spilling(int more_tiles) {
  spilling_s_ = spilling_s();
  spilling_counted_at_ = context_.now();
  tiles_spilling_ += more_tiles;
}

Seconds Saves::spilling_s() const {
  return spilling_s_ + (tiles_spilling_ > 0 ? context_.now() - spilling_counted_at_ : 0);
}

/// A shadow may have been seeded, or have run on, past the step.
void Saves::pull_what_cannot_be_pinned() {
  std::erase_if(duty_->to_pin, [&](TileId tile) {
    const auto* replica = replicas_.find(tile);
    if (replica == nullptr || replica->step <= duty_->order.step()) return false;
    pull(tile);
    return true;
  });
}

void Saves::hold(std::uint64_t save, TileId tile, Result<store::Copy> copy) {
  if (grid::is_slip(copy.kind))
    return context_.report_fault(copy.thrown(), context_.order().cursor().step());
  if (!duty_ || duty_->order.id() != save) return;
  if (!copy.value) {
    const bool is_needed_here = owner_of(*duty_->target, tile) == context_.self() ||
                                keeper_of(*duty_->target, tile) == context_.self();
    return is_needed_here ? fail(copy.error, copy.is_out_of_room) : give_up(tile);
  }
  BELLOWS_CHECK(copy.value->step == duty_->order.step());
  count_as_held(*copy.value);
  copies_.add(std::move(*copy.value));
}

/// A leaver's copy only stands in for the keeper's, so the save can do without it and be safe a
/// little later. Otherwise a node whose disk is full could never be drained.
void Saves::give_up(TileId tile) {
  if (!duty_->standing_in.contains(tile)) return cross_off(tile);
  duty_->given_up.insert(tile);
}

void Saves::fail(const std::string& error, bool is_out_of_room) {
  if (!duty_ || !duty_->error.empty()) return;
  duty_->error = error;
  context_.tried_to(Chore::kSave, error, is_out_of_room);
}

void Saves::cross_off(TileId tile) {
  auto& duty = *duty_;
  --duty.missing_count[duty.missing.extract(tile).mapped()];
  duty.progressed_at = context_.now();
}

void Saves::count_as_held(const store::Copy& copy) {
  auto& duty = *duty_;
  const auto level = duty.missing.at(copy.tile);
  cross_off(copy.tile);
  if (level == wire::SAVE_PINNED) {
    for (std::uint32_t field = 0; field < copy.fields.size(); ++field) {
      duty.digest += grid::digest_term(copy.tile, field, copy.fields[field].blob->hash());
    }
  }
  const NodeId old_owner = owner_of(*duty.source, copy.tile);
  if (keeper_of(*duty.target, copy.tile) == context_.self() && old_owner != context_.self() &&
      old_owner != owner_of(*duty.target, copy.tile)) {
    auto& kept = *kept_notices_[old_owner].mutable_kept();
    kept.set_save(duty.order.id());
    kept.add_tiles(copy.tile);
  }
}

void Saves::receive(const wire::Kept& kept) {
  if (!duty_ || duty_->order.id() != kept.save()) return;
  for (const TileId tile : kept.tiles()) {
    duty_->standing_in.erase(tile);
    if (duty_->given_up.erase(tile) > 0) cross_off(tile);
  }
}

// ---- Serving other keepers.

Supply::Stock Saves::stock(NodeId receiver, const wire::Pull& pull) const {
  if (!pull.part_of().empty()) return disk_work_.stock(receiver, pull);
  if (copies_.find(pull.step(), pull.tile()) != nullptr || is_only_hope(receiver, pull))
    return Stock::kHere;
  const bool is_coming = duty_ && duty_->order.step() == pull.step() && duty_->error.empty() &&
                         duty_->missing.contains(pull.tile()) &&
                         !duty_->given_up.contains(pull.tile());
  return is_coming ? Stock::kComing : Stock::kMissing;
}

/// A new owner asks for a tile only if it has not pinned it, so nobody has one that was given up
/// here. To load that fails the save at once, since leavers are waiting for the next.
bool Saves::is_only_hope(NodeId receiver, const wire::Pull& pull) const {
  return duty_ && duty_->order.step() == pull.step() && duty_->error.empty() &&
         duty_->given_up.contains(pull.tile()) && owner_of(*duty_->target, pull.tile()) == receiver;
}

void Saves::load(NodeId receiver, const wire::Pull& pull, Loaded loaded) {
  if (!pull.part_of().empty()) return disk_work_.load(receiver, pull, std::move(loaded));
  if (copies_.find(pull.step(), pull.tile()) == nullptr) {
    BELLOWS_CHECK(is_only_hope(receiver, pull));
    duty_->error =
        fmt::format("it could not hold tile {}, which the new owner asks for", pull.tile());
    return loaded(std::nullopt);
  }
  const auto work = [pull, copy = *copies_.find(pull.step(), pull.tile())] {
    return fetch(copy, pull);
  };
  tasks_.run(Pool::kCopy, "fetch", pull.tile(), work, [this, pull, loaded](Result<Cargo> cargo) {
    if (!cargo.value) {
      if (cargo.is_damage) copies_.remove(pull.step(), pull.tile());
      copies_.distrust(cargo.is_damage ? cargo.error : "");
      fail(cargo.error);
    }
    loaded(std::move(cargo.value));
  });
}

// ---- Reporting.

wire::SaveLevel Saves::level() const {
  if (!duty_->owned.empty() && !copies_.has_cursor(duty_->order.step())) return wire::SAVE_STARTED;
  for (const auto& [level, count] : duty_->missing_count) {
    if (count > 0) return static_cast<wire::SaveLevel>(level - 1);
  }
  return wire::SAVE_WHOLE;
}

bool Saves::is_writing_a_part() const {
  const auto& name = context_.order().checkpoint().name();
  const bool is_to_begin =
      !disk_work_.has_begun_checkpoint() && duty_ && duty_->order.checkpoint() == name;
  return (!name.empty() && is_to_begin) || disk_work_.is_needed();
}

void Saves::fill(wire::Tally& tally) const {
  const auto on_this_node = [&](const std::string& what) {
    return fmt::format("node {}: {}", context_.config().info.name(), what);
  };
  tally.set_lacks_room(headroom_.is_lacking());
  if (duty_) {
    auto& save = *tally.mutable_save();
    save.set_id(duty_->order.id());
    save.set_level(level());
    save.set_digest(duty_->digest);
    if (!duty_->error.empty()) save.set_error(on_this_node(duty_->error));
  }
  const auto& kept = context_.order().kept();
  if (const auto damage = copies_.damage(kept.step()); kept.id() != 0 && !damage.empty()) {
    tally.mutable_flaw()->set_save(kept.id());
    tally.mutable_flaw()->set_node(context_.self());
    tally.mutable_flaw()->set_what(on_this_node(damage));
  }
}

}  // namespace bellows::protocol
