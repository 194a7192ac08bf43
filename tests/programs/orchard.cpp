// A program for fault campaigns, on a torus with ragged tiles. A histogram picks each next phase.
// The phases differ in their halos, and in which state they change, so that a stale face or a stale
// field in a save spoils the result. Every superstep prints a checksum of what it wrote.

#include <CLI/CLI.hpp>
#include <algorithm>
#include <bellows/bellows.hpp>
#include <chrono>
#include <string>
#include <thread>

namespace {

using bellows::Index;
using Word = std::uint64_t;

constexpr Index kWidth = 307, kHeight = 229, kReach = 5;
constexpr std::size_t kBins = 8, kMostFruit = 300;

struct Soil {
  std::uint8_t age;  // Followed by padding, which must not reach the digest.
  Word richness;
};

struct Globals {
  Word weather = 1;
  bellows::Phase next;
};

using Tile = bellows::Tile<Globals>;

struct Orchard {
  bellows::Field<Word> sap, old_sap;
  bellows::Field<Soil> soil;
  bellows::TileList<Word> fruit;
  bellows::ArrayReduction<std::int64_t> bins;
  double pace;
};

/// One to one, so that an error never dies out.
Word stir(Word value) {
  value *= 0xd6e8feb86659fd93;
  return value ^ (value >> 32);
}

/// Takes the tile's share of the pace, and bins the word that `visit` gives for each cell.
void tend(const Orchard& orchard, Tile& tile, const auto& visit) {
  const double share = static_cast<double>(tile.box().cells()) / (kWidth * kHeight);
  std::this_thread::sleep_for(std::chrono::duration<double>(orchard.pace * share));
  const auto bins = tile.partial(orchard.bins);
  tile.for_each([&](Index i, Index j, Index) {
    const Word word = visit(i, j);
    bins[word % kBins] += static_cast<std::int64_t>(word >> 40);
  });
}

void plant(const Orchard& orchard, Tile& tile) {
  const auto sap = tile.write(orchard.sap);
  const auto soil = tile.write(orchard.soil);
  tile.for_each([&](Index i, Index j, Index) {
    sap(i, j) = stir(j * kWidth + i + 1);
    soil(i, j).richness = stir(sap(i, j));
  });
}

void grow(const Orchard& orchard, Tile& tile) {
  const auto sap = tile.read(orchard.sap);
  const auto soil = tile.read(orchard.soil);
  const auto next = tile.write(orchard.old_sap);
  const Index far = 1 + static_cast<Index>(tile.step() % kReach);
  tend(orchard, tile, [&](Index i, Index j) {
    const Word around = sap(i - far, j - kReach) + 3 * sap(i + kReach, j - far) +
                        5 * sap(i - kReach, j + far) + 7 * sap(i + far, j + kReach);
    return next(i, j) = stir(next(i, j) + around + soil(i, j).richness + tile.globals().weather);
  });
}

void plough(const Orchard& orchard, Tile& tile) {
  const auto sap = tile.read(orchard.sap);
  const auto soil = tile.read(orchard.soil);
  const auto next = tile.write(orchard.soil);
  Word compost = 0;
  for (const Word fruit : tile.read(orchard.fruit)) compost = stir(compost + fruit);
  tend(orchard, tile, [&](Index i, Index j) {
    next(i, j).age = static_cast<std::uint8_t>(soil(i, j).age + 1);
    return next(i, j).richness = stir(soil(i - 2, j).richness + 3 * soil(i, j + 2).richness +
                                      soil(i + 1, j).age + sap(i, j) + compost);
  });
}

/// Needs no halo, and changes only the list, which fills up and is emptied.
void pick(const Orchard& orchard, Tile& tile) {
  const auto sap = tile.read(orchard.sap);
  auto fruit = tile.write(orchard.fruit);
  if (fruit.size() > kMostFruit) {
    tile.emit("a crate of " + std::to_string(fruit.size()));
    fruit.clear();
  }
  tend(orchard, tile, [&](Index i, Index j) {
    if (sap(i, j) % 64 == 0) fruit.push_back(sap(i, j));
    return stir(sap(i, j) + fruit.size());
  });
}

}  // namespace

int main(int argc, char** argv) {
  std::uint64_t steps = 100;
  double pace = 0;
  CLI::App app("A program whose phases are steered by a histogram");
  app.add_option("--steps", steps, "Supersteps to run");
  app.add_option("--pace", pace, "Node-seconds of sleep in each superstep");
  CLI11_PARSE(app, argc, argv);

  bellows::Program<Globals> program({.extent = {kWidth, kHeight}, .periodic = {true, true}});
  const Orchard orchard{program.field<Word>("sap"),       program.field<Word>("old_sap"),
                        program.field<Soil>("soil"),      program.tile_list<Word>("fruit"),
                        program.sum<std::int64_t>(kBins), pace};
  program.start([=](Tile& tile) { plant(orchard, tile); });
  const auto growing = program.phase("grow")
                           .reads(orchard.sap, {.depth = kReach, .corners = true})
                           .reads(orchard.soil)
                           .updates(orchard.old_sap)
                           .swaps(orchard.sap, orchard.old_sap)
                           .reduces(orchard.bins)
                           .kernel([=](Tile& tile) { grow(orchard, tile); });
  const auto ploughing = program.phase("plough")
                             .reads(orchard.soil, {.depth = 2})
                             .reads(orchard.sap, orchard.fruit)
                             .overwrites(orchard.soil)
                             .reduces(orchard.bins)
                             .kernel([=](Tile& tile) { plough(orchard, tile); });
  const auto picking = program.phase("pick")
                           .reads(orchard.sap)
                           .updates(orchard.fruit)
                           .reduces(orchard.bins)
                           .kernel([=](Tile& tile) { pick(orchard, tile); });

  program.loop([=](auto& loop) {
    bellows::Phase& next = loop.globals().next;
    loop.run(loop.step() == 0 ? growing : next);
    const auto bins = loop.result(orchard.bins);
    Word& weather = loop.globals().weather;
    for (const std::int64_t bin : bins) weather = stir(weather + bin);
    loop.emit(std::to_string(loop.step()) + ": " + std::to_string(weather));
    if (loop.step() >= steps) {
      loop.emit("the end");  // A job that stops early then differs from a reference of its length.
      return false;
    }
    const auto fullest = std::max_element(bins.begin(), bins.end()) - bins.begin();
    next = fullest == 0 ? ploughing : fullest < 4 && next != picking ? picking : growing;
    return true;
  });
  return program.run();
}
