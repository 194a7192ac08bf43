#include "grid/check/check_mode.hpp"

#include <algorithm>

#include "programs/gauntlet.hpp"
#include "support/programs.hpp"

namespace bellows::grid {
namespace {

/// Runs `out(i, j) = cell(in, out, i, j)`, or whatever else `cell` does, in check mode.
template <class Cell>
auto checking(Cell cell) {
  Program<> program({.extent = {8, 8}});
  const auto u = program.field<double>("u");
  program.phase("blur").reads(u, {.depth = 1}).overwrites(u).kernel([=](auto& tile) {
    tile.for_each([&](Index i, Index j, Index) { cell(tile.read(u), tile.write(u), i, j); });
  });
  // This puts real cells where the first phase must not look.
  program.phase("wide").reads(u, {.depth = 2, .corners = true}).kernel([](auto&) {});
  return [definition = with_checks(repeated(program, 2))] {
    run_to_end(engine_of(definition, Triple{4, 4, 1}));
  };
}

TEST(CheckMode, PassesACorrectProgramAndKeepsItsDigest) {
  const auto definition = gauntlet::make_program({.extent = {9, 7, 5}, .steps = 12}).definition();
  EXPECT_EQ(run_to_end(engine_of(with_checks(definition), Triple{5, 4, 3})).digest(),
            run_to_end(engine_of(definition, Triple{5, 4, 3})).digest());
  EXPECT_NO_THROW(
      checking([](auto in, auto out, Index i, Index j) { out(i, j) = in(i + 1, j); })());
}

TEST(CheckMode, CatchesAnImpureKernel) {
  const auto definition = with_checks(gauntlet::make_program({.impure = true}).definition());
  EXPECT_THAT([&] { run_to_end(engine_of(definition)); },
              throws_error("phase 'mix'", "tile 0", "superstep 1", "impure", "in 'mix'"));
}

TEST(CheckMode, CatchesAnImpureStartOrDecision) {
  int calls = 0;
  Program<int> program({.extent = {4}});
  const auto u = program.field<int>("u");
  program.phase("p").kernel([](auto&) {});
  program.loop([&](auto& loop) {
    loop.run(Phase{0});
    loop.globals() = ++calls;
    return false;
  });
  const auto run = [&] { run_to_end(engine_of(with_checks(program.definition()))); };
  EXPECT_THAT(run, throws_error("the loop", "impure"));
  program.start([&](auto& tile) { tile.write(u)(0) = ++calls; });
  EXPECT_THAT(run, throws_error("start kernel", "impure"));
}

TEST(CheckMode, CatchesReadsOutsideTheDeclaredHalo) {
  const auto caught =
      throws_error("phase 'blur'", "'u' outside its declared halo (depth 1, no corners)");
  EXPECT_THAT(checking([](auto in, auto out, Index i, Index j) { out(i, j) = in(i, j + 2); }),
              caught);
  EXPECT_THAT(checking([](auto in, auto out, Index i, Index j) { out(i, j) = in(i - 1, j - 1); }),
              caught);
  EXPECT_THAT(checking([](auto in, auto out, Index i, Index j) {
                out(i, j) = std::max(0.0, in(i - 4, j));
              }),
              caught);
}

TEST(CheckMode, CatchesACornerThatIsOnlyCompared) {
  EXPECT_THAT(checking([](auto in, auto out, Index i, Index j) {
                out(i, j) = in(i, j) == 5 && in(i + 1, j + 1) == 5 ? 6 : 5;
              }),
              throws_error("superstep 2", "no corners"));
}

TEST(CheckMode, CatchesUnwrittenCellsAndStrayWrites) {
  EXPECT_THAT(checking([](auto, auto out, Index i, Index j) {
                if (i != 5 || j != 6) out(i, j) = 1;
              }),
              throws_error("tile 3", "'u' unwritten"));
  EXPECT_THAT(checking([](auto, auto out, Index i, Index j) { out(i, j) = out(i + 1, j) = 1; }),
              throws_error("outside the tile's own cells"));
}

}  // namespace
}  // namespace bellows::grid
