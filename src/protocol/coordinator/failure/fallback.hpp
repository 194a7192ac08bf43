#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "protocol/coordinator/sickness/disk_trial.hpp"
#include "protocol/coordinator/state/coordinator_state.hpp"
#include "protocol/core/tasks.hpp"
#include "store/checkpoint/checkpoints.hpp"

namespace bellows::protocol {

/// Chooses the checkpoint that a job goes back to when its save is gone, and deals with one that a
/// node cannot read. Days of work can be at stake, so nothing is decided on one node's word.
///
/// If other nodes can read it, that node is retired. If two find it damaged, it is condemned. If
/// the disk fails for all it is tried for a while, and then passed over for an older one, but kept.
/// A job that has had a checkpoint goes back to its start only if its user says so.
class Fallback {
 public:
  struct Choice {
    std::optional<wire::Restore> restore;  ///< None if no checkpoint is left.
    std::optional<wire::Stop> objection;   ///< Why the job may not go back to its start either.
    std::vector<std::uint32_t> list_units;
  };
  /// Suspends the job, once any save that is in memory has been written.
  using Stop = std::function<void(const std::string& why)>;

  Fallback(CoordinatorState& state, Stop stop)
      : state_(state), stop_(std::move(stop)), trial_(state), tasks_(state.context.world()) {}

  /// To be called again and again, until it gives a choice.
  std::optional<Choice> choose();

  /// To be called while tiles are read from the chosen one. Gives a reason if a new era is needed.
  std::optional<std::string> review_reading();

  /// The job has been restored. The next recovery gives the unreadable another chance.
  void reset();
  /// The step of the newest checkpoint that the job believed in when it first had to choose.
  Step expected_step() const { return expected_step_; }

 private:
  using Listing = store::Checkpoints::WaryListing;
  /// The coordinator's look at the folder, in one era.
  struct Look {
    Look(World& world, std::uint64_t in_era) : tasks(world), era(in_era) {}
    Tasks tasks;
    std::uint64_t era;
    Seconds hangs_at = kNever;
    std::optional<Result<Listing>> listing;
    bool is_confirmed = false;  ///< No other node sees more.
  };

  void look();
  std::string doubt_about_look();
  void confirm_look();
  std::optional<Choice> choose_among(const Listing& listing);
  wire::FirstRun furthest_first_run(const Listing& listing) const;
  std::optional<wire::Stop> objection_to_start(const Listing& listing) const;
  std::optional<std::string> judge_reading(const DiskTrial::Verdict& verdict);
  bool has_often_failed_alone(NodeId node);
  void retire_reader(NodeId node, const std::string& evidence);
  void found_damaged(const std::string& checkpoint, bool by_two);
  void could_not_read(const std::string& checkpoint, const std::string& why);
  bool is_passed_over(const std::string& name) const;
  void try_later(const std::string& why);

  CoordinatorState& state_;
  Stop stop_;
  DiskTrial trial_;
  Tasks tasks_;
  std::optional<Look> look_;
  std::set<std::string> condemned_;
  std::set<std::string> doubted_;  ///< Found damaged when there was no second node to ask.
  std::map<std::string, Seconds> failing_since_;
  std::map<std::string, std::string> given_up_;  ///< With why.
  std::map<NodeId, int> times_failed_alone_;
  Step expected_step_ = 0;
  Seconds next_try_ = 0;
  Seconds next_hang_counts_ = 0;
};

}  // namespace bellows::protocol
