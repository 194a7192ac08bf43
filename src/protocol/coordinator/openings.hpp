#pragma once

#include <cstddef>

#include "base/types.hpp"

namespace bellows::protocol {

/// Finds out by trying whether open orders pay, and how long they should be. They do not if the
/// program emits in most supersteps, or if its loop is dear to replay.
class Openings {
 public:
  /// As NodeConfig::opens_regardless.
  explicit Openings(bool opens_regardless) : opens_regardless_(opens_regardless) {}

  /// Of the next order, at most `most`. Zero if it should not be open.
  std::size_t steps(std::size_t most) const;
  /// The time of a superstep, as it has been of late.
  Seconds step_s() const { return step_s_; }
  /// Whether the last order was open, and the next probably is.
  bool is_in_a_row() const { return is_in_a_row_; }

  void closed_order_ended(std::size_t steps, Seconds step_s);
  /// `was_too_short` if nothing but its length ended it.
  void open_order_ended(std::size_t steps, Seconds step_s, bool was_too_short);
  /// The next must have a horizon that is sure to be reached.
  void skip_one();

 private:
  const bool opens_regardless_;
  Seconds step_s_ = 0;
  Seconds closed_step_s_ = 0;
  std::size_t length_ = 0;   ///< That the last open order suggests.
  std::size_t to_skip_ = 0;  ///< Closed orders, before the next try.
  std::size_t rest_ = 0;     ///< What that was after the last try that failed.
  bool is_in_a_row_ = false;
};

}  // namespace bellows::protocol
