#include "protocol/bulk/window.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <deque>
#include <functional>

#include "protocol/bulk/tuning.hpp"

namespace bellows::protocol {
namespace {

constexpr Seconds kTarget = 0.005;
constexpr double kFastLink = 2.5e8;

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
      while (now_ >= window.resting_until() && window.room(window.bytes(), kFastLink) > 0) {
        figures.longest_wait = std::max(figures.longest_wait, grant(bytes_per_s));
      }
      if (in_flight_.empty()) {
        now_ = window.resting_until();
        continue;
      }
      const auto chunk = in_flight_.front();
      in_flight_.pop_front();
      now_ = chunk.now;
      window.arrived(chunk, {kTarget});
      figures.use += static_cast<double>(chunk.bytes) / (bytes_per_s * duration);
    }
    return figures;
  }

  Window window;

 private:
  /// Returns how long the chunk waits for the link.
  Seconds grant(double bytes_per_s) {
    constexpr Seconds kClockOffset = -12345;
    const auto bytes = window.room(window.bytes(), kFastLink);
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

/// The rate of a flow, half a second after it began, if busy processors add so much to each round
/// trip. The link carries 1 GB/s. Also gives the longest queue on it.
std::pair<double, Seconds> behind_busy_processors(Seconds busy_s) {
  constexpr double kLink = 1e9;
  Window window;
  std::deque<Window::Arrival> in_flight;
  Seconds free_at = 0;
  double bytes = 0;
  Seconds longest = 0;
  for (Seconds now = 0; now < 1;) {
    while (now >= window.resting_until() && window.room(window.bytes(), kLink) > 0) {
      const auto size = window.room(window.bytes(), kLink);
      window.granted(size, now);
      const Seconds starts = std::max(free_at, now + 1e-4);
      longest = std::max(longest, starts - now);
      free_at = starts + static_cast<double>(size) / kLink;
      in_flight.push_back({size, now, now, free_at + busy_s, free_at + busy_s - starts});
    }
    if (in_flight.empty()) {
      now = window.resting_until();
      continue;
    }
    window.arrived(in_flight.front(), {.delay = kTarget, .share_bytes_per_s = kLink / 2});
    now = in_flight.front().now;
    if (now > 0.5) bytes += static_cast<double>(in_flight.front().bytes);
    in_flight.pop_front();
  }
  return {bytes / 0.5, longest};
}

TEST(Window, OpensSoonThoughBusyProcessorsMakeItsRoundTripsLong) {
  for (const Seconds busy_s : {0.005, 0.02}) {
    const auto [rate, longest] = behind_busy_processors(busy_s);
    EXPECT_GT(rate, 0.9e9) << busy_s;
    EXPECT_LT(longest, 4 * kTarget) << busy_s;
  }
}

/// What a window comes to behind a queue that others have held at its target since before it began.
std::uint64_t window_of_a_latecomer(Window::Path path) {
  Window window(path);
  const Seconds round_trip = kTarget + 2e-4;
  for (Seconds now = 1; now < 2; now += round_trip) {
    const auto bytes = window.bytes();
    window.granted(bytes, now);
    // Its own bytes lengthen the queue, on a link of 10 MB/s.
    window.arrived({bytes, now, now, now + round_trip + static_cast<double>(bytes) / 1e7},
                   {kTarget});
  }
  return window.bytes();
}

TEST(Window, OnAnUplinkALatecomerDoesNotAddAQueueOfItsOwn) {
  constexpr double kTargetsWorth = kTarget * 1e7;
  EXPECT_GT(window_of_a_latecomer(Window::Path::kLinks), kTargetsWorth);
  EXPECT_LT(window_of_a_latecomer(Window::Path::kUplink), kTargetsWorth / 2);
}

/// A link of 100 MB/s on which others keep a queue of so many seconds, and take what this flow
/// leaves. The path beyond it carries `narrows` bytes a second. Gives the flow's rate and its
/// longest delay, once settled.
std::pair<double, Seconds> behind_a_standing_queue(Seconds queue, const Window::Aim& aim,
                                                   double narrows) {
  Window window;
  std::deque<Window::Arrival> in_flight;
  Seconds free_at = 0;
  double bytes = 0;
  Seconds longest = 0;
  for (Seconds now = 0; now < 10;) {
    window.set_looking(aim.foreign.negligible < kNever &&
                       ForeignQueue::time_in_look(now) < tuning::kLook);
    window.set_looking(aim.foreign.negligible < kNever &&
                       ForeignQueue::time_in_look(now) < tuning::kLook);
    while (now >= window.resting_until() && window.room(window.bytes(), 1e8) > 0) {
      const auto size = window.room(window.bytes(), 1e8);
      window.granted(size, now);
      // The first chunk meets no queue, so the window knows that the rest do.
      free_at = std::max(free_at, now + (window.is_new() ? 1e-4 : queue)) +
                static_cast<double>(size) / narrows;
      in_flight.push_back({size, now, now, free_at, 0, 0, ForeignQueue::time_in_look(free_at)});
    }
    if (in_flight.empty()) {
      now = window.resting_until();
      continue;
    }
    const auto chunk = in_flight.front();
    in_flight.pop_front();
    window.arrived(chunk, aim);
    now = chunk.now;
    if (now < 5) continue;
    bytes += static_cast<double>(chunk.bytes);
    longest = std::max(longest, now - chunk.granted_at);
  }
  return {bytes / 5, longest};
}

TEST(Window, KeepsItsFloorBehindAQueueThatNeverEmpties) {
  for (const Seconds queue : {0.02, 0.06, 0.2}) {
    EXPECT_LT(behind_a_standing_queue(queue, {kTarget, 0, 1}, 1e8).first, 1e6) << queue;
    EXPECT_NEAR(behind_a_standing_queue(queue, {kTarget, 4e7, 1}, 1e8).first, 4e7, 8e6) << queue;
  }
}

TEST(Window, DoesNotGiveWayToAQueueThatOthersKeep) {
  for (const Seconds queue : {0.01, 0.02, 0.05}) {
    const auto [rate, longest] = behind_a_standing_queue(queue, {kTarget, 0, 0, {kTarget}}, 1e7);
    EXPECT_GT(rate, 8e6) << queue;
    EXPECT_LT(longest, 10 * queue) << queue;
  }
}

/// What is tolerated after ten seconds of chunks that each wait so long.
Seconds tolerated_after(const std::function<Seconds(Seconds now)>& wait) {
  ForeignQueue queue;
  for (int chunk = 0; chunk < 1000; ++chunk) {
    const Seconds now = 0.01 * chunk;
    queue.note(wait(now), ForeignQueue::time_in_look(now), now, {kTarget, 1});
  }
  return queue.tolerated(10);
}

TEST(ForeignQueue, IsOneThatNeitherALookNorASuperstepsEndEmpties) {
  EXPECT_GT(tolerated_after([](Seconds) { return 0.02; }), 0.04);
  const auto of_tiles = [](Seconds now) {
    return std::fmod(now, 2) < tuning::kLook ? 0.003 : 0.02;
  };
  EXPECT_EQ(tolerated_after(of_tiles), 0);
  const auto of_halos = [](Seconds now) { return std::fmod(now, 1) < 0.9 ? 0.1 : 0.001; };
  EXPECT_EQ(tolerated_after(of_halos), 0);
  EXPECT_EQ(tolerated_after([](Seconds now) { return now < 6 ? 0.02 : 0.001; }), 0);
}

TEST(Window, GivesUpAFloorThatThePathCannotCarry) {
  const auto [rate, longest] = behind_a_standing_queue(1e-4, {kTarget, 4e7, 0.05}, 5e6);
  EXPECT_GT(rate, 4.5e6);
  EXPECT_LT(longest, 0.2);
}

TEST(Window, StartsSmallAgainAfterAPause) {
  Window window;
  const auto initial = window.bytes();
  Seconds now = 1;
  while (window.bytes() < 20 * initial) {
    const auto bytes = window.bytes();
    window.granted(bytes, now);
    window.arrived({bytes, now, now, now + 1e-3}, {kTarget});
    now += 1e-3;
  }
  window.granted(1, now + 1);
  EXPECT_EQ(window.bytes(), initial);
}

TEST(Window, HasRoomAgainForWhatWasCancelled) {
  Window window;
  window.granted(window.bytes(), 1);
  EXPECT_EQ(window.room(window.bytes(), kFastLink), 0);
  window.cancelled(window.bytes());
  EXPECT_GT(window.room(window.bytes(), kFastLink), 0);
}

}  // namespace
}  // namespace bellows::protocol
