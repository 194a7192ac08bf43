#include <algorithm>
#include <cmath>
#include <functional>

#include "grid/check/check_mode.hpp"
#include "node/spot_checks.hpp"
#include "support/programs.hpp"

namespace bellows::grid {
namespace {

using Kernel2d = std::function<void(bellows::Tile<NoGlobals>&)>;

/// A wave in a strip, with all that a phase with any_box() may use.
struct Wave {
  Wave() {
    program.mirror(u, kLowY, -1);
    program.start([this](auto& tile) {
      if (tile.box().contains(5, 5)) tile.write(sources).push_back({5, 5, 0});
      if (is_quiet) return;
      tile.for_each([&](Index i, Index j, Index) { tile.write(u)(i, j) = std::sin(i * 3 + j); });
    });
  }

  PhaseBuilder<NoGlobals> step() {
    auto builder = program.phase("step");
    builder.any_box().reads(u, {.depth = 1}).reads(sources).updates(next, flux).appends(heard);
    return builder.reduces(peak).swaps(u, next);
  }

  void advance(bellows::Tile<NoGlobals>& tile) const {
    const auto in = tile.read(u);
    const auto out = tile.write(next);
    const auto across = tile.write(flux);
    across.box().for_each(
        [&](Index i, Index j, Index) { across(i, j) += in(i, j) - in(i - 1, j); });
    tile.for_each([&](Index i, Index j, Index) {
      out(i, j) = (in(i, j - 1) + in(i, j + 1)) / 2 - out(i, j) + across(i, j) / 8;
      tile.reduce(peak, i % 2 == 0 ? 0.0 : -0.0);
      if (j == 2) tile.append(heard, i, -i / 2);
      if (i == j && tile.step() == 1) tile.emit(std::to_string(i));
    });
    for (const auto [i, j, k] : tile.read(sources)) {
      if (tile.box().contains(i, j)) out(i, j) += 1;
    }
  }

  std::shared_ptr<const Definition> with(const Kernel2d& more) {
    step().kernel([=, this](auto& tile) {
      advance(tile);
      more(tile);
    });
    return repeated(program, 3);
  }

