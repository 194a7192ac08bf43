// Members with a bit of everything: a stencil that can be skewed, items that are sent, fields of
// several layouts, and sums that feed back into the cells. A sum takes most of the supersteps.
// Usage: choir MEMBERS ITERATIONS [INPUT.h5 [MEMBER]]

#include <array>
#include <bellows/bellows.hpp>
#include <bellows/hdf5.hpp>
#include <cstdlib>
#include <string>

using bellows::Index;

int main(int argc, char** argv) {
  const Index members = std::atol(argv[1]);
  const std::uint64_t iterations = std::atol(argv[2]);
  bellows::Program program({.extent = {24, 20, 16}, .periodic = {true}});
  program.members(members);
  program.coordinates({.spacing = {10, 20, 0.5}, .origin = {1000, -40, 0}, .units = "m"});
  const auto u = program.field<float>("u", {.units = "Pa"});
  const auto next = program.field<float>("next");
  const auto total = program.field<float>("total");
  const auto wind = program.field<double>(
      "wind", 3, {.staggered = {true}, .units = "m/s", .components = {"east", "north", "<up>"}});
  const auto planes = program.field<float>("planes", 2, {.width_last = true});
  const auto pairs = program.field<std::array<std::int32_t, 2>>("pairs");
  const auto past = program.frames<float>("past", 2);
  const auto notes = program.tile_list<Index>("notes");
  const auto energy = program.per_member(program.sum<double>("energy"));

  program.start([=](auto& tile) {
    const Index member = tile.member();
    const auto name = [=](Index i, Index j, Index k, Index m) {
      return static_cast<std::int32_t>(i + 25 * (j + 20 * (k + 16 * (m + 3 * member))));
    };
    tile.write(wind).box().for_each([&](Index i, Index j, Index k) {
      for (Index m = 0; m < 3; ++m) tile.write(wind)(i, j, k, m) = name(i, j, k, m);
    });
    tile.for_each([&](Index i, Index j, Index k) {
      tile.write(u)(i, j, k) = static_cast<float>(name(i, j, k, 0) % 101) / 7;
      tile.write(pairs)(i, j, k) = {name(i, j, k, 0), name(i, j, k, 1)};
      for (Index m = 0; m < 2; ++m)
        tile.write(planes)(i, j, k, m) = static_cast<float>(name(i, j, k, m));
    });
    tile.write(notes).push_back(member);
  });
  if (argc > 3) {
    bellows::Hdf5Dataset input{argv[3], "u"};
    if (argc > 4) input.member = std::atol(argv[4]);
    bellows::load(program, u, input);
  }

  const auto blur =
      program.phase("blur")
          .any_box()
          .reads(u, {.depth = 1})
          .reads(total)
          .updates(next)
          .swaps(u, next)
          .kernel([=](auto& tile) {
            const auto in = tile.read(u);
            const auto all = tile.read(total);
            const auto out = tile.write(next);
            const float own = static_cast<float>(tile.member() + 1) / 64,
                        share = 0.01F / static_cast<float>(members);
            tile.for_each([&](Index i, Index j, Index k) {
              out(i, j, k) = (in(i - 1, j, k) + in(i + 1, j, k) + in(i, j - 1, k) +
                              in(i, j + 1, k) + in(i, j, k - 1) + in(i, j, k + 1) + in(i, j, k)) /
                                 7.1F +
                             share * all(i, j, k) + own;
            });
          });
  const auto measure =
      program.phase("measure")
          .reads(u)
          .overwrites(total)
          .stores(past)
          .writes(notes)
          .sends(notes)
          .reduces(energy)
          .kernel([=](auto& tile) {
            double sum = 0;
            tile.for_each([&](Index i, Index j, Index k) {
              sum += tile.write(past)(i, j, k) = tile.write(total)(i, j, k) = tile.read(u)(i, j, k);
            });
            tile.reduce(energy, sum);
            for (const Index note : tile.read(notes))
              tile.send(notes, {tile.box().upper[0], tile.box().lower[1], tile.box().lower[2]},
                        note);
          });
  const auto add = program.sum_over_members(total);

  program.loop([=](auto& loop) {
    if (loop.iteration() == iterations) {
      loop.snapshot({.series = "all"}, u, wind, notes);
      loop.member(members - 1)
          .snapshot(
              {.series = "last", .box = bellows::Box{{3, 0, 2}, {20, 20, 9}}, .every = {2, 1, 3}},
              u, wind, notes);
      return false;
    }
    for (int step = 0; step < 6; ++step) loop.run(blur);
    loop.run(measure, static_cast<Index>(loop.iteration() % 2)).run(add);
    loop.record("energy", loop.result(energy));
    loop.record("<b>last</b>", loop.member(members - 1).result(energy));
    loop.emit("energy = " + std::to_string(loop.result(energy)));
    return true;
  });
  return program.run();
}
