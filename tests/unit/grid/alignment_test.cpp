// A library's sum can depend on where its numbers lie, so they must lie alike on every node.

#include "support/programs.hpp"

namespace bellows::grid {
namespace {

std::uintptr_t beyond_line(const void* address) {
  return reinterpret_cast<std::uintptr_t>(address) % 64;
}

TEST(Alignment, ListsReductionsAndGlobalsBeginOnACacheLine) {
  Program<std::array<double, 9>> program({.extent = {32}});
  const auto list = program.tile_list<double>("list");
  const auto sums = program.sum<double>(9);
  const Phase grow = program.phase("grow").updates(list).reduces(sums).kernel([=](auto& tile) {
    for (int more = 0; more < 5; ++more) tile.write(list).push_back(1);
    ASSERT_EQ(beyond_line(tile.write(list).data()), 0);
    ASSERT_EQ(beyond_line(tile.partial(sums).data()), 0);
    ASSERT_EQ(beyond_line(&tile.globals()), 0);
  });
  program.loop([=](auto& loop) {
    EXPECT_EQ(beyond_line(loop.run(grow).result(sums).data()), 0);
    EXPECT_EQ(beyond_line(&loop.globals()), 0);
    return loop.step() < 3;
  });
  run_to_end(engine_of(program.definition(), Triple{4, 1, 1}));
}

}  // namespace
}  // namespace bellows::grid
