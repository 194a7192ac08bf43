// Solves a screened Poisson equation in a periodic channel by Jacobi sweeps. Now and then it
// measures the residual, which decides how many sweeps come next, and when to stop.
// Usage: converge [SIZE [MAX_STEPS [TOLERANCE [LOG]]]]

#include <algorithm>
#include <bellows/bellows.hpp>
#include <cmath>
#include <cstdlib>
#include <fstream>
#include <string>

using bellows::Index;

namespace {

constexpr double kDiagonal = 6.1;

double around(bellows::View<const double> u, Index i, Index j, Index k) {
  return u(i - 1, j, k) + u(i + 1, j, k) + u(i, j - 1, k) + u(i, j + 1, k) + u(i, j, k - 1) +
         u(i, j, k + 1);
}

/// Two slabs of opposite charge.
double charge_at(Index i, Index j, Index size) {
  if (j < size / 4 || j >= size - size / 4) return 0.0;
  return i < size / 3 ? 1.0 : i >= size - size / 5 ? -1.0 : 0.0;
}

auto sweep_kernel(bellows::Field<double> u, bellows::Field<double> charge) {
  return [=](auto& tile) {
    const auto in = tile.read(u);
    const auto source = tile.read(charge);
    const auto out = tile.write(u);
    tile.for_each([&](Index i, Index j, Index k) {
      out(i, j, k) = (around(in, i, j, k) + source(i, j, k)) / kDiagonal;
    });
  };
}

auto measure_kernel(bellows::Field<double> u, bellows::Field<double> charge,
                    bellows::Reduction<double> worst) {
  return [=](auto& tile) {
    const auto in = tile.read(u);
    const auto source = tile.read(charge);
    double largest = 0;
    tile.for_each([&](Index i, Index j, Index k) {
      const double residual = around(in, i, j, k) + source(i, j, k) - kDiagonal * in(i, j, k);
      largest = std::max(largest, std::fabs(residual));
    });
    tile.reduce(worst, largest);
  };
}

}  // namespace

int main(int argc, char** argv) {
  const Index size = argc > 1 ? std::atol(argv[1]) : 48;
  const std::uint64_t max_steps = argc > 2 ? std::atol(argv[2]) : 10'000;
  const double tolerance = argc > 3 ? std::atof(argv[3]) : 1e-4;
  const std::string log = argc > 4 ? argv[4] : "";

  bellows::Program program({.extent = {size, size, size}, .periodic = {true}});
  const auto u = program.field<double>("u");
  const auto charge = program.field<double>("charge");
  const auto worst = program.max<double>("worst");

  program.start([=](auto& tile) {
    const auto out = tile.write(charge);
    tile.for_each([&](Index i, Index j, Index k) { out(i, j, k) = charge_at(i, j, size); });
  });

  const auto measure = program.phase("measure")
                           .reads(u, {.depth = 1})
                           .reads(charge)
                           .reduces(worst)
                           .kernel(measure_kernel(u, charge, worst));
  const auto sweep = program.phase("sweep")
                         .reads(u, {.depth = 1})
                         .reads(charge)
                         .overwrites(u)
                         .any_box()
                         .kernel(sweep_kernel(u, charge));

  program.loop([=](auto& loop) {
    const double residual = loop.run(measure).result(worst);
    loop.emit("step " + std::to_string(loop.step()) + ": residual " + std::to_string(residual));
    if (!log.empty()) std::ofstream(loop.append(log)) << loop.step() << ',' << residual << '\n';
    const double excess = residual / tolerance;
    if (excess <= 1) return false;
    for (int left = excess > 100 ? 40 : excess > 2 ? 10 : 3; left > 0; --left) {
      loop.run(sweep).allow_export();
    }
    return true;
  });
  program.stop_after(max_steps);
  return program.run();
}
