// clock ITERATIONS [stop]: each cell holds the time that it has reached, and so do the globals.
// With `stop`, it is stop_after() that ends the job, and not the body. With `coarse` instead, its
// snapshots have only every fourth cell.

#include <bellows/bellows.hpp>
#include <string>

int main(int argc, char** argv) {
  const std::uint64_t iterations = std::stoull(argv[1]);
  const bool is_stopped = argc > 2 && std::string(argv[2]) == "stop";
  const bellows::Index every = argc > 2 && !is_stopped ? 4 : 1;
  bellows::Program<double> program({.extent = {16, 16}});
  const auto u = program.field<double>("u");
  const auto tick = program.phase("tick").updates(u).kernel(
      [=](auto& tile) { tile.for_each([&](auto i, auto j, auto) { tile.write(u)(i, j) += 1; }); });
  if (is_stopped) program.stop_after(iterations);
  program.loop([=](auto& loop) {
    loop.globals() += 1;
    loop.run(tick).snapshot({.every = {every, every, 1}}, u);
    loop.emit(std::to_string(loop.step()) + " of " + std::to_string(iterations));
    return is_stopped || loop.step() < iterations;
  });
  return program.run();
}
