// Asks for snapshots of every kind. Each cell's value is a formula of its index and of the number
// of iterations, so a test can check any file without running anything. An iteration has three
// supersteps, and only after the third do the fields mean anything.
//
//     album ITERATIONS SNAPSHOT_EVERY MICROSECONDS_A_TILE [SIZE [ANOTHER_SERIES]]

#include <unistd.h>

#include <array>
#include <bellows/bellows.hpp>
#include <complex>
#include <cstdlib>

namespace {

using bellows::Index;

struct Particle {
  std::int32_t id;
  double mass;
  std::array<float, 2> at;
  struct {
    std::uint8_t colour[3];
  } look;
};

struct Flags {
  unsigned low : 4;
  unsigned high : 4;
};

}  // namespace

int main(int argc, char** argv) {
  const std::uint64_t iterations = std::atol(argv[1]);
  const std::uint64_t every = std::atol(argv[2]);
  const int nap = std::atoi(argv[3]);
  const Index size = argc > 4 ? std::atol(argv[4]) : 23;
  bellows::Program program({.extent = {size + 14, size + 6, size}});
  const auto u = program.field<double>("u");
  const auto flow = program.field<std::array<float, 3>>("flow");
  const auto wave = program.field<std::complex<double>>("wave");
  const auto dust = program.field<Particle>("dust");
  const auto face = program.field<float>("face", {.staggered = {true, false, true}});
  const auto planes = program.field<std::int32_t>("planes", 2, {.width_last = true});
  const auto marks = program.tile_list<Particle>("marks");
  program.field<Flags>("flags");

  const auto code = [](Index i, Index j, Index k) { return i + 1000 * j + 1'000'000 * k; };
  program.start([=](auto& tile) {
    tile.for_each([&](Index i, Index j, Index k) {
      const auto id = static_cast<std::int32_t>(code(i, j, k));
      tile.write(u)(i, j, k) = id;
      tile.write(flow)(i, j, k) = {float(i), float(j), float(k)};
      tile.write(wave)(i, j, k) = {double(i), double(-j)};
      tile.write(dust)(i, j, k) = {id, 0.5 * id, {float(i), float(j)}, {{1, 2, 3}}};
      for (const int m : {0, 1}) tile.write(planes)(i, j, k, m) = id + m;
    });
    const auto points = tile.write(face);
    points.box().for_each([&](Index i, Index j, Index k) { points(i, j, k) = float(i + 100 * k); });
    if (tile.box().lower[0] == 0) tile.write(marks).push_back({7, 1, {2, 3}, {{4, 5, 6}}});
  });
  const auto add = [&](const char* name, double amount) {
    return program.phase(name).updates(u).kernel([=](auto& tile) {
      const auto cells = tile.write(u);
      tile.for_each([&](Index i, Index j, Index k) { cells(i, j, k) += amount; });
      usleep(nap);
    });
  };
  const auto up = add("up", 0.25);
  const auto on = add("on", 0.5);

  program.loop([=](auto& loop) {
    if (loop.iteration() == 0 && every > 0)
      loop.snapshot({.series = "start"}, flow, wave, dust, face, planes, marks);
    loop.run(up).run(on).run(up);
    const std::uint64_t done = loop.iteration() + 1;
    if (every > 0 && done % every == 0) {
      loop.snapshot({.time = 0.5 * static_cast<double>(done)}, u, flow);
      loop.snapshot({.series = "slice", .box = {{{3, 0, 11}, {1000, 1000, 12}}}}, u);
      loop.snapshot({.series = "coarse", .every = {4, 3, 5}}, u, face, planes);
      if (argc > 5) loop.snapshot({.series = argv[5]}, u);
    }
    return done < iterations;
  });
  return program.run();
}
