#pragma once

#include <optional>

#include "protocol/coordinator/office/office.hpp"
#include "protocol/coordinator/save/save_budget.hpp"
#include "protocol/coordinator/writing/checkpointer.hpp"

namespace bellows::protocol {

/// Decides when to save and for which layout, and when a save takes the last one's place.
class Saver {
 public:
  Saver(Office& office, Checkpointer& checkpointer)
      : office_(office), checkpointer_(checkpointer) {}

  /// After a recovery from memory: restores the second copies of the save that was rolled back to.
  void repair(const wire::Cursor& cursor);

  /// Goes on to keep a save that a predecessor has reported.
  void inherit();

  /// Follows the save under way. Cheap, and to be called before each order goes out.
  void follow();

  /// Orders a save if one is called for.
  void review();
  /// For a checkpoint that must be of the boundary where the job now stands.
  void review_at_boundary();

  /// Gives up the save under way, unless it has been reported.
  void drop_unless_kept();

  /// No save replaces the kept one before that job time, nor later unless it is overdue.
  void hold_back(std::optional<Seconds> until) { held_back_until_ = until; }

  /// A deadline has come: the save under way will do with one copy, and the job is exposed. Returns
  /// whether it is about to be kept.
  bool accept_one_copy();
  /// A leaver is about to take its copies of the kept save along. A save that needs it is dropped.
  void do_without(NodeId leaver);
  /// Saves fail, or cannot count for the disk's sake, so leavers should not hope for one.
  bool is_stuck() const { return failures_ > 0 || is_held_up_; }
  /// If a tile of this save has one copy only, says so, once for each save that was reported.
  bool report_if_exposed(const wire::SaveOrder& save);
  bool report_exposed(Step step);

  /// The layout has one node, and another has joined that could take over the leavers' copies.
  bool awaits_second_node(std::uint64_t layout) const;

  /// The layout has one node, so leavers keep their copies until the last save is on disk.
  bool awaits_checkpoint(std::uint64_t layout) const;

  /// Of the final state, once the job has finished and that has been pinned.
  std::optional<std::uint64_t> final_digest() const { return final_digest_; }
  void reset();

 private:
  bool is_kept(const wire::SaveOrder& save) const {
    return save.id() == office_.order().kept().id();
  }
  bool is_packed() const { return office_.context.record().restore().packed(); }
  bool has_stopped() const;
  bool can_replicate() const;
  void note_flaw(const wire::Flaw& flaw);
  void failed(const std::string& error);
  bool is_for_aborted_plan(const wire::SaveOrder& save) const;
  void progressed(const wire::SaveTally& tally);
  void note_tally(const wire::SaveOrder& save, wire::SaveLevel level);
  bool is_in_catalog(const wire::SaveOrder& save, wire::SaveLevel level) const;
  void vouch_for(const wire::SaveOrder& save);
  void keep(wire::SaveLevel level);
  void became_safe(const wire::SaveOrder& save);
  bool is_on_two_nodes(std::uint64_t layout) const;
  bool is_known_to_be_exposed() const;
  bool would_expose_needlessly(std::uint64_t layout) const;
  bool is_last_chance_to_save(Seconds deadline) const;
  void drop();

  bool has_leavers(std::uint64_t layout) const;
  std::optional<std::uint64_t> layout_to_drain_into() const;
  bool is_urgent(const wire::SaveOrder& save) const;
  bool is_due() const;
  bool would_a_loss_undo_a_grow() const;
  bool is_time_for_one() const;
  bool is_starved() const;
  bool may_risk_checkpoint() const;
  bool is_worth_one_for_checkpoint() const;
  bool is_spare_save_in_the_way() const;

  bool may_save_first() const;
  bool lacks_save_where_it_stands() const;
  bool save_first();

  Seconds waited_for_room() const;
  bool wait_for_room();
  void order_if_called_for(bool may_wait);
  bool saves_in_spite_of_drain();
  void review_in_drain();
  bool are_earlier_leavers_due() const;
  void order(std::uint64_t layout, bool replicate);

  Office& office_;
  Checkpointer& checkpointer_;
  std::optional<Seconds> held_back_until_;
  bool keeping_ = false;      ///< Its events are being made safe, so that the save can be kept.
  bool is_held_up_ = false;   ///< The save under way waits for a snapshot, or for an audit.
  std::uint64_t pinned_ = 0;  ///< The last save that lacked nothing but second copies.
  std::pair<std::uint64_t, wire::SaveLevel> noted_;  ///< The last tally that the catalog heard.
  std::uint64_t vouched_for_ = 0;
  std::uint64_t one_copy_will_do_ = 0;
  std::uint64_t spare_ = 0;  ///< The last save that had second copies only for a checkpoint's sake.
  std::uint64_t goes_first_ = 0;  ///< The last save that was put ahead of a checkpoint,
  Seconds goes_first_until_ = 0;  ///< and for how long at most.

  SaveBudget budget_{office_};
  bool lacks_room_ = false;
  bool is_near_ = false;
  Seconds near_since_ = 0;
  Seconds retry_at_ = 0;
  std::uint64_t failed_ = 0;          ///< The last save that did,
  Step failed_step_ = 0;              ///< and its step.
  int failures_ = 0;                  ///< Since a save last succeeded.
  Seconds gives_way_since_ = kNever;  ///< To drains, since a save last had two copies.
  int given_up_for_drains_ = 0;
  std::optional<std::uint64_t> final_digest_;
};

}  // namespace bellows::protocol
