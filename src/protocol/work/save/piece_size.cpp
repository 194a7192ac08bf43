#include "protocol/work/save/piece_size.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "protocol/work/save/tuning.hpp"

namespace bellows::protocol {

PieceSize::PieceSize(std::uint64_t part_bytes, Seconds within)
    : least_rate_(std::max(static_cast<double>(part_bytes), tuning::kLeastPieceBytes) / within) {}

std::uint64_t PieceSize::next(double link_bytes_per_s) const {
  // Where the server is slow to answer even a small piece, short queues would mean no end.
  const Seconds answer = pieces_ == 0 ? 0 : std::min(base_, tuning::kSlowestServer);
  const double needed = std::min(2 * least_rate_, link_bytes_per_s) * answer;
  const double most = link_bytes_per_s > 0
                          ? std::max(link_bytes_per_s * tuning::kPieceDelay, needed)
                          : tuning::kMostPieceBytes;
  return static_cast<std::uint64_t>(
      std::max({std::min(bytes_, most), owed_bytes_, tuning::kLeastPieceBytes}));
}

/// Its own time counts for no more than the wait, or on a slow server each would outgrow the last.
void PieceSize::waited(Seconds wait, Seconds took) {
  owed_bytes_ = std::min(least_rate_ * (wait + std::min(wait, took)), tuning::kMostPieceBytes);
}

void PieceSize::arrived(std::uint64_t bytes, Seconds took, bool is_resizing) {
  base_ = std::min(base_, took);
  // The least of a round is the standing queue. The rest is the disk's noise.
  least_of_round_ = std::min(least_of_round_, took);
  if (++pieces_ % tuning::kPiecesInRound != 0) return;
  const Seconds usual = std::exchange(least_of_round_, kNever);
  const Seconds target = is_resizing ? tuning::kPieceDelayInResize : tuning::kPieceDelay;
  // Going only half way avoids oscillation when others share the queue.
  const double factor = std::sqrt(target / std::max(usual - base_, 1e-6));
  bytes_ = std::max(static_cast<double>(bytes) * std::clamp(factor, 0.5, 2.0),
                    least_rate_ * std::min(usual, tuning::kSlowestServer));
}

}  // namespace bellows::protocol
