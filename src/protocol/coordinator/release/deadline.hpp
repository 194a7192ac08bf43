#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "protocol/coordinator/costs/survey.hpp"
#include "protocol/coordinator/state/coordinator_state.hpp"

namespace bellows::protocol {

/// Watches the earliest deadline. If that is at risk, it says so and has the job hurry.
class Deadline {
 public:
  Deadline(CoordinatorState& state, Survey& survey) : state_(state), survey_(survey) {}

  /// For all leavers, from the beginning. Nothing if the job does not fit on those that stay.
  std::optional<Seconds> time_to_drain() const;

  /// Adds the estimate to a reply that names leavers, and a warning if there is cause. `spent`
  /// is the part of `within` that the request took to arrive.
  void estimate(wire::Reply& reply, Seconds within, Seconds spent, bool is_new, bool is_queued);

  void leavers_changed() { expected_at_.reset(); }

  /// While `are_more_coming`, an estimate would only have to be made again.
  void review(bool are_more_coming);

 private:
  Seconds time_in_its_turn() const;
  bool is_at_risk(const wire::Member& leaver) const;
  void warn_if_at_risk(const wire::Record& record);
  void warn(const wire::Record& record, const wire::Member& leaver);
  void review_stalls(const wire::Member* leaver);
  bool has_time_to_spare(Seconds deadline) const;

  CoordinatorState& state_;
  Survey& survey_;
  std::optional<Seconds> expected_at_;  ///< When the last leaver should be free, in job time.
  Seconds drain_s_ = 0;                 ///< What all of the drain was then expected to take.
  Seconds seeded_s_ = 0;                ///< What the seeds that have come since would take of that.
  Seconds new_step_s_ = 0;              ///< As planned, until the drain is committed and after.
  std::map<NodeId, Seconds> free_at_;   ///< What that was as each began to be drained.
  bool has_warned_of_stalls_ = false;
  std::set<NodeId> warned_of_;
};

}  // namespace bellows::protocol
