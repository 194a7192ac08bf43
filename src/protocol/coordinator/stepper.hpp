#pragma once

#include <string>
#include <vector>

#include "protocol/coordinator/office/office.hpp"

namespace bellows::protocol {

/// Ends each superstep and starts the next. It never waits for the ledger or a disk.
class Stepper {
 public:
  explicit Stepper(Office& office) : office_(office) {}

  /// Whether every tile has done the superstep under way, or has been restored.
  bool is_barrier_reached();

  /// Runs the program's decision, and leaves the result in Office::next_cursor.
  void end_step();

  /// Whether Office::next_cursor should wait for a grow that is about to switch. Meanwhile the
  /// tiles that stay have a head start, so nothing is lost if the grow comes to nothing.
  bool waits_for_grow();

  /// Issues Office::next_cursor, under the committed layout if all have heard of it.
  void start_step();

 private:
  void log_step(const wire::StepTally& tally, const std::vector<std::string>& output);
  int size_of_imminent_grow(const wire::StepTally& tally);
  void give_head_start(const wire::StepTally& tally);
  Seconds usual_step() const;
  bool can_switch() const;

  Office& office_;
  Seconds barrier_before_s_ = 0;  ///< Of the superstep before the last.
  Seconds timed_ = 0;             ///< When the last superstep that was timed began.
  std::uint64_t committed_ = 0;
  Seconds committed_at_ = 0;  ///< When that layout was published.
  std::uint64_t awaited_wave_ = 0;
  Seconds waits_until_ = 0;
};

}  // namespace bellows::protocol
