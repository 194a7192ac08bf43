// Diffusion in short supersteps, one of whose decisions is slow. With DAWDLER set to a folder, a
// test steers the timing through files there. The answer is always the same.

#include <bellows/bellows.hpp>
#include <chrono>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <thread>

namespace {

using bellows::Index;
using namespace std::chrono_literals;

constexpr std::uint64_t kSlowStep = 41;

struct Globals {
  double rate = 0.1;
};

struct Cues {
  const char* folder = std::getenv("DAWDLER");

  bool has(const char* cue) const {
    return folder != nullptr && std::filesystem::exists(std::filesystem::path(folder) / cue);
  }
  void give(const char* cue) const {
    if (folder != nullptr) std::ofstream(std::filesystem::path(folder) / cue) << '\n';
  }
  void await(const char* cue) const {
    while (folder != nullptr && !has(cue)) std::this_thread::sleep_for(10ms);
  }
};

}  // namespace

int main() {
  const Cues cues;
  if (cues.has("slow to load")) {
    cues.give("loading");
    cues.await("loaded");
  }
  bellows::Program<Globals> program({.extent = {32, 32}});
  const auto u = program.field<double>("u");
  const auto total = program.sum<double>();
  program.start([=](auto& tile) {
    const auto out = tile.write(u);
    tile.for_each([&](Index i, Index j, Index) { out(i, j) = (i * 7919 + j * 104729) % 1009; });
  });
  const auto spread =
      program.phase("spread").reads(u, {.depth = 1}).writes(u).kernel([=](auto& tile) {
        // After a rollback, the slow decision ends while the first superstep is under way.
        if (cues.has("deciding") && !cues.has("decided")) {
          cues.await("decided");
          std::this_thread::sleep_for(500ms);
        }
        const auto in = tile.read(u);
        const auto out = tile.write(u);
        tile.for_each([&](Index i, Index j, Index) {
          out(i, j) = in(i, j) + tile.globals().rate * (in(i - 1, j) + in(i, j + 1) - 2 * in(i, j));
        });
      });
  // Its reduction keeps the decision after it from being made early.
  const auto measure = program.phase("measure").reduces(total).kernel([=](auto& tile) {
    cues.await("may_begin");
    tile.reduce(total, 1);
  });
  program.loop([=](auto& loop) {
    loop.run(loop.step() + 1 == kSlowStep ? measure : spread);
    if (loop.step() == kSlowStep) {
      cues.give("deciding");
      cues.await("may_decide");
      cues.give("decided");
    }
    loop.globals().rate = 0.1 + 0.001 * static_cast<double>(loop.step());
    return loop.step() < 100;
  });
  return program.run();
}
