// du/dt = 1 up to a given time, so that u must equal the time. The loop also plans each time step,
// and shortens the last. Usage: pacer DT END

#include <algorithm>
#include <bellows/bellows.hpp>
#include <cstdlib>
#include <string>

struct Globals {
  double time = 0;
  double share = 1;  ///< Of a whole time step.
};

int main(int argc, char** argv) {
  if (argc != 3) return EXIT_FAILURE;
  const double dt = std::strtod(argv[1], nullptr);
  const double end = std::strtod(argv[2], nullptr);

  bellows::Program<Globals> program({.extent = {16}});
  const auto u = program.field<double>("u");
  const auto top = program.max<double>();
  const auto tick = program.phase("tick").updates(u).reduces(top).kernel([=](auto& tile) {
    tile.for_each([&](auto i, auto, auto) {
      tile.reduce(top, tile.write(u)(i) += dt * tile.globals().share);
    });
  });
  program.loop([=](auto& loop) {
    auto& [time, share] = loop.run(tick).globals();
    time += dt * share;
    share = std::min((end - time) / dt, 1 - static_cast<double>(loop.step() % 2) / 2);
    if (time >= end) loop.emit(std::to_string(time) + " " + std::to_string(loop.result(top)));
    return time < end;
  });
  return program.run();
}
