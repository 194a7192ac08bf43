// One endless iteration, which spends all but a superstep in ten, or in two, in the middle of
// adding up `total`. Before and after, all its cells are alike. Usage: adder members|ghosts

#include <bellows/bellows.hpp>
#include <string_view>

using bellows::Index;

int main(int /*argc*/, char** argv) {
  const bool has_members = std::string_view(argv[1]) == "members";
  bellows::Program program({.extent = {32}, .periodic = {true}});
  if (has_members) program.members(2);
  const auto total = program.field<std::uint32_t>("total");
  const auto other = program.field<std::uint32_t>("other");
  program.start([=](auto& tile) {
    tile.for_each([&](Index i, Index j, Index k) {
      tile.write(other)(i, j, k) = 7;
      tile.write(total)(i, j, k) = 3;
    });
  });
  const auto spread = [=](auto& tile) {
    tile.for_each([&](Index i, Index j, Index k) {
      for (const Index at : {i - 1, i, i + 1}) ++tile.write(total)(at, j, k);
    });
  };
  const auto refill = [=](auto& tile) {
    tile.for_each([&](Index i, Index j, Index k) { tile.write(total)(i, j, k) = 3; });
  };
  const bellows::Phase first =
      has_members ? program.phase("refill").overwrites(total).kernel(refill)
                  : program.phase("spread").accumulates(total, {.depth = 1}).kernel(spread);
  const bellows::Phase second = has_members ? program.sum_over_members(total) : first;
  program.loop([=](auto& loop) {
    while (loop.step() < 1'000'000'000) loop.run(first).run(second);
    return false;
  });
  return program.run();
}
