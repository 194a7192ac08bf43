// A loop that reads many cells after its only kernel, from the second iteration on, and slowly
// until the file that is its argument exists. On a node that has SOUNDER_TURNS set, that kernel
// errs once it has met the iteration which that gives.

#include <unistd.h>

#include <atomic>
#include <bellows/bellows.hpp>
#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <string>
#include <thread>

#include "machine_flag.hpp"

namespace {

constexpr std::uint64_t kIterations = 3;
constexpr int kReadings = 400;
constexpr std::chrono::milliseconds kForEachReading{150};

struct Globals {
  std::uint64_t iteration = 0;
};

BELLOWS_UNCHECKED_VARIABLE std::atomic<bool>& has_turned = make_machine_flag();
const pid_t node = getpid();

}  // namespace

int main(int /*argc*/, char** argv) {
  const char* const turns = std::getenv("SOUNDER_TURNS");
  const std::uint64_t turns_at = turns != nullptr ? std::stoul(turns) : kIterations;

  bellows::Program<Globals> program({.extent = {96, 16}});
  const auto u = program.field<double>("u", {.outside = 100.0});
  const auto work = program.phase("work").reads(u, {.depth = 1}).writes(u).kernel([=](auto& tile) {
    const bool turns = tile.globals().iteration >= turns_at;
    if (turns && getpid() == node) has_turned = true;  // A probe's copy of the process may not.
    const double share = turns || has_turned ? 0.2499 : 0.25;
    const auto in = tile.read(u);
    const auto out = tile.write(u);
    tile.for_each([&](auto i, auto j, auto) {
      out(i, j) = share * (in(i - 1, j) + in(i + 1, j) + in(i, j - 1) + in(i, j + 1));
    });
  });
  program.loop([=](auto& loop) {
    loop.globals().iteration = loop.iteration();
    loop.run(work);
    loop.emit("iteration " + std::to_string(loop.iteration()));
    for (int nth = 0; nth < kReadings && loop.iteration() > 0; ++nth) {
      loop.read(u, nth % 96, 0);
      if (access(argv[1], F_OK) != 0) std::this_thread::sleep_for(kForEachReading);
    }
    return loop.iteration() + 1 < kIterations;
  });
  return program.run();
}