  bool is_quiet = false;
  Program<> program{{.extent = {12, 10}}};
  Field<double> u = program.field<double>("u");
  Field<double> next = program.field<double>("next");
  Field<double> flux = program.field<double>("flux", {.staggered = {true}});
  TileList<Triple> sources = program.tile_list<Triple>("sources");
  TileList<Index> heard = program.tile_list<Index>("heard");
  Reduction<double> peak = program.max<double>();
};

SerialRun run(const std::shared_ptr<const Definition>& definition) {
  return run_to_end(engine_of(definition, Triple{12, 10, 1}));
}

std::shared_ptr<const Definition> spot_checked(std::shared_ptr<const Definition> definition) {
  return node::with_spot_checks(std::move(definition), [] { return 0.0; });
}

/// Both kinds of check must find fault with a kernel that also does `more`.
void expect_caught(const std::function<void(Wave&, bellows::Tile<NoGlobals>&)>& more,
                   const std::string& words, bool is_quiet = false) {
  Wave wave;
  wave.is_quiet = is_quiet;
  const auto definition = wave.with([&](auto& tile) { more(wave, tile); });
  const auto caught = throws_error("phase 'step'", words, "any_box()", "the program is at fault");
  EXPECT_THAT([&] { run(with_checks(definition)); }, caught);
  EXPECT_THAT([&] { run(spot_checked(definition)); }, caught);
}

TEST(AnyBox, ATrueDeclarationPassesBothChecks) {
  Wave wave;
  const auto definition = wave.with([](auto&) {});
  EXPECT_EQ(run(with_checks(definition)).digest(), run(definition).digest());
  EXPECT_EQ(run(spot_checked(definition)).digest(), run(definition).digest());
}

TEST(AnyBox, ACornerIsCaughtInAnySlabOfALargeTile) {
  for (const Index plane : {0, 17, 31}) {
    Program<> program({.extent = {64, 64, 32}});
    const auto u = program.field<double>("u");
    program.phase("step").any_box().reads(u, {.depth = 1}).writes(u).kernel([=](auto& tile) {
      if (tile.step() == 9 && tile.box().contains(0, 0, plane))
        tile.write(u)(0, 0, plane) = tile.read(u)(-1, -1, plane) + 1;
    });
    EXPECT_THAT(
        [&] { run_to_end(engine_of(spot_checked(repeated(program, 10)), Triple{64, 64, 32})); },
        throws_error("superstep 9", "'u'", ".corners = true"));
  }
}

TEST(AnyBox, APhaseThatReducesKeepsALargeTileWhole) {
  Program<> program({.extent = {512, 512}});
  const auto u = program.field<double>("u");
  const auto peak = program.max<double>();
  program.phase("step").any_box().writes(u).reduces(peak).kernel(
      [](auto& tile) { EXPECT_TRUE(tile.box() == tile.whole()); });
  run_to_end(engine_of(repeated(program, 3), Triple{512, 512, 1}));
}

TEST(AnyBox, AKernelThatDiffersOnlyOnSlabsIsCaughtAtOnce) {
  Program<> program({.extent = {512, 512}});
  const auto u = program.field<double>("u");
  program.phase("step").any_box().writes(u).kernel([=](auto& tile) {
    if (tile.box().size(0) == 512 && tile.box().size(1) < 512)
      tile.write(u)(0, tile.box().lower[1]) = 1;
  });
  EXPECT_THAT(
      [&] { run_to_end(engine_of(spot_checked(repeated(program, 3)), Triple{512, 512, 1})); },
      throws_error("superstep 1", "any_box()"));
}

TEST(AnyBox, ItemsGoByTheirOrderAndThenByTheirBytes) {
  Wave wave;
  const Bytes packed = run(wave.with([](auto&) {})).tile(0).pack(wave.heard.id);
  std::vector<Index> items(packed.size() / sizeof(Index));
  std::memcpy(items.data(), packed.data(), packed.size());
  ASSERT_EQ(items.size(), 36);
  EXPECT_THAT(std::span(items).subspan(12, 12),
              testing::ElementsAre(10, 11, 8, 9, 6, 7, 4, 5, 2, 3, 0, 1));
}

TEST(AnyBox, ASourceThatIsNotFilteredIsCaught) {
  expect_caught([](Wave& wave, auto& tile) { *tile.write(wave.next).at(5, 5) += 1; }, "'next'");
}

// Samples pass over it: its tile is not the middle one, checks are slow, and it starts from zero.
TEST(AnyBox, SpotChecksSeekOutTheOneTileThatHasASource) {
  Wave wave;
  Seconds now = 0;
  wave.step().kernel([&](auto& tile) {
    now += 1;
    wave.advance(tile);
    for (const auto [i, j, k] : tile.read(wave.sources)) {
      if (tile.step() > 1) *tile.write(wave.next).at(i, j) += 1;
    }
  });
  const auto checked = node::with_spot_checks(repeated(wave.program, 4), [&] { return now; });
  EXPECT_THAT([&] { run_to_end(engine_of(checked, Triple{6, 10, 1})); },
              throws_error("tile 0", "superstep 4", "any_box()"));
}

TEST(AnyBox, AnAuditComparesBoxesThoughNoSampleIsDue) {
  Program<> program({.extent = {8, 8}});
  const auto u = program.field<double>("u");
  Seconds now = 0;
  program.phase("p").any_box().updates(u).kernel([&, u](auto& tile) {
    now += 1;
    *tile.write(u).at(0, 0) += 1;
  });
  const auto engine =
      engine_of(node::with_spot_checks(repeated(program, 1), [&] { return now; }), Triple{8, 8, 1});
  const auto tile = engine->start(0);
  EXPECT_NO_THROW(tile->compute(0, program.definition()->first_globals));
  tile->mark_as_audit_sample();
  EXPECT_THAT([&] { tile->compute(0, program.definition()->first_globals); },
              throws_error("superstep 2", "'u'", "any_box()"));
}

TEST(AnyBox, AReceiverOrALineForEachCallIsCaught) {
  expect_caught([](Wave& wave, auto& tile) { tile.append(wave.heard, 7); }, "in 'heard'");
  expect_caught([](Wave&, auto& tile) { tile.emit("done"); }, "in its output");
}

TEST(AnyBox, AStaggeredPointThatTwoBoxesUpdateIsCaught) {
  expect_caught(
      [](Wave& wave, auto& tile) {
        for (Index j = tile.box().lower[1]; j < tile.box().upper[1]; ++j)
          *tile.write(wave.flux).at(tile.box().upper[0], j) += 1;
      },
      "'flux'");
}

TEST(AnyBox, ASweepAlongARowIsCaught) {
  expect_caught(
      [](Wave& wave, auto& tile) {
        double sum = 0;
        const auto out = tile.write(wave.next);
        tile.for_each([&](Index i, Index j, Index) { out(i, j) = sum += out(i, j); });
      },
      "in 'next'");
}

TEST(AnyBox, AReadOfTheTileBeyondTheBoxIsCaught) {
  expect_caught(
      [](Wave& wave, auto& tile) {
        const auto in = tile.read(wave.u);
        const double corners = *in.at(0, 0) + *in.at(11, 9);
        tile.for_each([&](Index i, Index j, Index) { tile.write(wave.next)(i, j) += corners; });
      },
      "read 'u' outside its box");
}

TEST(AnyBox, AKernelThatIgnoresItsBoxIsCaughtWhileTheFieldIsStillZero) {
  expect_caught(
      [](Wave& wave, auto& tile) {
        const auto out = tile.write(wave.flux);
        tile.whole().for_each([&](Index i, Index j, Index) { *out.at(i, j) = 0; });
      },
      "wrote to 'flux' outside its box", true);
}

TEST(AnyBox, ListsCanOnlyBeReadOrAppendedTo) {
  const auto running = [](auto more) {
    return [=] {
      Wave wave;
      run(wave.with([&](auto& tile) { more(wave, tile); }));
    };
  };
  EXPECT_THAT(running([](Wave& wave, auto& tile) { tile.read(wave.heard); }),
              throws_error("'heard', to which it may only append"));
  EXPECT_THAT(running([](Wave& wave, auto& tile) { tile.write(wave.heard); }),
              throws_error("may only append"));
  EXPECT_THAT(running([](Wave& wave, auto& tile) { tile.append(wave.sources, {}); }),
              throws_error("add appends()"));
}

TEST(AnyBox, WhatCannotBeTrueIsRefused) {
  const auto declaring = [](auto declare) {
    return [=] {
      Wave wave;
      auto step = wave.step();
      declare(wave, step);
      step.kernel([](auto&) {});
      engine_of(repeated(wave.program, 1));
    };
  };
  EXPECT_THAT(declaring([](Wave& wave, auto& step) { step.reads(wave.next, {.depth = 1}); }),
              throws_error("phase 'step'", "both updates and reads a halo of 'next'"));
  EXPECT_THAT(declaring([](Wave& wave, auto& step) { step.updates(wave.sources); }),
              throws_error("changes the list 'sources'"));
  EXPECT_THAT(declaring([](Wave& wave, auto& step) { step.reads(wave.heard); }),
              throws_error("uses 'heard', to which phase 'step' appends"));
  EXPECT_THAT(declaring([](Wave& wave, auto& step) { step.reduces(wave.program.sum<double>()); }),
              throws_error("sums reals"));
  EXPECT_THAT(declaring([](Wave& wave, auto&) {
                wave.program.phase("other").appends(wave.heard).kernel([](auto&) {});
              }),
              throws_error("phase 'other' appends to 'heard' without any_box()"));
}

}  // namespace
}  // namespace bellows::grid
