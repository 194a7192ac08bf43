#include "protocol/coordinator/save/saver.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "protocol/coordinator/office/cover.hpp"
#include "protocol/core/differences.hpp"
#include "protocol/core/tuning.hpp"

namespace bellows::protocol {
namespace {

bool has_lost_a_node(const Office& office, std::uint64_t number) {
  const auto layout = office.context.layout(number);
  return layout && std::ranges::any_of(layout->nodes(), [&](NodeId node) {
           return !office.context.view().is_working(node);
         });
}

}  // namespace

void Saver::reset() {
  final_digest_.reset();
  retry_at_ = 0;
  is_held_up_ = false;
  office_.is_saving_first = false;
}

void Saver::inherit() {
  if (office_.order().save().level() >= wire::SAVE_SAFE) keep(wire::SAVE_SAFE);
}

void Saver::repair(const wire::Cursor& cursor) {
  wire::SaveOrder save;
  save.set_id(office_.next_id());
  save.set_cut(office_.context.record().restore().cut());
  save.set_step(cursor.step());
  save.set_layout(office_.context.record().layout().number());
  save.set_source_layout(save.layout());
  save.set_replicate(true);
  save.set_repair(true);
  save.set_level(wire::SAVE_PINNED);
  *save.mutable_cursor() = cursor;
  *office_.edit_order().mutable_kept() = save;
  // Otherwise the save that its checkpoint rides on is about to take the place of this.
  if (!is_packed() || office_.order().checkpoint().is_last())
    *office_.edit_order().mutable_save() = save;
}

/// The next save mends it, since the node builds on none of its copies any more.
void Saver::note_flaw(const wire::Flaw& flaw) {
  if (flaw.save() != office_.order().kept().id() || flaw.save() == office_.flaw.save()) return;
  if (flaw.what() != office_.flaw.what()) {
    office_.chronicle.warn("saving again, because of a bad copy on " + flaw.what());
  }
  office_.flaw = flaw;
  office_.needs_review = true;
}

// ---- The save under way.

void Saver::follow() {
  budget_.watch();
  const bool lacks_room = office_.total != nullptr && office_.total->lacks_room();
  if (std::exchange(lacks_room_, lacks_room) && !lacks_room && is_near_)
    office_.needs_review = true;
  if (office_.total != nullptr && office_.total->has_flaw()) note_flaw(office_.total->flaw());
  const auto& order = office_.order();
  if (!order.has_save() || keeping_) return;
  const auto& save = order.save();
  if (is_for_aborted_plan(save)) return drop();
  if (save.replicate() && !save.urgent() && is_urgent(save))
    office_.edit_order().mutable_save()->set_urgent(true);
  const auto& latest = office_.next_cursor ? *office_.next_cursor : order.cursor();
  if (!save.has_cursor() && latest.step() == save.step()) {
    *office_.edit_order().mutable_save()->mutable_cursor() = latest;
  }
  if (failed_ == save.id()) {
    if (save.has_cursor() && office_.context.due(retry_at_)) drop();
    return;
  }
  if (office_.total == nullptr || office_.total->save().id() != save.id()) return;
  const auto& tally = office_.total->save();
  if (!tally.error().empty()) return failed(tally.error());
  // Until the switch, some holders may be outside the tally, and the plan may yet be aborted.
  const bool counts = save.has_cursor() && save.layout() <= order.cursor().layout();
  if (counts && tally.level() >= wire::SAVE_PINNED) progressed(tally);
}

/// The save is made afresh, but it stands for a moment first, so that every node has its try and
/// the first to fail is not taken for the only one. A checkpoint that rode on it waits for the
/// next, for as long as there is hope: the node at fault may yet mend, or be retired.
void Saver::failed(const std::string& error) {
  office_.chronicle.warn("a save failed on " + error);
  const auto& record = office_.draft();
  const bool is_retiring = std::ranges::any_of(record.members(), [&](const wire::Member& member) {
    return retirement_of(record, member.info().id()) != nullptr;
  });
  const bool is_hopeless = ++failures_ > tuning::kSavesToRetire && !is_retiring;
  if (is_hopeless && !office_.order().save().checkpoint().empty()) checkpointer_.fail(error);
  retry_at_ = office_.context.after(tuning::kRetry);
  failed_ = office_.order().save().id();
  failed_step_ = office_.order().save().step();
}

bool Saver::is_for_aborted_plan(const wire::SaveOrder& save) const {
  const auto& record = office_.context.record();
  if (save.layout() == save.source_layout() || save.layout() <= office_.order().cursor().layout()) {
    return false;
  }
  return save.layout() != record.layout().number() &&
         std::ranges::none_of(record.resizes(), [&](const wire::Resize& resize) {
           return resize.target().number() == save.layout();
         });
}

void Saver::progressed(const wire::SaveTally& tally) {
  const auto& save = office_.order().save();
  checkpointer_.save_pinned(save);
  if (save.cursor().finished()) final_digest_ = tally.digest();
  if (!save.replicate() && !office_.are_saves_on()) failures_ = 0;
  if (!save.replicate()) return drop();
  // The tally is of those who are left, and says nothing of what went with a leaver.
  if (has_lost_a_node(office_, save.layout())) {
    if (!is_kept(save) || tally.level() == wire::SAVE_WHOLE) drop();
    return;
  }
  note_tally(save, tally.level());
  if (!is_kept(save)) {
    // A save on one node waits for the disk, which one on two nodes need not.
    const bool is_outgrown =
        awaits_checkpoint(save.layout()) && is_on_two_nodes(office_.order().cursor().layout());
    if (is_outgrown || would_expose_needlessly(save.layout())) return drop();
    const bool is_disputed = save.step() >= first_step_to_repeat(office_.draft());
    is_held_up_ =
        save.step() > std::min(office_.first_unsafe_snapshot, office_.first_unpublished_snapshot) ||
        (is_disputed && office_.has_time_for_audits());
    if (is_held_up_) return;
    pinned_ = save.id();
    const bool is_safe = tally.level() >= wire::SAVE_SAFE && !awaits_checkpoint(save.layout());
    const bool will_do = is_safe || one_copy_will_do_ == save.id();
    if (will_do && is_in_catalog(save, tally.level())) return keep(tally.level());
    if (office_.order().hurry()) vouch_for(save);
  } else if (tally.level() == wire::SAVE_WHOLE && is_in_catalog(save, tally.level())) {
    if (office_.order().kept().level() < wire::SAVE_SAFE) became_safe(save);
    office_.edit_order().mutable_kept()->set_level(wire::SAVE_WHOLE);
    drop();
  }
}

void Saver::note_tally(const wire::SaveOrder& save, wire::SaveLevel level) {
  const std::pair news(save.id(), level);
  if (is_itemised(save) || std::exchange(noted_, news) == news) return;
  const auto layout = office_.context.layout(save.layout());
  BELLOWS_CHECK(layout != nullptr);
  office_.catalog.hear_tally(cut_of(save), *layout, level >= wire::SAVE_SAFE);
}

bool Saver::is_in_catalog(const wire::SaveOrder& save, wire::SaveLevel level) const {
  const bool needs_two = level >= wire::SAVE_SAFE && is_on_two_nodes(save.layout());
  const Cover needed = needs_two ? Cover::kTwo : Cover::kOne;
  return office_.catalog.cover(cut_of(save)) >= needed &&
         office_.catalog.cover(cut_of(save), working_members(office_.draft())) >= needed;
}

/// A leaver that is late may be killed, with the kept save. This one would then do, though it has
/// one copy so far.
void Saver::vouch_for(const wire::SaveOrder& save) {
  if (vouched_for_ == save.id() || !is_in_catalog(save, wire::SAVE_PINNED)) return;
  vouched_for_ = save.id();
  office_.safekeeping.when_safe([this, id = save.id(), step = save.step()] {
    if (office_.order().save().id() == id && office_.is_running())
      office_.changes.vouch_for_save(step);
  });
}

/// Nodes drop the old save when they hear of this, so a successor must be able to find it out, and
/// the output up to it must outlive this node, as no replay will give it again.
void Saver::keep(wire::SaveLevel level) {
  auto save = office_.order().save();
  save.set_level(level);
  if (level >= wire::SAVE_SAFE) became_safe(save);
  failures_ = 0;
  BELLOWS_CHECK(!keeping_ && save.has_cursor() && save.replicate());
  keeping_ = true;
  const auto replace_kept = [this, save] {
    keeping_ = false;
    if (office_.order().save().id() != save.id()) return;
    *office_.edit_order().mutable_kept() = save;
    office_.edit_order().set_saved_step(office_.saved_step);
    office_.needs_review = true;
  };
  const auto secure_output = [this, replace_kept] { office_.safekeeping.when_safe(replace_kept); };
  const bool exposes = office_.saved_step > 0 && report_if_exposed(save);
  exposes ? office_.scribe.when_published(secure_output) : secure_output();
}

bool Saver::is_on_two_nodes(std::uint64_t layout) const {
  const auto known = office_.context.layout(layout);
  return !known || known->nodes_size() > 1;
}

bool Saver::is_known_to_be_exposed() const {
  const auto& order = office_.order();
  return order.has_exposed_after() && order.exposed_after() == office_.saved_step;
}

bool Saver::awaits_second_node(std::uint64_t layout) const {
  const auto stays = [](const wire::Member& member) { return !member.has_deadline(); };
  // By the published record too, since an eviction lapses if the ledger does not take it.
  return !is_on_two_nodes(layout) && !is_known_to_be_exposed() &&
         office_.context.tile_count() > 1 &&
         (std::ranges::count_if(office_.draft().members(), stays) > 1 ||
          std::ranges::count_if(office_.context.record().members(), stays) > 1);
}

bool Saver::awaits_checkpoint(std::uint64_t layout) const {
  const auto is_leaving = [](const auto& member) {
    return member.working() && member.has_deadline();
  };
  return !is_on_two_nodes(layout) && !office_.is_save_on_disk() && !is_known_to_be_exposed() &&
         std::ranges::any_of(office_.draft().members(), is_leaving);
}

/// If the grow fails, a save on the one node must still be made in time.
bool Saver::would_expose_needlessly(std::uint64_t layout) const {
  if (!awaits_second_node(layout)) return false;
  Seconds earliest = kNever;
  for (const auto& member : office_.draft().members()) {
    if (member.has_deadline() && member.working()) earliest = std::min(earliest, member.deadline());
  }
  return earliest != kNever && !is_last_chance_to_save(earliest);
}

bool Saver::is_last_chance_to_save(Seconds deadline) const {
  const Seconds needed = office_.last_moments() + tuning::kStepsToSave * office_.order().step_s();
  return office_.context.job_time() + needed >= deadline;
}

void Saver::became_safe(const wire::SaveOrder& save) {
  if (!save.repair()) budget_.succeeded();
  gives_way_since_ = kNever;
  given_up_for_drains_ = 0;
  if (!is_on_two_nodes(save.layout()) || save.step() <= office_.saved_step) return;
  BELLOWS_CHECK(save.has_cursor() && save.layout() <= office_.order().cursor().layout());
  BELLOWS_CHECK(is_in_catalog(save, wire::SAVE_SAFE));
  office_.saved_step = save.step();
  auto event = office_.chronicle.event("saved");
  event.set_step(save.step());
  office_.chronicle.log(std::move(event));
  if (!is_kept(save)) return;
  office_.safekeeping.when_safe([this, step = save.step()] {
    if (office_.saved_step == step && office_.order().kept().step() == step)
      office_.edit_order().set_saved_step(step);
  });
}

bool Saver::accept_one_copy() {
  const auto& save = office_.order().save();
  one_copy_will_do_ = save.id();
  return keeping_ || (office_.order().has_save() && !is_kept(save) && pinned_ == save.id() &&
                      failed_ != save.id());
}

void Saver::do_without(NodeId leaver) {
  const auto& save = office_.order().save();
  if (!is_kept(save) && !keeping_ && office_.may_be_in(save.source_layout(), leaver)) drop();
  auto& kept = *office_.edit_order().mutable_kept();
  if (kept.level() == wire::SAVE_WHOLE && !office_.may_be_in(kept.layout(), leaver)) return;
  kept.set_level(wire::SAVE_PINNED);
}

bool Saver::report_if_exposed(const wire::SaveOrder& save) {
  if (save.level() >= wire::SAVE_SAFE && is_on_two_nodes(save.layout())) return false;
  return report_exposed(save.step());
}

bool Saver::report_exposed(Step step) {
  if (is_known_to_be_exposed()) return false;
  office_.edit_order().set_exposed_after(office_.saved_step);
  office_.changes.announce("exposed").set_step(step);
  return true;
}

void Saver::drop() {
  const auto& save = office_.order().save();
  if (save.replicate() && gives_way_since_ != kNever) ++given_up_for_drains_;
  checkpointer_.save_dropped(save);
  office_.edit_order().clear_save();
  is_held_up_ = false;
  office_.context.again();
}

void Saver::drop_unless_kept() {
  if (office_.order().has_save() && !is_kept(office_.order().save()) && !keeping_) drop();
}

// ---- The next save.

bool Saver::has_leavers(std::uint64_t number) const {
  const auto layout = office_.context.layout(number);
  return !layout || std::ranges::any_of(layout->nodes(), [&](NodeId node) {
    const auto* member = office_.context.view().member(node);
    return member == nullptr || is_draining(*member);
  });
}

/// The layout that takes the leavers' tiles, as soon as its seeds have crossed.
std::optional<std::uint64_t> Saver::layout_to_drain_into() const {
  const auto& record = office_.context.record();
  if (!office_.do_all_know_the_layouts()) return std::nullopt;
  if (!office_.has_switched()) {
    const auto committed = record.layout().number();
    return has_leavers(committed) ? std::nullopt : std::optional(committed);
  }
  if (!has_target(record)) return std::nullopt;
  const auto& resize = record.resizes(0);
  const bool is_seeded = std::ranges::all_of(
      resize.nodes(), [&](NodeId node) { return office_.seeding_of(resize, node).seeded(); });
  return is_seeded ? std::optional(resize.target().number()) : std::nullopt;
}

/// Leavers wait for it, or resizes have held it up for as long as they may. But leavers that still
/// have tiles would be killed with them, so only their own save is the equal of their seeds.
bool Saver::is_urgent(const wire::SaveOrder& save) const {
  const auto& order = office_.order();
  if (is_starved()) return true;
  if (has_leavers(order.cursor().layout())) return save.layout() != order.cursor().layout();
  if (order.has_kept() && has_leavers(order.kept().layout())) return true;
  return !office_.context.record().resizes().empty() && budget_.is_overdue();
}

bool Saver::is_due() const {
  const auto& order = office_.order();
  const auto& kept = order.kept();
  if (!order.has_kept() || kept.level() < wire::SAVE_WHOLE || has_leavers(kept.layout()))
    return true;
  if (office_.flaw.save() == kept.id()) return true;
  return office_.has_outgrown_save() || is_time_for_one();
}

bool Saver::would_a_loss_undo_a_grow() const {
  const auto saved = office_.context.layout(office_.order().kept().layout());
  const auto in_force = office_.context.layout_in_force();
  return saved && in_force &&
         in_force->nodes_size() >= tuning::kGrowthWorthASave * saved->nodes_size();
}

bool Saver::is_time_for_one() const {
  const auto& order = office_.order();
  const auto& settings = office_.context.settings();
  if (settings.has_save_every())
    return horizon_of(order) - order.kept().step() >= settings.save_every();
  if (order.save_is_near()) return true;
  // In a resize it would only wait behind the seeds, and grow stale. And a loss goes back to the
  // save's layout, so one made just before a switch would undo the whole resize.
  const bool is_moving = !office_.context.record().resizes().empty() || !office_.has_switched();
  if (!is_moving && would_a_loss_undo_a_grow()) return true;
  return budget_.since_last() >= (is_moving && !budget_.is_overdue() ? 2 : 1) * budget_.interval();
}

/// One drain may put saves off, since its leavers would otherwise be killed with their tiles.
/// Drains in a row may not, nor may one that never ends.
bool Saver::is_starved() const {
  return budget_.is_overdue() &&
         (given_up_for_drains_ >= tuning::kTrials ||
          office_.context.has_passed(gives_way_since_ + tuning::kLongestGivingWay));
}

/// A checkpoint fails with its save, and may well succeed alone. A later one tries again, since no
/// save may be due for long, but not so often that a node would be retired for it.
bool Saver::may_risk_checkpoint() const {
  return failures_ == 0 ||
         (failures_ + 1 < tuning::kTrials && office_.order().checkpoint_step() >= failed_step_);
}

/// It should not wait in vain for one that the user has not asked for.
bool Saver::is_worth_one_for_checkpoint() const {
  const bool is_too_slow = office_.context.settings().has_save_every() &&
                           budget_.last_took() > tuning::kLongestWaitForCopies;
  return may_risk_checkpoint() && !is_too_slow && checkpointer_.prefers_real_save();
}

/// Its own checkpoint has stopped waiting for it, and it now holds up the next. Saves that are
/// spaced by the budget are never given up, since each puts off the one after it.
bool Saver::is_spare_save_in_the_way() const {
  const auto& save = office_.order().save();
  return office_.order().has_save() && save.id() == spare_ && !is_kept(save) &&
         office_.context.settings().has_save_every() && !is_due() &&
         budget_.since_last() > tuning::kLongestWaitForCopies &&
         checkpointer_.prefers_real_save() && !checkpointer_.needs_real_save();
}

bool Saver::has_stopped() const {
  return office_.order().cursor().finished() || office_.context.record().suspending() ||
         is_packed();
}

bool Saver::can_replicate() const {
  return office_.are_saves_on() && failures_ < tuning::kSavesToRetire;
}

/// Not if the save could not count, nor if the job is about to go on. And leavers whose deadline is
/// coming need every try that the disk can be given.
bool Saver::may_save_first() const {
  const auto& order = office_.order();
  const Seconds now = office_.context.job_time();
  const auto is_due_soon = [&](const wire::Member& member) {
    return member.working() && member.has_deadline() && member.last_deadline() > now &&
           member.last_deadline() < now + tuning::kMostAtRisk;
  };
  return has_stopped() && (!is_packed() || office_.draft().has_halt()) && can_replicate() &&
         is_on_two_nodes(order.cursor().layout()) && !is_held_up_ &&
         horizon_of(order) <= office_.first_unsafe_snapshot &&
         std::ranges::none_of(office_.draft().members(), is_due_soon);
}

bool Saver::lacks_save_where_it_stands() const {
  const auto& kept = office_.order().kept();
  // Such an era makes no repair, and so never learns that nothing was missing.
  if (is_packed()) return kept.repair() && !is_in_catalog(kept, wire::SAVE_SAFE);
  return office_.is_exposed() || office_.has_flawed_save() ||
         (kept.step() < horizon_of(office_.order()) && is_due());
}

/// A job that has stopped gives up any save for its last checkpoint. But a disk may refuse that for
/// hours, and each try would displace the save again. Returns whether the next try must wait.
bool Saver::save_first() {
  if (!may_save_first()) return false;
  const auto& current = office_.order();
  const auto in_force = current.cursor().layout();
  const auto is_under_way = [&] {
    const auto& save = current.save();
    return save.replicate() && save.layout() <= in_force && save.id() != failed_ &&
           (!is_kept(save) || office_.is_exposed());
  };
  if (is_under_way() && current.save().id() == goes_first_)
    return !office_.context.due(goes_first_until_);
  if (!checkpointer_.has_just_failed() || current.has_checkpoint()) return false;
  if (!is_under_way()) {
    if (keeping_ || !office_.context.due(retry_at_) || !lacks_save_where_it_stands()) return false;
    order(in_force, true);
  }
  goes_first_ = current.save().id();
  goes_first_until_ = office_.context.after(tuning::kMostAtRisk);
  return true;
}

void Saver::review() {
  is_near_ = false;
  office_.is_saving_first = save_first();
  order_if_called_for(true);
  if (is_near_ == office_.order().save_is_near()) return;
  office_.edit_order().set_save_is_near(is_near_);
  near_since_ = office_.context.now();
}

Seconds Saver::waited_for_room() const {
  return office_.order().save_is_near() ? office_.context.now() - near_since_ : 0;
}

/// Tells the nodes that a save is near, if some lack the room for it. True while it should wait.
bool Saver::wait_for_room() {
  const auto& order = office_.order();
  if (!lacks_room_ || order.hurry()) return false;
  const Seconds left = order.release_by() > 0 ? order.release_by() - office_.context.job_time()
                                              : release_within(office_.context.settings());
  is_near_ = waited_for_room() < tuning::kTimeToMakeRoom * left;
  return is_near_;
}

void Saver::order_if_called_for(bool may_wait) {
  const auto& current = office_.order();
  if (keeping_ || office_.is_saving_first || !office_.context.due(retry_at_)) return;
  if (is_spare_save_in_the_way()) {
    budget_.gave_up();
    drop();
  }
  const auto& save = current.save();
  const auto in_force = current.cursor().layout();

  if (has_stopped()) {
    if (checkpointer_.is_wanted())
      order(in_force, can_replicate() && checkpointer_.needs_real_save());
    return;
  }
  if (held_back_until_ &&
      (office_.context.job_time() < *held_back_until_ || !budget_.is_overdue())) {
    return drop_unless_kept();
  }
  if (office_.are_saves_on() && has_leavers(in_force)) return review_in_drain();
  const bool holds_up_leavers =
      current.has_save() && save.replicate() && save.layout() != in_force &&
      save.layout() == save.source_layout() && has_leavers(save.layout()) && !is_starved();
  if (current.has_save() && !holds_up_leavers) return;
  const bool is_needed = holds_up_leavers || is_due() || checkpointer_.needs_real_save();
  const bool replicate = office_.are_saves_on() && (is_needed || is_worth_one_for_checkpoint()) &&
                         !would_expose_needlessly(in_force);
  if (!replicate && !checkpointer_.is_wanted()) return;
  if (may_wait && wait_for_room()) return;
  order(in_force, replicate);
  if (replicate && !is_needed) spare_ = current.save().id();
}

/// It displaces an ordinary save, but not twice in a row, or frequent checkpoints would stop saves.
void Saver::review_at_boundary() {
  const auto& order = office_.order();
  const auto& save = order.save();
  const bool can_wait = order.has_save() && !keeping_ && !is_kept(save) &&
                        save.checkpoint().empty() && order.has_kept() &&
                        !has_leavers(order.kept().layout()) &&
                        !has_leavers(order.cursor().layout());
  if (can_wait && !office_.is_saving_first) drop();
  order_if_called_for(false);
}

/// Whether a drain is no reason to put off a save of the layout in force. Then that is seen to.
bool Saver::saves_in_spite_of_drain() {
  const auto& save = office_.order().save();
  const auto in_force = office_.order().cursor().layout();
  gives_way_since_ = std::min(gives_way_since_, office_.context.now());
  // The drain's own save cannot count before its commit.
  const bool cannot_commit = office_.scribe.is_ledger_away() && office_.has_switched();
  if ((!is_starved() && !cannot_commit) || would_expose_needlessly(in_force)) return false;
  const bool is_under_way = office_.order().has_save() && save.layout() <= in_force;
  if (!is_under_way && (is_starved() || is_time_for_one() || checkpointer_.is_wanted()))
    order(in_force, true);
  return true;
}

void Saver::review_in_drain() {
  if (saves_in_spite_of_drain()) return;
  const auto& current = office_.order();
  const auto& save = current.save();
  const auto in_force = current.cursor().layout();
  if (are_earlier_leavers_due()) {
    if (save.source_layout() != in_force || save.layout() != in_force || !save.replicate())
      order(in_force, true);
    return;
  }
  const auto target = layout_to_drain_into();
  // Room is made while the seeds cross, and kept until they have.
  is_near_ = !target && !office_.context.record().resizes().empty();
  if (target && save.layout() != *target && !would_expose_needlessly(*target) && !wait_for_room())
    return order(*target, true);
  // Any other save would be out of date by the time that it was done, and the links are needed.
  const bool carries_checkpoint =
      !save.checkpoint().empty() && save.checkpoint() == current.checkpoint().name();
  const bool is_in_the_way = current.has_save() && !is_kept(save) && save.layout() <= in_force &&
                             !carries_checkpoint && !office_.is_exposed();
  if (is_in_the_way) drop();
  if (!current.has_save() && checkpointer_.is_wanted()) order(in_force, false);
}

/// Those of an earlier drain, who wait only for a save, and cannot wait for this drain's.
bool Saver::are_earlier_leavers_due() const {
  const auto& order = office_.order();
  Seconds drained = kNever;
  Seconds draining = kNever;
  for (const auto& member : office_.draft().members()) {
    if (!member.working() || !member.has_deadline()) continue;
    const NodeId node = member.info().id();
    if (office_.may_be_in(order.cursor().layout(), node)) {
      draining = std::min(draining, member.deadline());
    } else if (!order.has_kept() || office_.may_be_in(order.kept().layout(), node)) {
      drained = std::min(drained, member.deadline());
    }
  }
  return drained + order.step_s() < draining && is_last_chance_to_save(drained);
}

void Saver::order(std::uint64_t layout, bool replicate) {
  if (office_.order().has_save()) drop();
  const auto& cursor = office_.order().cursor();
  wire::SaveOrder save;
  save.set_id(office_.next_id());
  // Some tiles are at this step already, and none can pass it before it hears of this.
  save.set_step(is_packed() ? cursor.step() : horizon_of(office_.order()));
  const auto& kept = office_.order().kept();
  save.set_cut(kept.cut() != 0 && kept.step() == save.step() ? kept.cut() : save.id());
  save.set_layout(layout);
  save.set_source_layout(cursor.layout());
  save.set_replicate(replicate);
  // If no node can be blamed for the failures, the last checkpoint must do without the shelves.
  const bool is_ending = cursor.finished() || office_.context.record().suspending();
  save.set_in_place(is_ending && failures_ >= tuning::kSavesToRetire);
  if (layout == cursor.layout() && checkpointer_.is_wanted()) checkpointer_.ride_on(save);
  *office_.edit_order().mutable_save() = std::move(save);

  if (replicate) budget_.began(waited_for_room());
  follow();
}

}  // namespace bellows::protocol
