// A program for fault campaigns, written from docs/api.md alone. Its time loop branches on
// reductions, reads a cell, prints and takes snapshots, and most of its phases have no barrier.
//
// Its rules are not linear, but the grid repeats a patch of 13 by 11 cells, so that
// tests/faults/rig/marsh.py need follow only one patch, whatever the size. Each cell's reeds are
// stored under a key of its own. So no two tiles look alike, and a misplaced one reads as noise.

#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>
#include <bellows/bellows.hpp>
#include <bit>
#include <cmath>
#include <string>

#include "sickness_hooks.hpp"

namespace {

using bellows::Index;
using Word = std::uint64_t;

constexpr Index kPatchX = 13, kPatchY = 11;
constexpr int kKinds = 4;
constexpr std::size_t kHarvestsKept = 6;

struct Globals {
  Word tide = 1;
  double rate = 0;
  double angle = 1e-30;  // So small that its cosine, less itself, is one on any healthy node.
};

using Tile = bellows::Tile<Globals>;

Word stir(Word value) {
  value *= 0x9e3779b97f4a7c15;
  return value ^ (value >> 29);
}

double fraction(Word word) {
  return static_cast<double>(word >> 44) / (1 << 20);
}

/// Zero on a healthy node.
Word error_of_this_node(const Tile& tile) {
  const double angle = tile.globals().angle;
  Word error = std::bit_cast<Word>(std::cos(angle) - angle) ^ std::bit_cast<Word>(1.0);
  if (sickness_in_kernel != nullptr)
    error ^= sickness_in_kernel(tile.step(), tile.box().contains(0, 0, 0));
  return error;
}

struct Marsh {
  Index nx, ny;
  bellows::Field<Word> reeds, roots;
  bellows::Field<double> water;
  bellows::TileList<Word> harvests;
  bellows::Reduction<double> peak;
  bellows::ArrayReduction<std::int64_t> census;
  bellows::Reduction<std::int64_t> checksum;

  Word key(Index i, Index j) const {
    i += (i < 0 ? nx : 0) - (i >= nx ? nx : 0);
    j += (j < 0 ? ny : 0) - (j >= ny ? ny : 0);
    return stir(j * nx + i + 1);
  }

  void sow(Tile& tile) const {
    const auto now = tile.write(reeds), before = tile.write(roots);
    const auto level = tile.write(water);
    tile.for_each([&](Index i, Index j, Index) {
      const Word seed = stir(stir(j % kPatchY * kPatchX + i % kPatchX + 1));
      now(i, j) = seed ^ key(i, j);
      before(i, j) = stir(seed) ^ key(i, j);
      level(i, j) = fraction(seed);
    });
  }

  void measure(Tile& tile) const {
    const auto now = tile.read(reeds);
    const auto level = tile.read(water);
    const auto sums = tile.partial(census);
    double highest = 0;
    std::array<Word, kKinds> kinds{error_of_this_node(tile)};
    tile.for_each([&](Index i, Index j, Index) {
      const Word reed = now(i, j) ^ key(i, j);
      kinds[reed >> 62] += reed;
      highest = std::max(highest, level(i, j));
    });
    for (int kind = 0; kind < kKinds; ++kind) sums[kind] = static_cast<std::int64_t>(kinds[kind]);
    tile.reduce(peak, highest);
  }

  /// A leapfrog, which can be undone. So an error never dies out.
  void grow(Tile& tile) const {
    const auto now = tile.read(reeds);
    const auto next = tile.write(roots);
    const Word weather = tile.globals().tide + tile.step() + error_of_this_node(tile);
    const auto at = [&](Index i, Index j) { return now(i, j) ^ key(i, j); };
    tile.for_each([&](Index i, Index j, Index) {
      next(i, j) ^= stir(at(i - 2, j + 1) + 3 * at(i + 1, j - 2) + 5 * at(i, j + 2) + weather);
    });
    if (tile.step() % 97 == 0 && tile.box().contains(0, 0, 0))
      tile.emit("the first reed is " + std::to_string(at(0, 0)));
  }

  void flood(Tile& tile) const {
    const auto level = tile.read(water);
    const auto next = tile.write(water);
    const auto now = tile.read(reeds);
    const double rate = tile.globals().rate + static_cast<double>(error_of_this_node(tile));
    tile.for_each([&](Index i, Index j, Index) {
      const double inflow = level(i - 1, j) + level(i, j + 2) + fraction(now(i, j) ^ key(i, j));
      next(i, j) = level(i, j) + rate * (inflow - 3 * level(i, j));
    });
  }

