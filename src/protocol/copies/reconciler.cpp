#include "protocol/copies/reconciler.hpp"

#include <utility>

#include "base/check.hpp"

namespace bellows::protocol {
namespace {

using wire::Goal;

class Reconciler {
 public:
  Reconciler(const Facts& facts, Goals goals) : facts_(facts), result_{std::move(goals)} {}

  Reconciled run() && {
    review_kept();
    withdraw_the_hopeless();
    if (!facts_.is_pausing && !facts_.is_held_back) {
      begin_checkpoint();
      if (facts_.saves.are_on && !facts_.saves.is_next_accepted) review_next();
    }
    review_for_disk();
    for (auto* goal : {&kept_, &next_}) {
      if (*goal && (*goal)->is_open() && !is_repair(**goal) && is_urgent(**goal))
        (*goal)->set_purpose(wire::RECLAIM);
    }
    check();
    return std::move(result_);
  }

 private:
  const Facts::Layout& layout(std::uint64_t number) const { return facts_.layouts.at(number); }
  const Facts::Layout& in_force() const { return layout(facts_.in_force); }

  /// A checkpoint can be of it, and so can a save that is ordered now.
  bool is_of_now(const std::optional<Goal>& goal) const {
    return goal && goal->step() == facts_.horizon && goal->layout() == facts_.in_force;
  }
  bool is_being_written(const Goal& goal) const {
    return goal.cut() == facts_.checkpoint.cut || goal.cut() == result_.checkpoints_cut;
  }
  bool is_hopeless(const Goal& goal) const {
    return facts_.failed.contains(goal.cut()) || layout(goal.layout()).is_aborted ||
           has_lost_a_node(goal, goal.layout()) || has_lost_a_node(goal, goal.source_layout());
  }
  bool has_lost_a_node(const Goal& goal, std::uint64_t number) const {
    return layout(number).has_lost_a_node && !facts_.moved.contains(goal.cut());
  }
  /// They cannot go until another cut has taken its place.
  bool holds_leavers(const Goal& goal) const {
    return layout(goal.layout()).has_leavers && !facts_.movable.contains(goal.cut());
  }
  /// The newest cut that is on its way to keepers.
  const Goal* under_way() const {
    if (next_) return &*next_;
    return kept_ && kept_->is_open() ? &*kept_ : nullptr;
  }
  bool is_due() const {
    const auto& saves = facts_.saves;
    return !kept_ || !kept_->is_met() || holds_leavers(*kept_) || saves.is_kept_flawed ||
           saves.is_kept_outgrown || saves.is_time;
  }

  // ---- Rule 1: the kept cut is wanted on its owners and keepers, for as long as that can be had.

  void review_kept() {
    if (!kept_) return;
    const bool is_short = has_lost_a_node(*kept_, kept_->layout());
    if (is_short) kept_->set_is_met(false);
    if (is_short || facts_.failed.contains(kept_->cut())) {
      kept_->set_is_open(false);
    } else if (!facts_.has_live_tiles && kept_->revision() == 0 && facts_.saves.is_exposed &&
               should_save_while_stopped()) {
      // With no live tile the links are the checkpoint's, until that has failed.
      kept_->set_is_met(false);
      kept_->set_is_open(true);
      kept_->set_revision(1);
    }
  }

  // ---- Rule 2: a goal that cannot be met is withdrawn.

  void withdraw_the_hopeless() {
    if (for_disk_ && (is_hopeless(*for_disk_) || facts_.is_held_back)) for_disk_.reset();
    if (!next_ || facts_.saves.is_next_accepted) return;
    if (is_hopeless(*next_) || facts_.is_held_back) return next_.reset();
    if (facts_.drain.redealt_target) {
      next_->set_layout(*facts_.drain.redealt_target);
      next_->set_revision(next_->revision() + 1);
    }
    if (next_->layout() <= facts_.in_force && layout(next_->layout()).would_expose) withdraw_next();
  }

  /// A checkpoint keeps its cut.
  void withdraw_next() {
    if (next_ && is_being_written(*next_)) {
      for_disk_ = std::move(next_);
      for_disk_->set_keepers_too(false);
      for_disk_->set_revision(for_disk_->revision() + 1);
    }
    next_.reset();
  }

  // ---- Rule 3: a checkpoint has its cut at once, on the owners.

