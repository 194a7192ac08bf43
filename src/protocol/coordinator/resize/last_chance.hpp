#pragma once

#include <optional>

#include "protocol/coordinator/office/office.hpp"
#include "protocol/coordinator/resize/laggards.hpp"
#include "protocol/coordinator/resize/pace.hpp"

namespace bellows::protocol {

/// Weighs the stall that a switch would cause against the deadline. A leaver that misses that is
/// killed with its tiles, which is worse than any stall.
class LastChance {
 public:
  LastChance(Office& office, const Pace& pace, const Laggards& laggards)
      : office_(office), pace_(pace), laggards_(laggards) {}

  /// Zero if all its nodes are ready, and nothing if it must not be committed at any price.
  std::optional<Seconds> stall_at_switch(const wire::Resize& resize) const;

  bool has_come(const wire::Resize& resize, Seconds stall) const;
  void warn_of_stall(const wire::Resize& resize, Seconds stall);

  /// Stops the job at its next boundary, if each superstep only adds to a debt that there is no
  /// time to pay.
  void review();
  /// Until the drain's layout can come into force.
  bool holds_the_job() const;

  /// A stall was announced for a layout, so that must be the one which comes into force.
  bool awaits_its_switch() const {
    return !office_.has_switched() && office_.draft().layout().number() == stalls_in_;
  }

 private:
  bool is_worth_stopping_for(const wire::Resize& resize) const;

  Office& office_;
  const Pace& pace_;
  const Laggards& laggards_;
  std::uint64_t stalls_in_ = 0;
  std::optional<std::uint64_t> stopped_in_;  ///< The layout that was in force.
  Seconds stopped_until_ = 0;
};

}  // namespace bellows::protocol
