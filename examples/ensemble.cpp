// An ensemble forecast of a plume of smoke. Each member has its own guess at the wind. Now and then
// the members' fields are summed, to give the mean, and each tells how much smoke is over a town.
// Usage: ensemble [MEMBERS [SIZE [HOURS]]]

#include <bellows/bellows.hpp>
#include <cmath>
#include <cstdlib>
#include <string>

using bellows::Index;

namespace {

constexpr int kStepsPerHour = 40;
constexpr double kDiffusion = 0.05;

/// In cells for each step, towards higher x and y.
struct Wind {
  Wind(Index member, Index members) {
    const double angle =
        0.3 + 0.9 * (static_cast<double>(member) + 0.5) / static_cast<double>(members);
    x = 0.4 * std::cos(angle);
    y = 0.4 * std::sin(angle);
  }

  double x = 0;
  double y = 0;
};

auto drift_kernel(bellows::Field<double> smoke, Index members, Index chimney) {
  return [=](auto& tile) {
    const Wind wind(tile.member(), members);
    const auto u = tile.read(smoke);
    const auto next = tile.write(smoke);
    tile.for_each([&](Index i, Index j, Index) {
      const double around = u(i - 1, j) + u(i + 1, j) + u(i, j - 1) + u(i, j + 1);
      next(i, j) = u(i, j) - wind.x * (u(i, j) - u(i - 1, j)) - wind.y * (u(i, j) - u(i, j - 1)) +
                   kDiffusion * (around - 4 * u(i, j));
    });
    if (tile.box().contains(chimney, chimney)) next(chimney, chimney) += 1;
  };
}

}  // namespace

int main(int argc, char** argv) {
  const Index members = argc > 1 ? std::atol(argv[1]) : 8;
  const Index size = argc > 2 ? std::atol(argv[2]) : 128;
  const std::uint64_t hours = argc > 3 ? std::atol(argv[3]) : 6;
  const bellows::Box town{{size / 2, size / 3, 0}, {size * 5 / 8, size / 2, 1}};

  bellows::Program program({.extent = {size, size}});
  program.members(members);
  program.coordinates({.spacing = {250, 250}, .units = "m"});
  const auto smoke = program.field<double>("smoke", {.units = "kg"});
  const auto mean = program.field<double>("mean", {.units = "kg"});
  const auto over_town = program.per_member(program.sum<double>("over town"));

  const auto drift = program.phase("drift")
                         .reads(smoke, {.depth = 1})
                         .overwrites(smoke)
                         .kernel(drift_kernel(smoke, members, size / 8));
  const auto measure =
      program.phase("measure").reads(smoke).overwrites(mean).reduces(over_town).kernel(
          [=](auto& tile) {
            const auto u = tile.read(smoke);
            const auto share = tile.write(mean);
            double total = 0;
            tile.for_each([&](Index i, Index j, Index) {
              share(i, j) = u(i, j) / static_cast<double>(members);
              if (town.contains(i, j)) total += u(i, j);
            });
            tile.reduce(over_town, total);
          });
  const auto add_shares = program.sum_over_members(mean);

  program.loop([=](auto& loop) {
    for (int step = 0; step < kStepsPerHour; ++step) loop.run(drift);
    loop.run(measure).run(add_shares);
    const std::uint64_t hour = loop.iteration() + 1;
    loop.member(0).snapshot({.time = static_cast<double>(hour)}, mean);
    loop.record("smoke over the town", loop.result(over_town) / static_cast<double>(members));
    int smoky = 0;
    for (Index member = 0; member < members; ++member)
      smoky += loop.member(member).result(over_town) > 1 ? 1 : 0;
    loop.emit("hour " + std::to_string(hour) + ": the town has smoke in " + std::to_string(smoky) +
              " of " + std::to_string(members) + " forecasts");
    return hour < hours;
  });
  return program.run();
}
