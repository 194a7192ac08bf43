#pragma once

#include <optional>
#include <set>

#include "plan/uplinks.hpp"
#include "protocol/coordinator/costs/survey.hpp"
#include "protocol/coordinator/resize/proposal.hpp"
#include "protocol/coordinator/state/coordinator_state.hpp"

namespace bellows::protocol {

/// Has a grow cross the racks' uplinks in waves that they can carry.
///
/// From its seed to its commit, a shadow's faces cross an uplink in every superstep, even those
/// that it shares with the newcomer beside it. In one great wave they would leave no room for the
/// last seeds. So the grow is planned whole, and most of it is put off.
class Uplinks {
 public:
  explicit Uplinks(CoordinatorState& state) : state_(state) {}

  /// Finds out how many newcomers an uplink can serve at once.
  void review();

  /// False for a while after a plan has found the uplinks full.
  bool may_have_room() const { return state_.context.has_passed(next_try_); }

  /// Has a wave's plan carry on with what was put off. False if nothing was, or others have come.
  bool recall_plan(Situation& situation, const std::set<NodeId>& waiting) const;
  /// Nothing if waves need no limit.
  std::optional<plan::Ration> ration(const Situation& situation) const;
  void planned(Moves put_off);

 private:
  /// The limit is doubled for as long as each newcomer's seeds come as fast as before.
  struct Search {
    double shares = 1;
    double best_rate = 0;
    Seconds next_look = 0;
    bool has_overshot = false;
    bool has_met_a_save = false;
  };

  double mean_rate() const;

  CoordinatorState& state_;
  Search search_;
  Moves put_off_;
  Seconds next_try_ = 0;
};

}  // namespace bellows::protocol
