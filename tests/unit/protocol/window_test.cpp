#include "protocol/bulk/window.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

namespace bellows::protocol {
namespace {

constexpr Seconds kTarget = 0.005;

/// One sender behind one link with an endless queue, and a clock of its own.
class Path {
 public:
  struct Figures {
    double use = 0;  ///< Of the link.
    Seconds longest_wait = 0;
  };

  explicit Path(Seconds latency) : latency_(latency) {}

  Figures run(double bytes_per_s, Seconds duration) {
    Figures figures;
    for (const Seconds end = now_ + duration; now_ < end;) {
      while (now_ >= window.resting_until() && window.room(window.bytes()) > 0) {
        figures.longest_wait = std::max(figures.longest_wait, grant(bytes_per_s));
      }
      if (in_flight_.empty()) {
        now_ = window.resting_until();
        continue;
      }
      const auto chunk = in_flight_.front();
      in_flight_.pop_front();
      now_ = chunk.now;
      window.arrived(chunk, kTarget);
      figures.use += static_cast<double>(chunk.bytes) / (bytes_per_s * duration);
    }
    return figures;
  }

  Window window;

 private:
  /// Returns how long the chunk waits for the link.
  Seconds grant(double bytes_per_s) {
    constexpr Seconds kClockOffset = -12345;
    const auto bytes = window.room(window.bytes());
    window.granted(bytes, now_);
    const Seconds sent = now_ + latency_;
    const Seconds starts = std::max(sent, free_at_);
    free_at_ = starts + static_cast<double>(bytes) / bytes_per_s;
    in_flight_.push_back({bytes, now_, sent + kClockOffset, free_at_ + latency_});
    return starts - sent;
  }

  Seconds latency_;
  Seconds now_ = 100;
  Seconds free_at_ = 0;
  std::deque<Window::Arrival> in_flight_;
};

TEST(Window, FillsALinkOfAnyRateAndKeepsItsQueueShort) {
  for (const double bytes_per_s : {1e6, 9e6, 3e8}) {
    for (const Seconds latency : {5e-5, 5e-3}) {
      Path path(latency);
      path.run(bytes_per_s, 2);
      const auto figures = path.run(bytes_per_s, 5);
      EXPECT_GT(figures.use, 0.95) << bytes_per_s << " B/s, " << latency << " s";
      EXPECT_LT(figures.longest_wait, 4 * kTarget) << bytes_per_s << " B/s, " << latency << " s";
    }
  }
}

TEST(Window, GivesWayWhenOthersTakeTheLinkAndComesBack) {
  Path path(1e-4);
  path.run(1e8, 2);
  path.run(1e7, 1);
  EXPECT_LT(path.run(1e7, 1).longest_wait, 4 * kTarget);
  path.run(1e8, 1);
  EXPECT_GT(path.run(1e8, 1).use, 0.95);
}

/// What a window comes to behind a queue that others have held at its target since before it began.
std::uint64_t window_of_a_latecomer(Window::Path path) {
  Window window(path);
  const Seconds round_trip = kTarget + 2e-4;
  for (Seconds now = 1; now < 2; now += round_trip) {
    const auto bytes = window.bytes();
    window.granted(bytes, now);
    // Its own bytes lengthen the queue, on a link of 10 MB/s.
    window.arrived({bytes, now, now, now + round_trip + static_cast<double>(bytes) / 1e7}, kTarget);
  }
  return window.bytes();
}

TEST(Window, OnAnUplinkALatecomerDoesNotAddAQueueOfItsOwn) {
  constexpr double kTargetsWorth = kTarget * 1e7;
  EXPECT_GT(window_of_a_latecomer(Window::Path::kLinks), kTargetsWorth);
  EXPECT_LT(window_of_a_latecomer(Window::Path::kUplink), kTargetsWorth / 2);
}

TEST(Window, StartsSmallAgainAfterAPause) {
  Window window;
  const auto initial = window.bytes();
  Seconds now = 1;
  while (window.bytes() < 20 * initial) {
    const auto bytes = window.bytes();
    window.granted(bytes, now);
    window.arrived({bytes, now, now, now + 1e-3}, kTarget);
    now += 1e-3;
  }
  window.granted(1, now + 1);
  EXPECT_EQ(window.bytes(), initial);
}

TEST(Window, HasRoomAgainForWhatWasCancelled) {
  Window window;
  window.granted(window.bytes(), 1);
  EXPECT_EQ(window.room(window.bytes()), 0);
  window.cancelled(window.bytes());
  EXPECT_GT(window.room(window.bytes()), 0);
}

}  // namespace
}  // namespace bellows::protocol
