#pragma once

#include <map>
#include <optional>
#include <set>
#include <tuple>

#include "protocol/coordinator/save/copy_mover.hpp"
#include "protocol/coordinator/save/save_schedule.hpp"
#include "protocol/coordinator/save/standstill.hpp"
#include "protocol/coordinator/state/coordinator_state.hpp"
#include "protocol/coordinator/writing/checkpointer.hpp"

namespace bellows::protocol {

/// Puts the reconciler's goals in the order, and follows them. The next cut becomes the kept one
/// when the catalog knows of two copies of every tile. See single_faults.hpp for when it is
/// reported.
class Saver {
 public:
  Saver(CoordinatorState& state, const Survey& survey, Checkpointer& checkpointer)
      : state_(state), survey_(survey), checkpointer_(checkpointer), mover_(state, survey) {}

  void new_era();
  /// After a recovery from memory: the cut that was restored is the kept one.
  void keep_restored(const wire::Cursor& cursor);
  /// Goes on to keep a cut that a predecessor has reported as saved.
  void inherit();
  SaveSchedule& schedule() { return schedule_; }

  /// Follows the open goals. Cheap, and to be called before each order goes out.
  void follow();

  /// Runs the reconciler.
  void review() { reconcile_goals(true); }
  /// For a checkpoint that must be of the boundary where the job now stands.
  void review_at_boundary() { reconcile_goals(false); }

  /// Gives up the new cuts, but for one that has been accepted.
  void withdraw_new_cuts();
  /// The same for the next save alone.
  void withdraw_next();
  /// A stretch has been cut short. No tile has come to those cuts, and they are ordered again.
  void withdraw_beyond_horizon();

  /// No cut replaces the kept one before that job time, nor later unless a save is overdue.
  void hold_back(std::optional<Seconds> until) { held_back_until_ = until; }

  /// A deadline has come: the next cut will do with one copy, and the job is exposed. Returns
  /// whether it is about to be kept.
  bool accept_one_copy();
  bool is_accepting() const { return is_accepting_; }
  /// Saves fail, or cannot count for the disk's sake, so leavers should not hope for one.
  bool is_stuck() const { return failures_ > 0 || is_held_up(); }
  bool holds_the_job() const { return !is_stuck() && schedule_.needs_the_room(); }

  /// Of the final state, once the job has finished and that has been pinned.
  std::optional<std::uint64_t> final_digest() const;

 private:
  void reconcile_goals(bool may_wait);
  void tell_link_rate();
  void move_copies();
  Facts gather_facts();
  void set_goals(const Goals& goals);
  wire::Goal& edit(const wire::Goal& goal);

  void note_flaw(const wire::Flaw& flaw);
  void follow(const wire::Goal& goal);
  void limit_waiting(const wire::Goal& goal, const wire::GoalTally& tally);
  void failed(const wire::Goal& goal, const std::string& error);
  void owners_hold(const wire::Goal& goal, const wire::GoalTally& tally);
  bool is_in_catalog(const wire::Goal& goal, Cover needed) const;
  bool has_its_copies(const wire::Goal& goal, const wire::GoalTally& tally) const;
  bool is_held_up() const;
  void review_next(const wire::GoalTally& tally);
  void vouch_for(const wire::Goal& goal);
  bool must_wait_for_snapshots(const wire::Goal& goal) const;
  void offer_early_cut();
  void accept_next(bool has_its_copies);
  void report_saved(const wire::Goal& goal);
  void promise(const wire::Goal& goal, Step step);
  void report_repaired();
  void use_disk_as_second_place();
  bool has_disk_rested() const;
  bool is_about_to_lie_too_near() const;

  CoordinatorState& state_;
  const Survey& survey_;
  Checkpointer& checkpointer_;
  CopyMover mover_;
  SaveSchedule schedule_{state_};
  Standstill standstill_{state_};
  std::optional<Seconds> held_back_until_;
  bool is_accepting_ =
      false;  ///< The next cut's events are being made safe, so that it can be kept.
  bool is_repair_unreported_ = false;  ///< Its copies are made, but it waits for the disk.
  // Each of these five is a cut.
  std::uint64_t offered_ = 0;
  std::uint64_t held_up_ = 0;  ///< It waits for a snapshot, or for an audit.
  std::uint64_t pinned_ = 0;   ///< It lacks nothing but second copies.
  std::uint64_t vouched_for_ = 0;
  std::uint64_t one_copy_will_do_ = 0;
  std::set<std::pair<std::uint64_t, bool>> in_catalog_;  ///< The tallies that it has heard.

  std::set<std::uint64_t> failed_;  ///< Cuts whose goals are still open.
  Seconds retry_at_ = 0;
  Step failed_step_ = 0;  ///< Of the last that failed.
  int failures_ = 0;      ///< Since a save last succeeded.
  std::optional<std::uint64_t> final_digest_;
};

}  // namespace bellows::protocol
