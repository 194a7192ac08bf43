#pragma once

#include <optional>

#include "protocol/coordinator/costs/survey.hpp"
#include "protocol/coordinator/state/coordinator_state.hpp"
#include "wire/client.pb.h"
#include "wire/summary.pb.h"

namespace bellows::protocol {

/// All that the estimate of a release rests on, as a value. A release, a dry run and the job's
/// summary all ask this, so they agree. It can be asked on any thread, and changes nothing.
class Outlook {
 public:
  Outlook(const CoordinatorState& state, const Survey& survey);

  /// Supposes that this member is leaving too.
  void suppose_leaving(NodeId node) { suppose_leaving_at(situation_.index_of(node)); }

  /// For all leavers, from the beginning. Nothing if the job does not fit on those that stay.
  std::optional<Seconds> time_to_drain() const;

  /// Adds `drain` to a reply, and a warning if there is cause. `spent` is the part of `within` that
  /// has passed. Returns whether the warning is that the leavers will be late.
  bool tell(wire::Reply& reply, std::optional<Seconds> drain, Seconds within, Seconds spent) const;

  std::uint32_t staying() const;
  /// How many times as long the busiest node's kernels will take without the leavers.
  double slowdown() const;

  /// Of the nodes that `release --any` would choose. It makes some thirty estimates.
  wire::Returnable returnable() const;

 private:
  void suppose_leaving_at(plan::NodeIndex index);

  Situation situation_;
  plan::Pulse pulse_;
  SaveRoom room_;
  plan::NodeIndex coordinator_;
  Seconds time_to_suspend_;
};

/// For a dry run: adds the estimate and the forecast to a reply that names the members to go.
void forecast_release(const CoordinatorState& state, const Survey& survey, Seconds within,
                      wire::Reply& reply);

}  // namespace bellows::protocol