  void begin_checkpoint() {
    if (!facts_.checkpoint.is_wanted) return;
    const bool will_kept_do =
        is_of_now(kept_) && (!facts_.has_live_tiles || (!facts_.saves.is_kept_flawed &&
                                                        (kept_->is_met() || kept_->is_open())));
    if (will_kept_do) {
      result_.checkpoints_cut = kept_->cut();
    } else if (is_of_now(next_)) {
      result_.checkpoints_cut = next_->cut();
    } else {
      // A new cut under way is using the room, and a checkpoint does not wait for a save.
      const bool is_room_in_use = under_way() != nullptr;
      if (!facts_.has_live_tiles || (!is_room_in_use && waits_for_room())) return;
      for_disk_ = new_goal(facts_.in_force);
      for_disk_->set_in_place(facts_.checkpoint.must_be_in_place);
      result_.checkpoints_cut = for_disk_->cut();
    }
  }

  /// Once its owners hold it and its checkpoint has begun, it is a goal only while it waits its
  /// turn to become a save.
  void review_for_disk() {
    if (for_disk_ && for_disk_->cut() == result_.checkpoints_cut) return;
    if (for_disk_ && (!is_being_written(*for_disk_) ||
                      (for_disk_->has_digest() && !is_checkpoint_worth_saving())))
      for_disk_.reset();
  }

  bool is_checkpoint_worth_saving() const {
    return for_disk_ && is_being_written(*for_disk_) && facts_.checkpoint.is_worth_keepers &&
           facts_.saves.are_on && !for_disk_->in_place() &&
           (!kept_ || for_disk_->step() > kept_->step()) &&
           !layout(for_disk_->layout()).has_leavers && !layout(for_disk_->layout()).would_expose;
  }

  // ---- Rule 4: one new cut at a time is wanted on keepers too.

  void review_next() {
    if (facts_.has_stopped) return review_next_while_stopped();
    is_in_deep_drain() ? review_next_in_drain() : review_next_at_rest();
  }

  bool is_in_deep_drain() const { return in_force().has_leavers && !facts_.drain.is_shallow; }

  /// A new cut would give them more to hand on, and their drain is soon over.
  bool should_spare_leavers() const {
    return !facts_.drain.has_lasted || (facts_.drain.needs_all_links && !facts_.saves.is_starved);
  }

  /// Its leavers go in half the time if they need not hand a save on as well.
  bool is_a_lone_drain_first() const {
    return facts_.drain.may_give_up_save && in_force().has_leavers && kept_ &&
           !holds_leavers(*kept_) && !facts_.saves.is_exposed && !facts_.saves.is_kept_outgrown;
  }

  void review_next_at_rest() {
    const Goal* save = under_way();
    const bool holds_up_leavers = save != nullptr && save->layout() != facts_.in_force &&
                                  save->layout() == save->source_layout() && holds_leavers(*save) &&
                                  !facts_.saves.is_starved;
    const bool is_outrun =
        next_ && next_->layout() < facts_.in_force && facts_.saves.is_next_outrun;
    if (!holds_up_leavers && !is_outrun) {
      if (next_ && !next_->is_moving() && !is_being_written(*next_) && is_a_lone_drain_first())
        return withdraw_next();
      if (save != nullptr) return;
      if (is_checkpoint_worth_saving()) return save_for_disks_cut();
      if (!is_due()) return;
      if ((in_force().has_leavers || (facts_.drain.has_leavers && !facts_.saves.is_exposed)) &&
          kept_ && !holds_leavers(*kept_) && should_spare_leavers())
        return;
    }
    if (is_a_lone_drain_first()) return withdraw_next();
    if (!in_force().would_expose && (is_of_now(for_disk_) || !waits_for_room()))
      begin_save(facts_.in_force);
  }

  /// Leavers go once a cut is on the layout that does without them. Any other would be out of date
  /// by the time that it was done, and the links are needed.
  void review_next_in_drain() {
    const Goal* save = under_way();
    const auto& target = facts_.drain.target;
    const bool is_saving_as_it_is = save != nullptr && save->layout() <= facts_.in_force;
    if ((facts_.saves.is_starved || facts_.drain.cannot_commit) && !in_force().would_expose) {
      if (!is_saving_as_it_is &&
          (facts_.saves.is_starved || facts_.saves.is_time || is_of_now(for_disk_)))
        begin_save(facts_.in_force);
      return;
    }
    if (facts_.drain.are_earlier_leavers_due && !in_force().would_expose) {
      if (save == nullptr || save->layout() != facts_.in_force ||
          save->source_layout() != facts_.in_force)
        begin_save(facts_.in_force);
      return;
    }
    // Room is made while the seeds cross, and kept until they have.
    if (!target && facts_.is_resizing) result_.wants_room = true;
    if (facts_.drain.was_too_early) return withdraw_next();
    if (target && (save == nullptr || save->layout() != *target) && !layout(*target).would_expose &&
        !waits_for_room()) {
      begin_save(*target);
      return next_->set_is_early(facts_.drain.is_early);
    }
    const bool is_for_checkpoint =
        next_ && is_being_written(*next_) && facts_.checkpoint.is_worth_keepers;
    if (is_saving_as_it_is && !facts_.saves.is_exposed && !is_for_checkpoint) withdraw_next();
  }