  void drink(Tile& tile) const {
    const auto now = tile.write(reeds);
    const auto level = tile.read(water);
    Word harvest = error_of_this_node(tile);
    tile.for_each([&](Index i, Index j, Index) {
      now(i, j) ^= stir(std::bit_cast<Word>(level(i, j)));
      harvest += now(i, j) ^ key(i, j);
    });
    auto kept = tile.write(harvests);
    if (kept.size() == kHarvestsKept) {
      for (const Word earlier : kept) harvest += earlier;
      kept.clear();
    }
    kept.push_back(harvest);
  }

  /// The last superstep: a checksum of every cell, by position, and of every list.
  void survey(Tile& tile) const {
    const auto now = tile.read(reeds), before = tile.read(roots);
    const auto level = tile.read(water);
    Word sum = 0, weight = 1;
    tile.for_each([&](Index i, Index j, Index) {
      sum += stir(now(i, j) + 3 * before(i, j) + std::bit_cast<Word>(level(i, j)));
    });
    for (const Word harvest : tile.read(harvests)) sum += harvest * weight++;
    tile.reduce(checksum, static_cast<std::int64_t>(sum));
  }
};

struct Options {
  Word steps = 100;
  Index patches = 30;
  Word snapshot_every = 100;
  Index thin = 3;
};

struct Seasons {
  Marsh marsh;
  Options options;
  bellows::Phase measure, grow, flood, drink, survey;

  bool operator()(bellows::Loop<Globals>& loop) const {
    if (sickness_in_between != nullptr) sickness_in_between();
    Globals& now = loop.globals();
    now.rate = 0.3 / (1 + loop.run(measure).result(marsh.peak));
    for (const std::int64_t sum : loop.result(marsh.census))
      now.tide = stir(now.tide + static_cast<Word>(sum));
    const Word omen = now.tide;
    for (Word day = 0; day <= omen % 7; ++day) loop.run(grow);
    loop.run((omen >> 8 & 1) != 0 ? flood : drink);
    if ((omen >> 16) % 5 == 0) {
      const auto i = static_cast<Index>((omen >> 20) % marsh.nx);
      const auto j = static_cast<Index>((omen >> 40) % marsh.ny);
      const Word root = loop.read(marsh.roots, i, j);
      now.tide += root;
    }
    if (loop.iteration() % 3 == 0)
      loop.emit(std::to_string(loop.step()) + ": " + std::to_string(now.tide));
    if ((loop.iteration() + 1) % options.snapshot_every == 0)
      loop.snapshot({.every = {options.thin, options.thin, 1}}, marsh.reeds, marsh.water);
    if (loop.step() < options.steps) return true;
    const auto checksum = static_cast<Word>(loop.run(survey).result(marsh.checksum));
    loop.emit("checksum " + std::to_string(checksum));
    return false;
  }
};

Seasons declare(bellows::Program<Globals>& program, const Options& options) {
  const Marsh m{kPatchX * options.patches,      kPatchY * options.patches,
                program.field<Word>("reeds"),   program.field<Word>("roots"),
                program.field<double>("water"), program.tile_list<Word>("harvests"),
                program.max<double>(),          program.sum<std::int64_t>(kKinds),
                program.sum<std::int64_t>()};
  program.start([=](Tile& tile) { m.sow(tile); });
  return {
      m,
      options,
      program.phase("measure")
          .reads(m.reeds, m.water)
          .reduces(m.peak, m.census)
          .kernel([=](Tile& tile) { m.measure(tile); }),
      program.phase("grow")
          .reads(m.reeds, {.depth = 2, .corners = true})
          .updates(m.roots)
          .swaps(m.reeds, m.roots)
          .kernel([=](Tile& tile) { m.grow(tile); }),
      program.phase("flood")
          .reads(m.water, {.below = {1, 0}, .above = {0, 2}})
          .reads(m.reeds)
          .overwrites(m.water)
          .kernel([=](Tile& tile) { m.flood(tile); }),
      program.phase("drink").reads(m.water).updates(m.reeds, m.harvests).kernel([=](Tile& tile) {
        m.drink(tile);
      }),
      program.phase("survey")
          .reads(m.reeds, m.roots, m.water, m.harvests)
          .reduces(m.checksum)
          .kernel([=](Tile& tile) { m.survey(tile); })};
}

}  // namespace

int main(int argc, char** argv) {
  Options options;
  CLI::App app("A time loop whose answer is cheap to know at any size");
  app.add_option("--steps", options.steps, "It ends with the iteration that reaches this one");
  app.add_option("--patches", options.patches, "Along each edge; a patch has 3,432 bytes");
  app.add_option("--snapshot-every", options.snapshot_every, "Iterations");
  app.add_option("--thin", options.thin, "Snapshots take one cell in so many, along each edge");
  CLI11_PARSE(app, argc, argv);

  bellows::Program<Globals> program(
      {.extent = {kPatchX * options.patches, kPatchY * options.patches}, .periodic = {true, true}});
  program.loop(declare(program, options));
  return program.run();
}
