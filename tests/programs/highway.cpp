// A program for fault campaigns: one dimension, fixed ends, a deep halo, and a tenth of the road
// that costs eight times as much as the rest. No result depends on the tiling, so that
// tests/faults/rig/oracles.py can work out every line of output without the library.

#include <CLI/CLI.hpp>
#include <algorithm>
#include <bellows/bellows.hpp>
#include <chrono>
#include <string>
#include <thread>

namespace {

using bellows::Index;
using Word = std::uint64_t;

constexpr Index kLength = 250'007, kSight = 33;
constexpr Index kJamFrom = 40'000, kJamTo = 65'000, kJamCost = 8;
constexpr Word kBeyond = 77;

struct Pothole {
  Index at;
  Word depth;
};

struct Globals {
  Word signal = 5;
  bellows::Phase next;
};

using Tile = bellows::Tile<Globals>;

struct Highway {
  bellows::Field<Word> cars;
  bellows::Field<float> wear;  // Whole quarters, so that any order of adding gives the same sum.
  bellows::TileList<Pothole> potholes;
  bellows::Reduction<std::int64_t> checksum, slowest;
  bellows::Reduction<double> total_wear;
  double pace;
};

Word stir(Word value) {
  value *= 0x9e3779b97f4a7c15;
  return value ^ (value >> 29);
}

/// Takes the tile's share of the pace, and adds up the words that `visit` gives, by position.
void patrol(const Highway& road, Tile& tile, const auto& visit) {
  Index cost = 0;
  Word sum = 0;
  tile.for_each([&](Index i, Index, Index) {
    cost += kJamFrom <= i && i < kJamTo ? kJamCost : 1;
    sum += stir(visit(i) + i);
  });
  tile.reduce(road.checksum, static_cast<std::int64_t>(sum));
  const double share = static_cast<double>(cost) / (kLength + (kJamCost - 1) * (kJamTo - kJamFrom));
  std::this_thread::sleep_for(std::chrono::duration<double>(road.pace * share));
}

Word quarters(float wear) {
  return static_cast<Word>(4 * wear);
}

/// Leaves an eighth of the cells unwritten, which must then be zero.
void drive(const Highway& road, Tile& tile) {
  const auto cars = tile.read(road.cars);
  const auto wear = tile.read(road.wear);
  const auto next = tile.write(road.cars);
  const Index near = 1 + static_cast<Index>(tile.step() % kSight);
  patrol(road, tile, [&](Index i) {
    const Word word = stir(cars(i - kSight) + 3 * cars(i + near) + 5 * cars(i) + quarters(wear(i)) +
                           tile.globals().signal);
    if (word % 8 != 0) next(i) = word;
    return next(i);
  });
}

/// Changes only the list.
void survey(const Highway& road, Tile& tile) {
  const auto cars = tile.read(road.cars);
  const auto wear = tile.read(road.wear);
  const auto potholes = tile.write(road.potholes);
  patrol(road, tile, [&](Index i) {
    if (cars(i) % 512 == 1) potholes.push_back({i, cars(i) >> 60});
    if (cars(i) != 0) tile.reduce(road.slowest, static_cast<std::int64_t>(cars(i) >> 1));
    tile.reduce(road.total_wear, wear(i));
    return quarters(wear(i - 2)) + 7 * quarters(wear(i + 1));
  });
}

/// Changes a few cells of a field that is otherwise left alone, and empties the list.
void mend(const Highway& road, Tile& tile) {
  const auto wear = tile.write(road.wear);
  for (const Pothole& hole : tile.read(road.potholes)) {
    wear(hole.at) += static_cast<float>(hole.depth) / 4;
  }
  patrol(road, tile, [&](Index i) { return quarters(wear(i)); });
}

}  // namespace

int main(int argc, char** argv) {
  std::uint64_t steps = 100;
  double pace = 0;
  CLI::App app("A one-dimensional program of uneven cost");
  app.add_option("--steps", steps, "Supersteps to run");
  app.add_option("--pace", pace, "Node-seconds of sleep in each superstep");
  CLI11_PARSE(app, argc, argv);

  bellows::Program<Globals> program({.extent = {kLength}});
  const Highway road{program.field<Word>("cars", {.outside = kBeyond}),
                     program.field<float>("wear", {.outside = 0.5F}),
                     program.tile_list<Pothole>("potholes"),
                     program.sum<std::int64_t>(),
                     program.min<std::int64_t>(),
                     program.sum<double>(),
                     pace};
  program.start([=](Tile& tile) {
    const auto cars = tile.write(road.cars);
    tile.for_each([&](Index i, Index, Index) { cars(i) = stir(i + 1); });
  });
  const auto driving = program.phase("drive")
                           .reads(road.cars, {.depth = kSight})
                           .reads(road.wear)
                           .writes(road.cars)
                           .reduces(road.checksum)
                           .kernel([=](Tile& tile) { drive(road, tile); });
  const auto surveying = program.phase("survey")
                             .reads(road.wear, {.depth = 2})
                             .reads(road.cars)
                             .updates(road.potholes)
                             .reduces(road.checksum, road.slowest, road.total_wear)
                             .kernel([=](Tile& tile) { survey(road, tile); });
  const auto mending = program.phase("mend")
                           .updates(road.wear)
                           .writes(road.potholes)
                           .reduces(road.checksum)
                           .kernel([=](Tile& tile) { mend(road, tile); });

  program.loop([=](auto& loop) {
    bellows::Phase& next = loop.globals().next;
    loop.run(loop.step() == 0 ? driving : next);
    Word& signal = loop.globals().signal;
    signal = stir(signal + loop.result(road.checksum));
    const bool surveyed = next == surveying;
    if (surveyed) {
      signal += loop.result(road.slowest) + static_cast<Word>(4 * loop.result(road.total_wear));
    }
    loop.emit(std::to_string(loop.step()) + ": " + std::to_string(signal));
    if (loop.step() >= steps) {
      loop.emit("the end");  // A job that stops early then differs from a reference of its length.
      return false;
    }
    next = signal % 4 == 0 ? surveying : surveyed && signal % 4 == 1 ? mending : driving;
    return true;
  });
  return program.run();
}
