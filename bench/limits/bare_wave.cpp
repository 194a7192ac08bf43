// Usage: bare-wave SIDE STEPS. An 8th-order acoustic wave in floats and nothing else, which is what
// stencil compilers are usually timed on.

#include <bellows/bellows.hpp>
#include <cstdlib>

namespace {

using bellows::Index;
using bellows::View;

BELLOWS_VECTORISED_512 void step(const View<const float>& pressure,
                                 const View<const float>& courant, const View<float>& previous) {
  const bellows::Box box = previous.box();
  const Index dj = pressure.stride(1);
  const Index dk = pressure.stride(2);
  const Index cells = box.size(0);
  for (Index k = box.lower[2]; k < box.upper[2]; ++k) {
    for (Index j = box.lower[1]; j < box.upper[1]; ++j) {
      const float* const u = pressure.at(box.lower[0], j, k);
      const float* const square = courant.at(box.lower[0], j, k);
      float* const next = previous.at(box.lower[0], j, k);
      BELLOWS_INDEPENDENT
      for (Index i = 0; i < cells; ++i) {
        const auto ring = [=](Index r) __attribute__((always_inline)) {
          return (u[i - r] + u[i + r]) + (u[i - r * dj] + u[i + r * dj]) +
                 (u[i - r * dk] + u[i + r * dk]);
        };
        const float laplacian = -205.0F / 24 * u[i] + 8.0F / 5 * ring(1) - 1.0F / 5 * ring(2) +
                                8.0F / 315 * ring(3) - 1.0F / 560 * ring(4);
        next[i] = 2 * u[i] - next[i] + square[i] * laplacian;
      }
    }
  }
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 3) return EXIT_FAILURE;
  const Index side = std::atol(argv[1]);
  bellows::Program program({.extent = {side, side, side}});
  const auto pressure = program.field<float>("pressure");
  const auto previous = program.field<float>("previous");
  const auto courant = program.field<float>("courant");
  program.start([=](auto& tile) {
    const auto u = tile.write(pressure);
    const auto square = tile.write(courant);
    tile.for_each([&](Index i, Index j, Index k) {
      const auto noise = static_cast<float>((i * 7919 + j * 104729 + k * k * 31) % 1009);
      u(i, j, k) = noise;
      square(i, j, k) = 0.1F + 1e-5F * noise;
    });
  });
  const auto advance = program.phase("advance")
                           .any_box()
                           .reads(pressure, {.depth = 4})
                           .reads(courant)
                           .updates(previous)
                           .swaps(pressure, previous)
                           .kernel([=](auto& tile) {
                             step(tile.read(pressure), tile.read(courant), tile.write(previous));
                           });
  program.loop([=](auto& loop) {
    loop.run(advance);
    return true;
  });
  program.stop_after(std::strtoull(argv[2], nullptr, 10));
  return program.run();
}
