#pragma once

#include <optional>
#include <vector>

#include "protocol/core/context.hpp"
#include "protocol/work/tiles/open_stretch.hpp"
#include "protocol/work/tiles/sums.hpp"

namespace bellows::protocol {

/// This node's share of the supersteps that are under way, or of the restore that opens an era.
class Share {
 public:
  explicit Share(Context& context) : context_(context), counted_(context.sent()) {}

  /// For the supersteps from `first` to `last`.
  void begin(Step first, Step last, std::size_t tiles);

  /// For an open order. Unless add() gives its outcome, it is taken to have one superstep.
  void begin_open(Step from, std::size_t tiles);
  void add(const OpenStretch::Outcome& outcome);

  /// They are to end sooner, at a step that no tile has passed.
  void cut_short(Step last);

  void add(Step step, const Sums& sums);
  /// One tile's.
  void add(Step step, const grid::Partial& partial, Seconds cost);

  /// All tiles are in, but the node has not said so yet.
  bool can_close() const { return step_ != kNoStep && left_ == 0 && !tally_; }
  bool has_all_tiles() const { return left_ == 0; }
  Step step() const { return step_; }

  void close();
  const std::optional<wire::StepTally>& tally() const { return tally_; }

 private:
  Sums& sums_of(Step step, std::size_t more_tiles);

  Context& context_;
  Step step_ = kNoStep;  ///< The last.
  std::size_t tiles_ = 0;
  std::size_t left_ = 0;  ///< Each tile counts once for each superstep.
  std::vector<Sums> sums_;
  wire::StepTally head_;        ///< What is known of the tally before it is closed.
  Seconds earlier_busy_s_ = 0;  ///< In an open stretch's other supersteps.
  wire::Traffic counted_;
  std::optional<wire::StepTally> tally_;
};

}  // namespace bellows::protocol
