#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "protocol/bulk/tuning.hpp"

namespace bellows::protocol {

/// How busy one direction of a node's link is, with faces and tiles together. Nobody has to tell a
/// node its link's rate: the most that it has been seen to carry stands in for that.
class LinkLoad {
 public:
  /// `hint_bytes_per_s` is zero if the rate is not known.
  explicit LinkLoad(double hint_bytes_per_s) : hint_(hint_bytes_per_s) {}

  /// `total_bytes` is all that it has carried so far.
  void note(std::uint64_t total_bytes, Seconds now) {
    if (!mark_) mark_ = {now, total_bytes};
    if (now < mark_->at + tuning::kRateSample) return;
    load_ = static_cast<double>(total_bytes - mark_->bytes) / (now - mark_->at);
    peak_ = std::max(tuning::kPeakForgetting * peak_, load_);
    mark_ = {now, total_bytes};
  }

  double bytes_per_s() const { return load_; }
  double capacity_bytes_per_s() const { return std::max(peak_, hint_); }

  /// How many tiles cross in the time that it takes to ask for one, load it and check it. That many
  /// more must be under way, or a fast link would stand idle between them.
  std::size_t tiles_in_a_moment(std::uint64_t tile_bytes) const {
    return static_cast<std::size_t>(std::min(
        tuning::kMostTransfers,
        tuning::kMoment * peak_ / static_cast<double>(tile_bytes + tuning::kTileOverheadBytes)));
  }

 private:
  struct Mark {
    Seconds at = 0;
    std::uint64_t bytes = 0;
  };

  double hint_;
  std::optional<Mark> mark_;
  double load_ = 0;
  double peak_ = 0;
};

}  // namespace bellows::protocol
