#pragma once

#include <list>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "protocol/coordinator/costs/survey.hpp"
#include "protocol/coordinator/state/coordinator_state.hpp"
#include "protocol/coordinator/writing/snapshot_making.hpp"
#include "protocol/core/tasks.hpp"

namespace bellows::protocol {

/// Has each snapshot that the program asks for written once, in the order of their supersteps.
///
/// None is lost in a crash: until its parts are on disk, no later save or checkpoint counts, so a
/// rollback comes by its superstep again. If the disk is slow the job waits, once a few are under
/// way. If it keeps failing the job is suspended. Nothing comes before a snapshot, not even a
/// leaver's deadline. If the disk spoils its parts, the owners write them again. In case an owner
/// is lost just then, saves wait for the file too, for a while. By then its cells are on two
/// nodes. If those are lost as well, a `snapshot_lost` event names the file.
class Snapshotter {
 public:
  /// What only a recovery can do. Each has a reason, if it is called for.
  struct Needs {
    std::string replay;
    std::string suspension;
  };

  Snapshotter(CoordinatorState& state, const Survey& survey) : state_(state), survey_(survey) {}

  /// Takes up those that a predecessor left in the order.
  void inherit();
  void new_era();

  /// Whether CoordinatorState::next_cursor must wait, for want of room for its snapshots.
  bool holds_the_job() const;
  /// To be called when a cursor has been put in the order, before that goes out.
  void begin();

  Needs review();

  /// What they are held up by, if they are.
  const std::string& trouble() const { return trouble_; }

 private:
  std::optional<store::SnapshotMark> last_done() const;
  bool is_done_already(const wire::Snapshot& snapshot, Step step) const;
  bool is_under_way(const wire::Snapshot& snapshot, Step step) const;
  std::vector<wire::Snapshot> owed_at(const wire::Cursor& cursor) const;
  bool has_room_for(const wire::Cursor& cursor) const;
  bool is_pressed() const;
  bool can_replay(Step step) const;
  bool holds_up_saves(const wire::Writing& snapshot) const;
  bool may_have_leftovers() const;
  bool is_superseded(const wire::Manifest& manifest) const;
  void look_for_unfinished();
  void carry_over(const wire::Writing& owed, Step until);
  void take_up(const std::vector<wire::Manifest>& manifests, Step until);
  void give_up_unless_made(const wire::Writing& owed);
  void publish(Step step);
  void published(Step step);
  void give_up(const wire::Snapshot& snapshot, Step step, const std::string& why);
  void remove(const std::string& name);
  void update_shared_state();
  void note_headway();
  int count_failures() const;
  std::string judge_failure(const std::string& failure);

  CoordinatorState& state_;
  const Survey& survey_;
  std::optional<DiskTask> task_{std::in_place, state_};  ///< Of this era.
  std::list<SnapshotMaking> makings_;                    ///< As in the order.
  bool has_looked_ = false;                  ///< For those that an earlier era left on the disk.
  std::multimap<Step, std::string> spares_;  ///< Of those, the ones being made afresh.
  std::optional<store::SnapshotMark> published_;  ///< The order follows, once that is safe.
  Tasks clean_ups_{state_.context.world()};
  int lost_in_a_row_ = 0;
  int clearing_up_ = 0;
  std::string trouble_;
  Seconds failing_since_ = kNever;
  std::optional<int> failures_;  ///< At the last review, once patience has run out.
  std::optional<std::pair<Step, int>>
      furthest_;  ///< The superstep and stage that the oldest has come to.
};

}  // namespace bellows::protocol
