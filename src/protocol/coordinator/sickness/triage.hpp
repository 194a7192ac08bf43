#pragma once

#include <map>
#include <string>
#include <vector>

#include "protocol/coordinator/costs/survey.hpp"
#include "protocol/coordinator/sickness/disk_trial.hpp"

namespace bellows::protocol {

/// Retires a node that keeps failing at what the others can do. If they fail too, the job lacks
/// room or the site has a fault, and to take nodes away would make that worse.
///
/// Each node reports its own trouble. All save and move tiles anyway, so for those the second
/// opinion is that the others report none. For the shared disk it takes a trial.
class Triage {
 public:
  Triage(CoordinatorState& state, const Survey& survey) : state_(state), survey_(survey) {}

  void review();

  /// The shared disk fails this node, the coordinator, and that may be its own fault.
  bool doubts_own_disk() const;

 private:
  void review_chores();
  void review_disk();
  void review_parts();
  bool is_to_be_tried(NodeId node) const;
  void retire_writer(NodeId node, const std::string& evidence);
  void keep(NodeId node, const std::string& evidence);

  CoordinatorState& state_;
  const Survey& survey_;
  std::vector<NodeId> failing_;  ///< At chores.
  Seconds failing_since_ = kNever;
  DiskTrial trial_{state_};
  std::map<NodeId, Seconds> next_trial_;
  Seconds history_was_well_at_ = state_.context.now();
  bool was_in_trouble_ = false;  ///< The history, at the last review.
};

}  // namespace bellows::protocol
