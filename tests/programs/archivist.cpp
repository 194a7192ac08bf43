// Keeps state in a file, in ways that are easy to miss.
// Usage: archivist WAY FILE. The ways are
//   seek-once: main() opens it, and the loop skips its first byte and then reads on;
//   switch:    main() makes it, and whether it was there already bears on the late supersteps;
//   w, r+:     main() opens it in that mode, and each kernel adds a line.
// From superstep 20 of 40, kernels look for "halt". A test stops the job there by making that file.

#include <unistd.h>

#include <bellows/bellows.hpp>
#include <cstdio>
#include <fstream>
#include <string>

namespace {

constexpr std::uint64_t kLateStep = 20;
constexpr std::uint64_t kSteps = 40;

struct Globals {
  std::int64_t gain = 0;
};

}  // namespace

int main(int /*argc*/, char** argv) {
  const std::string way = argv[1];
  const char* const path = argv[2];
  const bool is_new = way == "switch" && access(path, F_OK) != 0;
  if (way == "switch") std::ofstream(path, std::ios::app) << "begun\n";
  FILE* const series = way == "seek-once" ? std::fopen(path, "r") : nullptr;
  FILE* const log = way == "w" || way == "r+" ? std::fopen(path, way.c_str()) : nullptr;
  if (log != nullptr) std::fseek(log, 0, SEEK_END);

  bellows::Program<Globals> program({.extent = {32, 32}});
  const auto u = program.field<double>("u");
  const auto grow = program.phase("grow").updates(u).kernel([=](auto& tile) {
    std::int64_t gain = tile.globals().gain;
    if (tile.step() >= kLateStep) gain += access("halt", F_OK) + (is_new ? 1 : 0);
    const auto cells = tile.write(u);
    std::string corner;
    tile.for_each([&](auto i, auto j, auto) {
      if (corner.empty()) corner = std::to_string(i) + ',' + std::to_string(j);
      cells(i, j) += gain;
    });
    if (log == nullptr) return;
    std::fputs((std::to_string(tile.step()) + ':' + corner + '\n').c_str(), log);
    std::fflush(log);
  });
  program.loop([=](auto& loop) {
    if (series != nullptr) {
      if (std::ftell(series) == 0) std::fseek(series, 1, SEEK_SET);
      loop.globals().gain = std::fgetc(series);
    }
    return loop.run(grow).step() < kSteps;
  });
  return program.run();
}
