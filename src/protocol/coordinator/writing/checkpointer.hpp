#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "protocol/coordinator/sickness/triage.hpp"
#include "protocol/coordinator/state/coordinator_state.hpp"
#include "protocol/coordinator/writing/parts.hpp"
#include "protocol/core/tasks.hpp"

namespace bellows::protocol {

/// Sees one checkpoint at a time from its order to its manifest. The reconciler gives it a cut,
/// whose owners write what they have pinned. All that a successor needs to finish it is in the
/// order.
class Checkpointer {
 public:
  using Done = std::function<void(Step step, const std::string& error)>;

  Checkpointer(CoordinatorState& state, Triage& triage)
      : state_(state), triage_(triage), tasks_(state.context.world()) {}

  /// `done` hears of a checkpoint that begins after this call.
  void request(Done done, bool between_iterations = false);
  /// For a job that has stopped. One that it stopped for before a loss will do, if it is of `least`
  /// or later. Any other that is under way is given up.
  void request_last(Step least, Done done);
  bool is_wanted() const;

  /// Only a checkpoint between two of the program's iterations can be exported. So one that is due
  /// waits a little for such a boundary, and has to be ordered while the job stands at it.
  bool awaits_end_of_iteration() const;
  /// To be called at each boundary, before the next cursor is issued. Says whether now is the time.
  bool is_wanted_at_boundary() const;
  /// A stretch of supersteps could pass the one that it is waiting for.
  bool needs_every_boundary() const;
  /// One has met a damaged copy, and is tried again while a rollback may yet bring the keeper's.
  bool awaits_sound_frames() const;

  /// Has the kept save written, by those who hold it, unless a checkpoint is under way that can
  /// end. That needs no superstep and no new save. To be called for as long as it is wanted.
  void write_kept(Seconds within);
  /// The same, but any other checkpoint that is under way or waited for goes first.
  void write_kept_in_turn(bool is_urgent);
  /// Has a new one written instead, at the end of an iteration. Returns false if the kept save is
  /// at one, or if such a wait has been in vain. Every boundary is needed meanwhile, so this is
  /// done only every other time, which is enough for one of the two that are kept.
  bool request_between_iterations();
  /// For a job that is told to end. Its nodes may be killed long before their deadline, so it does
  /// not wait long for a boundary with its save unwritten.
  void write_kept_if_last_waits();

  /// Begins the one that is wanted.
  void begin(const wire::Goal& goal);
  /// One whose owners do not hold its cut yet goes on once they do, and is given up with its goal.
  void goals_changed();

  /// Takes up the one that a predecessor left in the order.
  void inherit();

  /// The one under way goes on, if the job goes back to a save that is no older.
  void new_era();
  /// Otherwise the links are needed for tiles that move, or the checkpoint is what all wait for.
  bool is_at_rest() const;

  /// Gives up the one under way. Whoever waits for it waits for the next.
  void abandon();
  void fail(const std::string& error);
  bool has_just_failed() const { return state_.context.now() < failed_at_ + tuning::kLongestRetry; }
  bool has_last_failed() const { return has_last_failed_; }
  bool is_written_by(NodeId node) const;

  void review();
  /// Announces one that has been published.
  void report(Step step, std::optional<Seconds> took);

  /// The step of the last that this coordinator has seen onto the disk, or zero.
  Step last_published() const { return reported_.value_or(0); }

  /// What the checkpoint under way is held up by, if it is.
  std::string trouble() const { return attempt_ ? attempt_->trouble : ""; }

 private:
  struct Attempt {
    Attempt(CoordinatorState& state, const wire::Writing& order);

    wire::Manifest manifest;
    Parts parts;
    Seconds began_at;  ///< Job time.
    std::vector<Done> waiting;
    std::string trouble;
    bool is_publishing = false;
    bool is_extra = false;  ///< It does not put off the one that is due by the interval.
    std::string error;      ///< Of that, until it is known whose fault it was.
    Seconds retry_at = 0;
    Seconds written_at = kNever;  ///< When its last part was.
  };

  bool is_stopping() const { return state_.is_ending() || state_.is_write_only(); }
  bool is_due() const;
  bool awaits_room() const { return room_ == Room::kBeingMade || room_ == Room::kBeingJudged; }
  bool is_between_iterations() const;
  bool is_publishing() const { return attempt_ && attempt_->is_publishing; }
  Seconds time_allowed() const;
  bool is_stuck(Seconds patience) const;
  bool holds_leavers_for_nothing() const;
  bool has_outlived_its_purpose() const;
  bool awaits_its_save();
  bool is_left_behind() const;
  void lose();
  wire::Writing writing_of(const wire::Goal& goal, Seconds within);
  void follow_parts();
  void run_out_of_room(const std::string& error);
  void publish();
  void could_not_publish(const std::string& error);
  void finish(const std::vector<Step>& others_kept);
  void clear_attempt();

  CoordinatorState& state_;
  Triage& triage_;
  Tasks tasks_;
  std::vector<Done> waiting_;
  std::vector<Done> exports_;  ///< Wait for one between iterations.
  Seconds failed_at_ = -kNever;
  Seconds spoilt_since_ = kNever;
  Seconds next_attempt_at_ = 0;
  bool has_last_failed_ = false;
  bool is_exportables_turn_ = false;
  bool are_iterations_too_long_ = false;  ///< To wait for the end of one.
  Seconds due_since_ = kNever;
  Seconds next_kept_at_ = 0;  ///< The kept save is not tried again before this.
  Seconds last_requested_at_ = kNever;
  Seconds kept_wanted_at_ = state_.context.now();
  std::optional<Attempt> attempt_;
  std::optional<Step> reported_;  ///< The last, in this term.
  /// The era in which it was, if it had been carried over for a job that has stopped.
  std::optional<std::uint64_t> reported_last_in_;

  /// The older of two checkpoints goes once a third is durable. Only if that third has just found
  /// no room does it go first.
  enum class Room : std::uint8_t { kAsItIs, kBeingMade, kBeingJudged, kMade };
  Room room_ = Room::kAsItIs;
  Seconds room_awaited_until_ = 0;
  bool was_short_of_room_ = false;
};

}  // namespace bellows::protocol
