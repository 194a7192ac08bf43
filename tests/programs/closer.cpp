// closer STEPS [COMMAND]: after run() it adds its final globals to the file `totals`, and then runs
// the command. The loop logs each step through the door.

#include <bellows/bellows.hpp>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <iostream>

namespace {

struct Globals {
  std::int64_t total = 0;
};

}  // namespace

int main(int argc, char** argv) {
  const std::uint64_t steps = std::atol(argv[1]);
  std::cout << "set up\n";
  std::atexit([] { std::puts("goodbye"); });
  bellows::Program<Globals> program({.extent = {32, 32}});
  const auto u = program.field<double>("u");
  const auto rest = program.phase("rest").updates(u).kernel([](auto&) {});
  program.loop([=](auto& loop) {
    loop.run(rest);
    loop.globals().total += static_cast<std::int64_t>(loop.step());
    std::ofstream(loop.append("log")) << loop.step() << '\n';
    return loop.step() < steps;
  });
  if (const int status = program.run()) return status;
  std::cout << "total " << program.final_globals().total << '\n';
  std::ofstream("totals", std::ios::app) << program.final_globals().total << '\n';
  return argc > 2 && std::system(argv[2]) != 0 ? 3 : 0;
}
