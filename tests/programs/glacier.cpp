// A program for fault campaigns: a slab so thin that each tile is its own neighbour above and
// below. It changes a field in place while reading its halo, has 4 KiB of globals, and has a costly
// band that wanders. tests/faults/rig/oracles.py works out its output without the library.

#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>
#include <bellows/bellows.hpp>
#include <chrono>
#include <string>
#include <thread>
#include <vector>

namespace {

using bellows::Index;
using Word = std::uint64_t;

constexpr Index kLength = 331, kWidth = 197, kDepth = 3;
constexpr Index kBand = 40, kBandCost = 5;
constexpr std::size_t kGauges = 512;
constexpr std::uint16_t kBedrock = 999;

struct Globals {
  std::array<Word, kGauges> snow{};
  bellows::Phase next;
};

using Tile = bellows::Tile<Globals>;

struct Glacier {
  bellows::Field<Word> ice;
  bellows::Field<std::uint16_t> rock;
  bellows::ArrayReduction<double> peaks;
  bellows::Reduction<std::int64_t> checksum;
  double pace;
};

Word stir(Word value) {
  value *= 0x9e3779b97f4a7c15;
  return value ^ (value >> 29);
}

Word place(Index i, Index j, Index k) {
  return (k * kWidth + j) * kLength + i;
}

/// Takes the tile's share of the pace, and measures the words that `visit` gives.
void measure(const Glacier& glacier, Tile& tile, const auto& visit) {
  const auto peaks = tile.partial(glacier.peaks);
  Index cost = 0;
  Word sum = 0;
  tile.for_each([&](Index i, Index j, Index k) {
    cost += (i + static_cast<Index>(tile.step())) % kLength < kBand ? kBandCost : 1;
    const Word word = stir(visit(i, j, k) + place(i, j, k));
    double& peak = peaks[place(i, j, k) % kGauges];
    peak = std::max(peak, static_cast<double>(word >> 12));
    sum += word;
  });
  tile.reduce(glacier.checksum, static_cast<std::int64_t>(sum));
  const Index whole = (kLength + (kBandCost - 1) * kBand) * kWidth * kDepth;
  const double share = static_cast<double>(cost) / whole;
  std::this_thread::sleep_for(std::chrono::duration<double>(glacier.pace * share));
}

void flow(const Glacier& glacier, Tile& tile) {
  const auto ice = tile.write(glacier.ice);
  const auto rock = tile.read(glacier.rock);
  std::vector<Word> next;
  measure(glacier, tile, [&](Index i, Index j, Index k) {
    const Word around = ice(i - 1, j - 1, k - 1) + 3 * ice(i + 1, j, k + 1) + 5 * ice(i, j + 1, k);
    const Word snow = tile.globals().snow[(i + j) % kGauges];
    return next.emplace_back(stir(ice(i, j, k) + around + rock(i, j, k) + snow));
  });
  auto word = next.begin();
  tile.for_each([&](Index i, Index j, Index k) { ice(i, j, k) = *word++; });
}

/// Rare, so that most saves pass the rock on unread.
void erode(const Glacier& glacier, Tile& tile) {
  const auto ice = tile.read(glacier.ice);
  const auto rock = tile.read(glacier.rock);
  const auto next = tile.write(glacier.rock);
  measure(glacier, tile, [&](Index i, Index j, Index k) {
    const Word around = rock(i - 3, j, k) + 3 * rock(i, j + 3, k) + 5 * rock(i, j, k - 2);
    return next(i, j, k) = static_cast<std::uint16_t>(stir(around + ice(i, j, k)));
  });
}

}  // namespace

int main(int argc, char** argv) {
  std::uint64_t steps = 100;
  double pace = 0;
  CLI::App app("A thin slab whose cost wanders");
  app.add_option("--steps", steps, "Supersteps to run");
  app.add_option("--pace", pace, "Node-seconds of sleep in each superstep");
  CLI11_PARSE(app, argc, argv);

  bellows::Program<Globals> program(
      {.extent = {kLength, kWidth, kDepth}, .periodic = {false, true, true}});
  const Glacier glacier{program.field<Word>("ice"),
                        program.field<std::uint16_t>("rock", {.outside = kBedrock}),
                        program.max<double>(kGauges), program.sum<std::int64_t>(), pace};
  program.start([=](Tile& tile) {
    const auto ice = tile.write(glacier.ice);
    tile.for_each([&](Index i, Index j, Index k) { ice(i, j, k) = stir(place(i, j, k) + 1); });
  });
  const auto flowing = program.phase("flow")
                           .reads(glacier.ice, {.depth = 1, .corners = true})
                           .reads(glacier.rock)
                           .updates(glacier.ice)
                           .reduces(glacier.peaks, glacier.checksum)
                           .kernel([=](Tile& tile) { flow(glacier, tile); });
  const auto eroding = program.phase("erode")
                           .reads(glacier.rock, {.depth = 3})
                           .reads(glacier.ice)
                           .overwrites(glacier.rock)
                           .reduces(glacier.peaks, glacier.checksum)
                           .kernel([=](Tile& tile) { erode(glacier, tile); });

  program.loop([=](auto& loop) {
    loop.run(loop.step() == 0 ? eroding : loop.globals().next);
    const auto peaks = loop.result(glacier.peaks);
    Word all = loop.result(glacier.checksum);
    for (std::size_t gauge = 0; gauge < kGauges; ++gauge) {
      Word& snow = loop.globals().snow[gauge];
      all += snow = stir(snow + static_cast<Word>(peaks[gauge]));
    }
    loop.emit(std::to_string(loop.step()) + ": " + std::to_string(all));
    if (loop.step() >= steps) {
      loop.emit("the end");  // A job that stops early then differs from a reference of its length.
      return false;
    }
    loop.globals().next = all % 8 == 0 ? eroding : flowing;
    return true;
  });
  return program.run();
}
