#pragma once

#include <cstdint>
#include <optional>

#include "protocol/bulk/foreign_queue.hpp"
#include "protocol/bulk/tuning.hpp"

namespace bellows::protocol {

/// How many bytes may be on their way from one sender. It holds the queueing delay on that path
/// near a target, so a link is kept full while halos and cursors pass with little wait and no loss.
/// Delay counts wherever it arises: at either end, on a rack's uplink, or behind another job.
///
/// Delay alone would starve it, since halos' own bursts make a queue whether or not the link has
/// room. So it has a *floor*: a rate that it keeps whatever the delay. Nor does it give way to a
/// ForeignQueue.
class Window {
 public:
  struct Arrival {
    std::uint64_t bytes = 0;
    Seconds granted_at = 0;
    Seconds sent_at = 0;  ///< By the sender's clock, which has another origin.
    Seconds now = 0;
    Seconds crossing_s = 0;  ///< From its first byte to its last, which is no delay.
    Seconds held_s = 0;      ///< At the sender, which is none either.
    Seconds in_look = 0;     ///< See ForeignQueue::time_in_look(). As of `now`.
  };

  struct Aim {
    Seconds delay = 0;
    double floor_bytes_per_s = 0;
    double links_use = 0;  ///< From 0 to 1: how busy the busier of the two ends' links is.
    ForeignQueue::Terms foreign;
    bool is_leftover = false;      ///< It may all but stop, for more urgent flows on an uplink.
    double share_bytes_per_s = 0;  ///< Of what its links are known to carry. Zero on an uplink.
  };

  enum class Path : std::uint8_t {
    kLinks,            ///< Only those of the two ends.
    kUplink,           ///< A whole rack's flows share its queue, which may never be seen empty.
    kUplinkLeftovers,  ///< The same, for a flow that should give way to those.
  };

  explicit Window(Path path = Path::kLinks) : path_(path) {}

  std::uint64_t bytes() const { return static_cast<std::uint64_t>(bytes_); }
  bool is_in_use(Seconds now) const {
    return in_flight_ > 0 || now - last_arrival_ <= tuning::kIdleWindow;
  }

  /// The size of the next grant, or zero if the window is full. `all_windows` is the sum of those
  /// that the receiver is using, and `link_bytes_per_s` what they have been seen to bring.
  std::uint64_t room(std::uint64_t all_windows, double link_bytes_per_s) const;
  bool is_below_floor() const { return static_cast<double>(in_flight_) < floor_bytes_; }
  /// No grant may be made before this.
  Seconds resting_until() const { return resting_until_; }

  Seconds tolerated(Seconds now) const { return foreign_.tolerated(now); }

  bool is_new() const { return base_transit_ == kNever; }
  Seconds queueing() const { return queueing_; }
  /// The first chunk will have met a queue of this length.
  void assume_queue(Seconds delay) { queueing_ = delay; }

  /// While it looks for a ForeignQueue, it is smaller, has no floor, and learns nothing else.
  void set_looking(bool looks);
  void granted(std::uint64_t bytes, Seconds now);
  void arrived(const Arrival& chunk, const Aim& aim);
  void cancelled(std::uint64_t bytes) { in_flight_ -= bytes; }

 private:
  void end_round(Seconds now, const Aim& aim);
  void keep_floor(const Aim& aim, Seconds passed);

  Path path_;
  ForeignQueue foreign_;
  double bytes_ = tuning::kMinChunkBytes;
  std::uint64_t in_flight_ = 0;
  Seconds base_round_trip_ = kNever;
  Seconds base_transit_ = kNever;  ///< Includes the difference between the two clocks.
  Seconds queueing_ = 0;           ///< On the way here, in the last round.
  Seconds mean_round_trip_ = 0;    ///< Zero after a pause.
  double reach_ = 1;  ///< From 0 to 1: how much of its floor the path is taken to allow.
  double floor_bytes_ = 0;
  double queued_share_ = 0;  ///< Of the last round trip: the wait for the first byte.
  std::optional<double> bytes_before_look_;
  Seconds last_arrival_ = 0;
  Seconds resting_until_ = 0;
  // A round ends when a chunk arrives that was granted after it began.
  Seconds round_began_ = 0;
  Seconds round_trip_ = kNever;
  Seconds wait_ = kNever;  ///< For the first byte.
  Seconds transit_ = kNever;
  bool was_full_ = false;
  bool was_held_ = false;
};

}  // namespace bellows::protocol
