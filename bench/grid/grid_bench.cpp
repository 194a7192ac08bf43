// What the grid layer costs on one core, with no network. Each figure is the best of five.

#include <fmt/core.h>

#include <algorithm>
#include <chrono>
#include <cmath>
#include <vector>

#include "bellows/bellows.hpp"
#include "grid/program.hpp"
#include "grid/serial_run.hpp"

namespace bellows::grid {
namespace {

constexpr Index kEdge = 320;
constexpr double kMegacells = kEdge * kEdge * kEdge / 1e6;

template <class Work>
Seconds best_time(int repeats, Work work) {
  Seconds best = INFINITY;
  for (int attempt = 0; attempt < 5; ++attempt) {
    const auto start = std::chrono::steady_clock::now();
    for (int i = 0; i < repeats; ++i) work();
    const std::chrono::duration<Seconds> taken = std::chrono::steady_clock::now() - start;
    best = std::min(best, taken.count() / repeats);
  }
  return best;
}

BELLOWS_VECTORISED void diffuse(View<const double> in, View<double> out, const Box& box) {
  for (Index k = box.lower[2]; k < box.upper[2]; ++k) {
    for (Index j = box.lower[1]; j < box.upper[1]; ++j) {
      BELLOWS_INDEPENDENT
      for (Index i = box.lower[0]; i < box.upper[0]; ++i) {
        out(i, j, k) =
            0.4 * in(i, j, k) + 0.1 * (in(i - 1, j, k) + in(i + 1, j, k) + in(i, j - 1, k) +
                                       in(i, j + 1, k) + in(i, j, k - 1) + in(i, j, k + 1));
      }
    }
  }
}

void untiled() {
  constexpr Index kPadded = kEdge + 2;
  std::vector<double> now(kPadded * kPadded * kPadded);
  std::vector<double> next(now.size());
  const auto view = [](auto& cells) {
    return View(cells.data(), {-1, -1, -1}, kPadded, kPadded * kPadded);
  };
  const Seconds time = best_time(4, [&] {
    diffuse(view(now), view(next), {.upper = {kEdge, kEdge, kEdge}});
    now.swap(next);
  });
  fmt::print("7-point stencil, two plain arrays: {:.0f} Mcell/s\n", kMegacells / time);
}

std::shared_ptr<const Engine> heat(Index edge, bool clear, std::optional<Triple> tile) {
  Program program({.extent = {edge, edge, edge}});
  const auto u = program.field<double>("u");
  auto phase = program.phase("diffuse").reads(u, {.depth = 1});
  (clear ? phase.writes(u) : phase.overwrites(u)).kernel([=](auto& cells) {
    diffuse(cells.read(u), cells.write(u), cells.box());
  });
  program.loop([](auto& loop) {
    loop.run(Phase{0});
    return true;
  });
  return make_engine(program.definition(), describe(*program.definition(), tile));
}

void tiled(std::optional<Triple> tile) {
  for (const bool clear : {true, false}) {
    const auto engine = heat(kEdge, clear, tile);
    SerialRun run(engine);
    const Seconds time = best_time(4, [&] { run.advance(); });
    const Triple shape = engine->tiling().upper(0);
    fmt::print("  tiles of {}x{}x{}, {}: {:.0f} Mcell/s\n", shape[0], shape[1], shape[2],
               clear ? "writes" : "overwrites", kMegacells / time);
  }
}

void copies() {
  const auto engine = heat(kEdge, true, Triple{64, 64, 64});
  const std::vector<PackedField> packed{{0, share(engine->start(0)->pack(0))}};
  const double gigabytes = static_cast<double>(engine->packed_bytes(0)) / 1e9;
  const auto tile = engine->unpack(0, 0, packed, {});
  const Seconds pack = best_time(50, [&] { tile->pack(0); });
  const Seconds unpack = best_time(50, [&] { engine->unpack(0, 0, packed, {}); });
  const Seconds hash = best_time(50, [&] { engine->unpack(0, 0, packed, {})->hash(); }) - unpack;
  fmt::print("a 2 MiB tile: pack {:.1f}, unpack {:.1f}, hash {:.1f} GB/s\n", gigabytes / pack,
             gigabytes / unpack, gigabytes / hash);
}

void tiny_tiles() {
  SerialRun run(heat(16, true, Triple{2, 2, 2}));
  fmt::print("a superstep of a 2x2x2 tile with its faces: {:.2f} us\n",
             best_time(50, [&] { run.advance(); }) / 512 * 1e6);
}

void array_sums() {
  const ReductionSpec spec{.size = 10'000};
  ReductionValues values = identity_of(spec);
  for (std::size_t i = 0; i < spec.size; ++i)
    reinterpret_cast<double*>(values.data())[i] = std::sin(i);
  Column total(spec, values);
  const Seconds time = best_time(50, [&] { total.merge(Column(spec, values)); });
  fmt::print("adding a tile's 10,000 sums exactly: {:.0f} us, {} bytes\n", time * 1e6,
             total.values().size());
}

}  // namespace
}  // namespace bellows::grid

int main() {
  using namespace bellows::grid;
  untiled();
  tiled(std::nullopt);
  for (const bellows::Triple tile : {bellows::Triple{64, 64, 64}, {32, 32, 32}, {320, 32, 32}})
    tiled(tile);
  copies();
  tiny_tiles();
  array_sums();
}
