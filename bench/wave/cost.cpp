#include "cost.hpp"

#include <pthread.h>

#include <algorithm>
#include <array>
#include <bit>
#include <thread>

namespace wave {
namespace {

using Clock = std::chrono::steady_clock;

/// A cube whose cells cost `weight` times the others. Lengths are in sides of the grid.
struct Region {
  std::array<double, 3> lower;
  double weight;
};
constexpr double kRegionSide = 0.2;
constexpr std::array<Region, 3> kRegions{
    {{{0.1, 0.15, 0.1}, 10}, {{0.6, 0.3, 0.45}, 20}, {{0.3, 0.7, 0.7}, 40}}};

double weighted_volume(const Box& box, double side, bool skew) {
  double volume = box.cells() / (side * side * side);
  if (!skew) return volume;
  for (const Region& region : kRegions) {
    double overlap = 1;
    for (int d = 0; d < 3; ++d) {
      const double from = std::max(box.lower[d] / side, region.lower[d]);
      const double to = std::min(box.upper[d] / side, region.lower[d] + kRegionSide);
      overlap *= std::max(to - from, 0.0);
    }
    volume += (region.weight - 1) * overlap;
  }
  return volume;
}

/// Dependent multiplications and additions, whose speed is the same wherever the data lies.
void calculate(Index rounds) {
  volatile float seed = 0.5F;
  float value = seed;
  for (Index round = 0; round < rounds; ++round) value = value * 0.999F + 0.001F;
  seed = value;
}

/// Of each thread's last sleep. In a `thread_local` variable the freeze would refuse it.
const pthread_key_t kOverrun = [] {
  pthread_key_t key{};
  pthread_key_create(&key, nullptr);
  return key;
}();

/// Every sleep ends a little late, so each is shortened by what the last one overran.
void sleep_until(Clock::time_point deadline) {
  constexpr Clock::duration kMostToMakeUp = std::chrono::milliseconds(10);
  deadline -= std::bit_cast<Clock::duration>(pthread_getspecific(kOverrun));
  std::this_thread::sleep_until(deadline);
  pthread_setspecific(kOverrun,
                      std::bit_cast<void*>(std::min(Clock::now() - deadline, kMostToMakeUp)));
}

}  // namespace

void spend_extra_time(const Options& options, const Box& box, Clock::time_point began) {
  const Index side = options.side();
  const Box grid{{0, 0, 0}, {side, side, side}};
  const double share = options.slowdown * weighted_volume(box, side, options.skew) /
                       weighted_volume(grid, side, options.skew);
  calculate(std::llround(share * grid.cells() * options.work));
  if (options.pace_s == 0) return;
  const std::chrono::duration<double> pace(share * options.pace_s);
  sleep_until(began + std::chrono::duration_cast<Clock::duration>(pace));
}

}  // namespace wave
