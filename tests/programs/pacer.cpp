// du/dt = 1 up to a given time, so that u must equal the time. The loop also plans each time step,
// and shortens the last. Usage: pacer DT END [list|late|edge|timed|hot]. With `list`, u is kept in
// one. With `late`, the first globals make a time step of zero. With the others, DT counts only in
// the last cell, from the second superstep on, or where u is over 5, and is 1 elsewhere.

#include <algorithm>
#include <bellows/bellows.hpp>
#include <cstdlib>
#include <optional>
#include <string>

struct Globals {
  double time = 0;
  double share = 1;  ///< Of a whole time step.
};

int main(int argc, char** argv) {
  if (argc < 3) return EXIT_FAILURE;
  const double dt = std::strtod(argv[1], nullptr);
  const double end = std::strtod(argv[2], nullptr);

  const std::string way = argc > 3 ? argv[3] : "";

  bellows::Program<Globals> program({.extent = {16}}, {.share = way == "late" ? 0.0 : 1.0});
  if (way == "edge") program.tiles({.most = {4, 0, 0}});
  const auto u = program.field<double>("u");
  const auto top = program.max<double>();
  auto tick = program.phase("tick").updates(u).reduces(top);
  const auto list = way == "list" ? std::optional(program.tile_list<double>("list")) : std::nullopt;
  if (list) tick.updates(*list);
  if (list) program.start([=](auto& tile) { tile.write(*list).push_back(0); });
  const auto advance = tick.kernel([=](auto& tile) {
    const auto grow = [&](double& value) { tile.reduce(top, value += dt * tile.globals().share); };
    if (list) return void(std::ranges::for_each(tile.write(*list), grow));
    tile.for_each([&](auto i, auto, auto) {
      double& value = tile.write(u)(i);
      const bool counts = way == "edge"    ? i == 15
                          : way == "timed" ? tile.step() > 1
                                           : way != "hot" || value > 5;
      counts ? grow(value) : tile.reduce(top, value += tile.globals().share);
    });
  });
  program.loop([=](auto& loop) {
    auto& [time, share] = loop.run(advance).globals();
    time += dt * share;
    share = std::min((end - time) / dt, 1 - static_cast<double>(loop.step() % 2) / 2);
    if (time >= end) loop.emit(std::to_string(time) + " " + std::to_string(loop.result(top)));
    return time < end;
  });
  return program.run();
}
