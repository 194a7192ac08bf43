#pragma once

#include "protocol/coordinator/office/office.hpp"

namespace bellows::protocol {

/// Has a boundary wait for a large grow that is nearly ready, since a superstep that begins late on
/// more nodes may still end sooner. Meanwhile the tiles that stay start on it, so the wait costs
/// nothing if the grow fails. Their results count only once the cursor has named the layout.
class HeadStart {
 public:
  explicit HeadStart(Office& office) : office_(office) {}

  /// To be called when a superstep has ended. `usual_s` is what the next would take on these nodes.
  void consider(const wire::StepTally& tally, Seconds usual_s);

  /// Whether the one that the order gives should go on.
  bool is_waiting();

 private:
  std::uint32_t size_of_imminent_grow(const wire::StepTally& tally);

  Office& office_;
  std::uint64_t awaited_wave_ = 0;
  Seconds until_ = 0;
};

}  // namespace bellows::protocol
