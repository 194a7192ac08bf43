#include "protocol/bulk/window.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/check.hpp"
#include "protocol/bulk/tuning.hpp"
#include "base/knob.hpp"

namespace bellows::protocol {
namespace {

/// At its slowest a flow brings one small chunk in this time. All of a rack's, at their slowest,
/// must still leave room on its uplink.
Seconds longest_rest(Window::Path path, bool is_leftover, bool looks) {
  if (path == Window::Path::kLinks) return looks ? 0.1 : 0.04;
  return is_leftover ? 4 : 0.15;
}

}  // namespace

std::uint64_t Window::room(std::uint64_t all_windows, double link_bytes_per_s) const {
  // Each chunk costs both ends a wake-up, so its size follows all that the node is receiving. It
  // would otherwise shrink with every further sender.
  const double wanted = std::min(static_cast<double>(all_windows) / 3, 4 * bytes_);
  const double chunk =
      std::clamp(wanted, tuning::kMinChunkBytes,
                 std::max(tuning::kSmallChunkBytes, KNOB("CHUNK", 2) / 1000 * link_bytes_per_s));
  const bool fits = in_flight_ == 0 || static_cast<double>(in_flight_) + chunk / 2 <= bytes_;
  return fits ? static_cast<std::uint64_t>(chunk) : 0;
}

void Window::set_looking(bool looks) {
  if (looks == bytes_before_look_.has_value()) return;
  if (!looks) {
    bytes_ = *std::exchange(bytes_before_look_, std::nullopt);
    return;
  }
  bytes_before_look_ = bytes_;
  bytes_ *= 1 - (1 - tuning::kQueueInLook) * queued_share_;
  floor_bytes_ = 0;
}

void Window::granted(std::uint64_t bytes, Seconds now) {
  // Others have taken up the path in the meantime, and a burst would overflow its queue.
  if (!is_in_use(now) && foreign_.tolerated(now) == 0) {
    bytes_ = std::min(bytes_, tuning::kMinChunkBytes);
    if (bytes_before_look_)
      bytes_before_look_ = std::min(*bytes_before_look_, tuning::kMinChunkBytes);
    mean_round_trip_ = floor_bytes_ = 0;
  }
  in_flight_ += bytes;
  was_full_ = was_full_ || static_cast<double>(in_flight_ + bytes) > bytes_;
}

void Window::arrived(const Arrival& chunk, const Aim& aim) {
  const auto [bytes, asked_at, sent_at, now, crossing_s, held_s, in_look] = chunk;
  const Seconds granted_at = std::min(asked_at + held_s, now - crossing_s);
  BELLOWS_CHECK(bytes <= in_flight_);
  in_flight_ -= bytes;
  const Seconds transit = now - crossing_s - sent_at;
  if (is_new()) {
    base_transit_ = transit - queueing_;
    last_arrival_ = now;
  }
  const Seconds passed = now - std::exchange(last_arrival_, now);
  base_transit_ = std::min(base_transit_ + tuning::kClockDrift * passed, transit);
  const Seconds wait = now - crossing_s - granted_at;
  base_round_trip_ = std::min(base_round_trip_, wait);
  foreign_.note(wait, ForeignQueue::time_in_look(in_look - (now - granted_at)), now, aim.foreign);
  if (!bytes_before_look_) {
    // The least of a round is the standing queue. The rest is noise, such as a busy processor.
    round_trip_ = std::min(round_trip_, now - granted_at);
    wait_ = std::min(wait_, wait);
    transit_ = std::min(transit_, transit);
    was_held_ = was_held_ || held_s > aim.delay;
    mean_round_trip_ += (now - granted_at - mean_round_trip_) / (mean_round_trip_ > 0 ? 16 : 1);
    if (asked_at >= round_began_) end_round(now, aim);
    keep_floor(aim, passed);
    // It may have given way for so long that to grow back would take dozens of slow rounds.
    if (foreign_.tolerated(now) > 0) bytes_ = std::max(bytes_, 2 * tuning::kMinChunkBytes);
  }
  // A chunk larger than the window is paid for by a rest, which keeps the mean within it.
  resting_until_ = granted_at + (now - granted_at) * static_cast<double>(bytes) / bytes_;
  resting_until_ = std::min(
      resting_until_, now + longest_rest(path_, aim.is_leftover, bytes_before_look_.has_value()));
}

/// To keep a rate, a round trip's worth of it must be in flight, however long a queue has made
/// that.
///
/// The floor is a share of the two ends' links, and something between them may be narrower. To push
/// on would then only fill its queue without end. That shows as a long delay while neither link is
/// busy, and the floor then gives way until it is a share of what the path does carry.
void Window::keep_floor(const Aim& aim, Seconds passed) {
  const Seconds time = std::min(passed, tuning::kToGiveWay);
  reach_ *= std::exp(queueing_ > tuning::kOverfull ? -time / tuning::kToGiveWay
                                                   : time / tuning::kPathMemory);
  reach_ = std::min(1.0, std::max({reach_, aim.links_use, tuning::kLeastReach}));
  floor_bytes_ =
      reach_ * aim.floor_bytes_per_s * std::min(mean_round_trip_, tuning::kLongestRoundTrip);
  bytes_ = std::min(std::max(bytes_, floor_bytes_), tuning::kMaxWindowBytes);
}

void Window::end_round(Seconds now, const Aim& aim) {
  const Seconds target_delay = aim.delay + foreign_.tolerated(now);
  // Grants wait behind others' chunks, which is no reason to leave this direction idle. But they
  // may then arrive in a bunch, so only so much of their wait is forgiven.
  queueing_ = transit_ - base_transit_;
  Seconds queueing = std::max(queueing_, wait_ - base_round_trip_ - 2 * target_delay);
  // A flow that has only ever seen a queue takes it for the empty path, adds its own on top, and
  // starves the older flows. An empty path in a cluster is short, so a long one is taken for a
  // queue.
  if (path_ == Path::kUplink) queueing += std::min(base_round_trip_, 0.9 * aim.delay);
  queued_share_ = wait_ / std::max(round_trip_, 1e-6);

  // The measurement is a round old, so going only half way avoids oscillation. The small
  // step makes flows that share a queue converge on equal shares. On an uplink the queue is noisy,
  // and a thin flow sees more of the noise: unless its step is as large as theirs, fat ones starve
  // it.
  const double step = path_ == Path::kUplink ? 512 : std::min(256.0, bytes_ / 16);
  const double ratio =
      std::max(round_trip_ - queueing + target_delay, 0.0) / std::max(round_trip_, 1e-6);
  double next = bytes_ * std::clamp(std::sqrt(ratio), 0.5, 1.5) + step;
  // On a fast link most of a round trip is the processors', which makes that rule slow. So while
  // there is no queue it goes the whole way, or grows by what the link carries in the delay left.
  const double room = (aim.delay / 2 - queueing) * reach_ * aim.share_bytes_per_s;
  if (room > tuning::kSmallChunkBytes)
    next = std::max({next, bytes_ * std::min(ratio, 1.5), bytes_ + room});
  // While the sender holds it back, a larger window would only make a larger burst afterwards.
  if (next < bytes_ || (was_full_ && !was_held_))
    bytes_ = std::clamp(next, tuning::kMinWindowBytes, tuning::kMaxWindowBytes);
  round_began_ = now;
  round_trip_ = wait_ = transit_ = kNever;
  was_full_ = was_held_ = false;
}

}  // namespace bellows::protocol