  /// The checkpoint makes any earlier save needless. But a disk may refuse it for hours.
  void review_next_while_stopped() {
    if (!facts_.has_live_tiles) return;
    if (result_.checkpoints_cut && !is_of_now(next_) && !facts_.checkpoint.has_failed)
      withdraw_next();
    if (next_ || facts_.saves.keep_failing) return;
    if (is_checkpoint_worth_saving()) return save_for_disks_cut();
    const bool lacks_save = facts_.saves.is_exposed || facts_.saves.is_kept_flawed ||
                            ((!kept_ || kept_->step() < facts_.horizon) && is_due());
    if (should_save_while_stopped() && under_way() == nullptr && lacks_save &&
        !in_force().would_expose)
      begin_save(facts_.in_force);
  }

  bool should_save_while_stopped() const {
    return facts_.has_stopped && facts_.checkpoint.has_failed && facts_.saves.are_on &&
           !facts_.saves.keep_failing && !in_force().has_one_node;
  }

  bool waits_for_room() {
    result_.wants_room = result_.wants_room || facts_.should_wait_for_room;
    return facts_.should_wait_for_room;
  }

  Goal new_goal(std::uint64_t layout) {
    Goal goal;
    goal.set_cut(facts_.unused_ids.at(ids_used_++));
    goal.set_ordered_at(facts_.now);
    goal.set_step(facts_.horizon);
    goal.set_layout(layout);
    goal.set_source_layout(facts_.in_force);
    goal.set_purpose(wire::SAVE);
    goal.set_is_open(true);
    return goal;
  }

  void begin_save(std::uint64_t layout) {
    withdraw_next();
    if (layout == facts_.in_force && is_of_now(for_disk_) && !for_disk_->in_place())
      return save_for_disks_cut();
    next_ = new_goal(layout);
    next_->set_keepers_too(true);
  }

  void save_for_disks_cut() {
    next_ = std::exchange(for_disk_, std::nullopt);
    next_->set_keepers_too(true);
    next_->set_revision(next_->revision() + 1);
  }

  // ---- Rule 5: copies go before a grow's seeds if leavers wait for them, or much is at risk.

  /// Leavers that still have tiles would be killed with them, so only their own cut is the equal of
  /// their seeds.
  bool is_urgent(const Goal& goal) const {
    // A save that leavers still send from must leave their links to their seeds.
    if (in_force().has_leavers && facts_.drain.is_shallow) return false;
    if (facts_.saves.is_starved) return true;
    if (is_in_deep_drain()) return goal.layout() != facts_.in_force;
    if (kept_ && holds_leavers(*kept_)) return true;
    return facts_.is_resizing && facts_.saves.goes_before_seeds;
  }

  void check() const {
    BELLOWS_CHECK(!next_ || (next_->is_open() && next_->keepers_too()));
    BELLOWS_CHECK(!next_ || !kept_ || next_->step() >= kept_->step());
    BELLOWS_CHECK(!for_disk_ || (!for_disk_->keepers_too() && is_being_written(*for_disk_)));
    BELLOWS_CHECK(facts_.has_live_tiles || (!next_ && !for_disk_));
    BELLOWS_CHECK(!facts_.saves.is_next_accepted || next_);
    const auto is_its_goal = [&](const auto& goal) { return goal && is_being_written(*goal); };
    BELLOWS_CHECK(!result_.checkpoints_cut || is_its_goal(kept_) || is_its_goal(next_) ||
                  is_its_goal(for_disk_));
  }

  const Facts& facts_;
  Reconciled result_;
  std::size_t ids_used_ = 0;
  std::optional<Goal>& kept_ = result_.goals.kept;
  std::optional<Goal>& next_ = result_.goals.next;
  std::optional<Goal>& for_disk_ = result_.goals.for_disk;
};

}  // namespace

Reconciled reconcile(const Facts& facts, Goals now) {
  BELLOWS_CHECK(!facts.checkpoint.is_wanted || facts.checkpoint.cut == 0);
  return Reconciler(facts, std::move(now)).run();
}

}  // namespace bellows::protocol
