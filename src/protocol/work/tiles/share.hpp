#pragma once

#include <algorithm>
#include <optional>

#include "base/check.hpp"
#include "grid/reduce/partial.hpp"
#include "protocol/core/context.hpp"

namespace bellows::protocol {

/// This node's share of the superstep under way, or of the restore that opens an era.
class Share {
 public:
  explicit Share(Context& context) : context_(context), counted_(context.sent()) {}

  void begin(Step step, std::size_t tiles) {
    step_ = step;
    tiles_ = tiles_left_ = tiles;
    partial_ = {};
    cost_ = longest_ = 0;
    tally_.reset();
  }

  void add(Step step, const grid::Partial& partial, Seconds cost) {
    BELLOWS_CHECK(step == step_ && tiles_left_ > 0);
    partial_.merge(partial);
    cost_ += cost;
    longest_ = std::max(longest_, cost);
    --tiles_left_;
  }

  /// All tiles are in, but the node has not said so yet.
  bool can_close() const { return step_ != kNoStep && tiles_left_ == 0 && !tally_; }
  bool has_all_tiles() const { return tiles_left_ == 0; }
  Step step() const { return step_; }

  void close() {
    auto& tally = tally_.emplace();
    const auto threads = std::max(1U, context_.config().info.threads());
    const Seconds busy = std::max(longest_, cost_ / threads);
    tally.set_step(step_);
    tally.set_tiles(static_cast<std::uint32_t>(tiles_));
    tally.set_partial(partial_.encode());
    tally.set_busy_sum_s(busy);
    tally.set_busy_max_s(busy);
    const auto& sent = context_.sent();
    auto& traffic = *tally.mutable_traffic();
    traffic.set_halo_bytes(sent.halo_bytes() - counted_.halo_bytes());
    traffic.set_follow_bytes(sent.follow_bytes() - counted_.follow_bytes());
    traffic.set_seed_bytes(sent.seed_bytes() - counted_.seed_bytes());
    traffic.set_save_bytes(sent.save_bytes() - counted_.save_bytes());
    counted_ = sent;
  }

  const std::optional<wire::StepTally>& tally() const { return tally_; }

 private:
  Context& context_;
  Step step_ = kNoStep;
  std::size_t tiles_ = 0;
  std::size_t tiles_left_ = 0;
  grid::Partial partial_;
  Seconds cost_ = 0;
  Seconds longest_ = 0;
  wire::Traffic counted_;
  std::optional<wire::StepTally> tally_;
};

}  // namespace bellows::protocol
