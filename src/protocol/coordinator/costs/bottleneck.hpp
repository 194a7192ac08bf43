#pragma once

#include <optional>

#include "protocol/coordinator/state/coordinator_state.hpp"

namespace bellows::protocol {

/// Notices when one tile is so costly that a superstep cannot be shorter than its kernel. A tile is
/// never split, so more nodes then gain nothing, and the user should know.
class Bottleneck {
 public:
  explicit Bottleneck(CoordinatorState& state) : state_(state) {}

  void census_begun();
  void observe(NodeId node, const wire::Costs& costs);
  /// Warns, if there is such a tile and the last census found none.
  void census_ended();

  const std::optional<wire::Bottleneck>& found() const { return found_; }

 private:
  CoordinatorState& state_;
  std::uint64_t layout_ = 0;
  Step layout_since_ = 0;
  wire::Bottleneck costliest_;
  Seconds all_tiles_s_ = 0;
  std::uint64_t threads_ = 0;
  std::optional<wire::Bottleneck> found_;
};

}  // namespace bellows::protocol
