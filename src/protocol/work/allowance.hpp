#pragma once

#include <optional>

#include "protocol/bulk/restraint.hpp"
#include "protocol/core/context.hpp"
#include "protocol/work/tiles/replicas.hpp"

namespace bellows::protocol {

/// Bounds what a resize's transfers take from this node's kernels in each superstep. It goes by
/// what they have been seen to lose, so a node with a core to spare is never slowed. It tells the
/// coordinator when it slows a drain, and stops doing so when that has no time for it. It also
/// says when a drain needs the processors, and supersteps then wait for that.
class Allowance {
 public:
  /// What the node is doing just now.
  struct Doing {
    bool computes = false;
    bool pins = false;
    bool transfers = false;
    bool makes_room = false;
    bool lacks_room = false;  ///< To pin a drain's save, so it will fetch that at its leisure.
    Seconds spilling_s = 0;   ///< How long tiles have waited for a save to spill, ever.
  };

  Allowance(Context& context, const Replicas& replicas) : context_(context), replicas_(replicas) {}

  void start_step();
  void advance(const Doing& doing);

  Restraint restraint() const { return restraint_; }

  /// What each compute thread has lost to the resize, from any origin. Nothing once a drain may
  /// stall, since boundaries must then allow for it.
  std::optional<Seconds> taken_if_bounded() const;

 private:
  struct Mark {
    Seconds at = 0;
    Seconds taken_s = 0;
    Seconds beside_s = 0;

    double share_beside_since(const Mark& last) const {
      return (beside_s - last.beside_s) / (at - last.at);
    }
  };

  bool is_resizing() const;
  Seconds expected_step_s() const;
  Restraint for_overdue_step();
  Mark mark() const;
  void watch_calm();
  void watch_processors();
  void report_busy(const Doing& doing);
  Seconds taken_s() const;
  Seconds allowed_s(bool pins) const;
  Seconds debt_s() const;
  Seconds slack_s() const;
  void report_stall(const char* why);
  void clear_report();

  Context& context_;
  const Replicas& replicas_;
  std::optional<Mark> calm_since_;
  std::optional<Mark> moving_since_;
  bool are_processors_busy_ = false;
  double calm_share_ = 0;  ///< Of the kernels' time: what halos and the protocol take at rest.
  double calm_share_beside_ = 0;         ///< The same, of the processors' time.
  std::optional<Seconds> taken_before_;  ///< This superstep, or the resize if that began later.
  Seconds step_began_at_ = kNever;
  Seconds step_at_rest_s_ = 0;  ///< The longest of late.
  Seconds debt_s_ = 0;
  Seconds spilling_before_ = 0;
  Seconds overhead_before_ = 0;
  Seconds last_overhead_s_ = 0;
  Restraint restraint_ = Restraint::kNone;
  bool was_slowed_ = false;   ///< For its kernels' sake.
  bool was_overdue_ = false;  ///< A superstep was, in the resizes under way.
};

}  // namespace bellows::protocol
