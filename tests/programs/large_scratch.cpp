// Each thread has a larger array than a stack usually holds, as with `threadprivate`.

#include <array>
#include <bellows/bellows.hpp>

int main() {
  bellows::Program program({.extent = {16, 16}});
  const auto u = program.field<double>("u");
  const auto add = program.phase("add").updates(u).kernel([=](auto& tile) {
    thread_local std::array<volatile double, std::size_t{2} << 20> scratch;
    tile.for_each([&](auto i, auto j, auto) { tile.write(u)(i, j) += 1 + scratch.back(); });
  });
  program.loop([=](auto& loop) { return loop.run(add).step() < 5; });
  return program.run();
}
