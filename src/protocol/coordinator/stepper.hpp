#pragma once

#include <string>
#include <vector>

#include "protocol/coordinator/head_start.hpp"
#include "protocol/coordinator/office/office.hpp"
#include "protocol/core/tasks.hpp"

namespace bellows::protocol {

/// Ends each superstep and starts the next. It never waits for the ledger or a disk.
class Stepper {
 public:
  explicit Stepper(Office& office) : office_(office) {}

  /// Whether every tile has done the superstep under way, or has been restored.
  bool is_barrier_reached();

  /// Once the barrier is reached: starts the program's decision, and says whether it has been made.
  bool has_decided();

  /// Logs the superstep, and leaves the decision in Office::next_cursor.
  void end_step();

  /// Whether Office::next_cursor is to be issued now. A job that `would_stop` at the boundary must
  /// go on if some of its tiles have had a head start.
  bool may_start_step(bool would_stop) {
    return office_.order().has_head_start() ? !head_start_.is_waiting() : !would_stop;
  }

  /// Issues Office::next_cursor, under the committed layout if all have heard of it.
  void start_step();

 private:
  void log_step(const wire::StepTally& tally, const std::vector<std::string>& output);
  Seconds usual_step() const;

  Office& office_;
  Tasks tasks_{office_.context.world()};
  std::pair<std::uint64_t, Step> deciding_;  ///< The era and the superstep.
  std::optional<grid::Decision> decision_;
  HeadStart head_start_{office_};
  Seconds barrier_before_s_ = 0;  ///< Of the superstep before the last.
  std::uint64_t timed_layout_ = 0;
  Seconds timed_ = 0;  ///< When the last superstep that was timed began.
  std::uint64_t committed_ = 0;
  Seconds committed_at_ = 0;  ///< When that layout was published.
};

}  // namespace bellows::protocol
