#include "protocol/coordinator/resize/brake.hpp"

#include <algorithm>

namespace bellows::protocol {
namespace {

constexpr Seconds kLookInterval = 2;
constexpr Seconds kLongestAlone = 100;

/// So that the brake alone never stalls a superstep by as much as is promised.
constexpr Seconds kLongestPace = 1.5;

/// The second copies take as long as the seeds, and a loss may make us start again.
constexpr double kShareOfTimeLeft = 0.15;

}  // namespace

/// Nothing waits for a newcomer, so a very fast job can queue faces for it without limit. It is
/// held to forwarding in a second no more than the moves themselves come to.
void Brake::step_ended(const wire::StepTally& tally) {
  const auto& traffic = tally.traffic();
  face_bytes_ += static_cast<double>(traffic.halo_bytes() + traffic.follow_bytes());
  double moving = 0;
  for (const auto& resize : office_.context.record().resizes()) {
    moving += static_cast<double>(resize.bytes());
  }
  constexpr Seconds kImperceptible = 0.1;
  const Seconds pace = moving > 0 ? static_cast<double>(traffic.follow_bytes()) / moving : 0;
  follow_pace_ = std::min(pace, kImperceptible);
  relieve_links(tally.busy_max_s());
}

/// Forwarded faces share their owner's link with halos. If they lag and the barrier is late too,
/// that link is full, and it is not just a newcomer's that crawls. Packets are then being lost, and
/// waiting for those would be the longer stall.
void Brake::relieve_links(Seconds busiest_s) {
  constexpr Seconds kLate = 0.1;
  const auto& resizes = office_.context.record().resizes();
  if (resizes.empty()) relief_pace_ = 0;
  const auto lags = [&](const wire::Resize& resize) {
    return std::ranges::any_of(
        resize.nodes(), [&](NodeId node) { return office_.seeding_of(resize, node).faces_lag(); });
  };
  if (office_.barrier_s > busiest_s + kLate && std::ranges::any_of(resizes, lags))
    relief_pace_ = std::min(relief_pace_ + kLate, kLongestPace);
}

Seconds Brake::pace_for_deadline() {
  const auto& resizes = office_.context.record().resizes();
  // It stays on between one plan and the next, but not beyond the commit.
  if (!office_.has_switched() || resizes.empty()) alone_since_.reset();
  const auto due = resizes.empty() ? std::nullopt : deadline(resizes[0]);
  if (!due || !office_.has_switched()) return pace_ = 0;

  const auto bytes_done = office_.bytes_done(resizes[0]);
  const bool is_new = resize_ != resizes[0].id();
  if (is_new || office_.context.due(looked_at_ + kLookInterval)) {
    if (!is_new) look_at(resizes[0], bytes_done, *due);
    resize_ = resizes[0].id();
    bytes_done_ = bytes_done;
    face_bytes_ = 0;
    looked_at_ = office_.context.now();
  }
  return pace_;
}

/// A wave has none, and a slow newcomer must not slow the job; unless the job is on one node, and
/// so has no second copy until the wave is done.
std::optional<Seconds> Brake::deadline(const wire::Resize& resize) {
  const Seconds release_by = office_.order().release_by();
  if (!resize.wave()) return release_by > 0 ? std::optional(release_by) : std::nullopt;
  if (office_.context.record().layout().nodes_size() > 1) return std::nullopt;
  if (!alone_since_) alone_since_ = office_.context.job_time();
  return *alone_since_ + kLongestAlone;
}

void Brake::look_at(const wire::Resize& resize, std::uint64_t bytes_done, Seconds deadline) {
  const auto& order = office_.order();
  const double gained = static_cast<double>(bytes_done) - static_cast<double>(bytes_done_);
  const double left = static_cast<double>(resize.bytes()) - static_cast<double>(bytes_done);
  const double rate = gained / (office_.context.now() - looked_at_);
  const Seconds time_left = deadline - office_.context.job_time();
  // Shadows that are seeded may still be unable to get their faces as fast as the job makes them.
  const bool is_dragging = resize.wave() && time_left < (1 - kShareOfTimeLeft) * kLongestAlone;
  if (!is_dragging && (left <= 0 || left <= rate * kShareOfTimeLeft * time_left)) return;
  // If the links are full of seeds already, slowing the job would gain nothing.
  if (face_bytes_ < 0.25 * gained) return;
  pace_ = std::min(3 * std::max(pace_, order.step_s()), kLongestPace);
}

}  // namespace bellows::protocol
