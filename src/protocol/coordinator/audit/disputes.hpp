#pragma once

#include <string>
#include <vector>

#include "protocol/coordinator/audit/auditor.hpp"
#include "protocol/coordinator/failure/recovery.hpp"
#include "protocol/coordinator/state/coordinator_state.hpp"

namespace bellows::protocol {

/// What the next era's replay is to be compared with, should this order be its era's last.
wire::FirstRun first_run_of(const wire::Order& order);

/// Sees to it that a difference which has been seen is settled before the job may finish.
///
/// Two results that differ show that one of two nodes computes wrongly, or that the kernel is
/// impure. Nothing tells since when. So if a node that has had a hand in the answer is at fault, no
/// save or checkpoint can be trusted, and the job stops in doubt. It goes on only if the challenger
/// is a newcomer, and a third node shows that one to be wrong: on a fresh audit sample, or else on
/// the very superstep, which the job goes back to compute again.
class Disputes {
 public:
  Disputes(CoordinatorState& state, const Survey& survey, Recovery& recovery)
      : state_(state), recovery_(recovery), pending_(state), auditor_(state, survey, pending_) {}

  /// Puts a difference that a member has reported into the record, unless it is there.
  void note(NodeId challenger, wire::Comparison difference);
  /// As cursors are issued. A replay is a second opinion on a node that has been lost, and is free.
  void compare_with_first_run();
  /// While the job runs.
  void review();
  /// The job has done its last superstep, but is not yet known to be right.
  bool holds_the_end() const;
  /// Once its last checkpoint is on disk. To be called until it is given.
  Auditor::Leave ask_leave_to_end();
  bool ask_leave_to_halt(Seconds by);

 private:
  void note(NodeId challenger, const std::string& name, wire::Comparison difference);
  void doubt_the_halt();
  void hear(const wire::Finding& finding);
  void pursue(const wire::Dispute& dispute);
  void stop_for_suspension(const wire::Dispute& dispute);
  std::vector<NodeId> judges_without_tiles() const;
  bool awaits_third_node() const;
  void weigh(const wire::Dispute& dispute, const Auditor::Opinions& opinions);
  bool convict_the_outvoted(const Auditor::Opinions& opinions);
  void convict(const wire::Dispute& dispute);
  bool can_go_back() const;
  void stop_in_doubt(const std::string& what);

  CoordinatorState& state_;
  Recovery& recovery_;
  PendingAudits pending_;
  Auditor auditor_;
  Seconds open_since_ = kNever;
  int times_gone_back_ = 0;  ///< Since a dispute was last settled.
};

}  // namespace bellows::protocol
