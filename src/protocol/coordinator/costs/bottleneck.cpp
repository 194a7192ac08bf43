#include "protocol/coordinator/costs/bottleneck.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "protocol/coordinator/costs/tuning.hpp"

namespace bellows::protocol {

void Bottleneck::census_begun() {
  const auto& cursor = state_.order().cursor();
  if (std::exchange(layout_, cursor.layout()) != cursor.layout()) layout_since_ = cursor.step();
  costliest_.Clear();
  all_tiles_s_ = 0;
  threads_ = 0;
}

void Bottleneck::observe(NodeId node, const wire::Costs& costs) {
  threads_ += std::max(1U, state_.context.view().member(node)->info().threads());
  for (int i = 0; i < costs.tiles_size(); ++i) {
    all_tiles_s_ += costs.seconds(i);
    if (costs.seconds(i) <= costliest_.seconds()) continue;
    costliest_.set_tile(costs.tiles(i));
    costliest_.set_seconds(costs.seconds(i));
  }
}

void Bottleneck::census_ended() {
  if (state_.order().cursor().step() < layout_since_ + tuning::kStepsToTellCosts) return;
  const Seconds seconds = costliest_.seconds();
  const Seconds even = all_tiles_s_ / static_cast<double>(threads_);
  if (seconds < std::max({tuning::kBottleneck * even, tuning::kLeastBottleneck,
                          state_.tempo.mean_busiest_s() / tuning::kBottleneck})) {
    return found_.reset();
  }
  costliest_.set_useful_threads(static_cast<std::uint32_t>(std::ceil(all_tiles_s_ / seconds)));
  costliest_.set_why(
      fmt::format("tile {} takes {:.3g} s, which bounds the superstep: {} threads would be as fast "
                  "as these {}, "
                  "and more nodes gain nothing; a job created with a smaller --tile could use them",
                  costliest_.tile(), seconds, costliest_.useful_threads(), threads_));
  if (!std::exchange(found_, costliest_)) state_.event_log.warn(costliest_.why());
}

}  // namespace bellows::protocol
