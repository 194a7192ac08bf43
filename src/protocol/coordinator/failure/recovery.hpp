#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/coordinator/costs/survey.hpp"
#include "protocol/coordinator/failure/chapter_search.hpp"
#include "protocol/coordinator/failure/fallback.hpp"
#include "protocol/coordinator/failure/holders.hpp"
#include "protocol/coordinator/failure/restore_plan.hpp"
#include "protocol/coordinator/failure/salvage.hpp"
#include "protocol/coordinator/failure/stock.hpp"
#include "protocol/coordinator/state/coordinator_state.hpp"
#include "protocol/core/tasks.hpp"

namespace bellows::protocol {

/// Opens each era: the job's first, and one after every loss. It takes stock of the copies that the
/// nodes hold, picks where to start from, and commits a layout to start under.
class Recovery {
 public:
  Recovery(CoordinatorState& state, Survey& survey, Holders& holders, Checkpointer& checkpointer)
      : state_(state),
        survey_(survey),
        holders_(holders),
        checkpointer_(checkpointer),
        fallback_(state,
                  [this](const std::string& why) {
                    has_read_failed_ = true;
                    stop(make_stop(wire::SUSPENDED, wire::FAULT, why));
                  }),
        salvage_(state, checkpointer),
        tasks_(state.context.world()) {}

  /// From the history, as a term opens.
  void learn_saved_step(bool inherits_order);
  /// Stops the job, and starts a new era.
  void begin(const std::string& why);
  /// Before that, if the cause may be a kernel that had its process killed.
  void count_setback(NodeId lost);

  /// Ends the job as SUSPENDED or FAILED, once the last save has been written as a checkpoint. No
  /// tile has to compute for that, so it works when kernels hang or crash.
  void stop(const wire::Stop& how);
  /// The same, as SUSPENDED. But if the save has to wait until the disk is mended, the job goes on.
  void stop_for_disk(const std::string& why);

  /// Whether the job can go on without a rollback if this member is lost.
  bool can_do_without(const wire::Member& member) const;

  Holders& holders() const { return holders_; }
  bool has_read_failed() const { return has_read_failed_; }

  /// The job cannot go on with a node that has the last copy of a saved tile. So the save goes to
  /// the disk, and no tile is computed. To be called in each review for as long as that holds.
  void write_save_first(NodeId node);

  /// If a kernel got its node killed, it will next kill the node with the only copy of its tile. So
  /// the job does not come to that superstep again while the save is being repaired.
  bool is_wary() const;
  bool holds_the_job() const;

  /// A halt whose save is on disk waits for `may_halt`, which is told until when.
  void review(const std::function<bool(Seconds)>& may_halt);

  /// Every tile is live again.
  void restored();

 private:
  bool should_write_first(const wire::Restore& restore) const;
  bool is_about_to_hand_over() const;
  void start_when_enough_have_joined();
  void say_that_it_waits(std::uint32_t nodes, bool has_run);
  bool enlist_everyone();
  void check_restore();
  void rescue_if_of_use();
  void go_back_for_a_damaged_frame();
  bool knows_the_last_save();
  void discharge_the_empty_handed();
  std::optional<Notice> notice_left() const;
  std::vector<wire::NodeInfo> lost_nodes() const;
  void restore_from_memory(Save save);
  void halt();
  void restore_from_disk(Step in_memory);
  void lay_out_afresh(wire::Restore restore);
  template <class Work>
  void commit_when_planned(wire::Restore restore, Work work);
  bool can_be_read_back(const wire::Cursor& cursor) const;
  Seconds worth_of_disk(Step save) const;
  void cannot_fit();

  CoordinatorState& state_;
  Survey& survey_;
  Holders& holders_;
  Checkpointer& checkpointer_;
  Fallback fallback_;
  Salvage salvage_;
  ChapterSearch chapter_search_{state_};
  Tasks tasks_;
  std::map<NodeId, wire::NodeInfo> members_before_;  ///< Only if there is an early cut.
  bool busy_ = false;
  bool has_restored_ = false;     ///< In this term.
  bool has_read_failed_ = false;  ///< So a save that is still in memory has to be written again.
  bool has_fetching_failed_ = false;
  Seconds began_at_ = 0;
  std::optional<Seconds> first_choice_at_;  ///< Between save and disk, since the job last ran.
  Seconds reads_until_ = kNever;            ///< Then it gives up the disk, and takes the save.
  Cut passed_over_;                         ///< That save.
  std::optional<Step> overflowed_at_;  ///< The save of this step did not fit where it was held.
  std::uint64_t went_back_for_ = 0;    ///< A cut with a bad copy.
  std::uint64_t writes_first_in_ = 0;  ///< An era.
  std::uint64_t enlisted_in_ = 0;      ///< Once an era, or a trickle of newcomers would hold it up.
};

}  // namespace bellows::protocol
