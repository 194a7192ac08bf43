#include "node/spot_checks.hpp"

#include <algorithm>
#include <cfenv>

#include "grid/float_mode.hpp"
#include "programs/gauntlet.hpp"
#include "support/programs.hpp"

namespace bellows::grid {
namespace {

/// Time passes only when a kernel says so.
class SpotChecks : public testing::Test {
 protected:
  std::string run(const std::shared_ptr<const Definition>& definition, Triple tile = {4, 4, 4}) {
    return run_to_end(engine_of(node::with_spot_checks(definition, [this] { return now; }), tile))
        .digest();
  }

  /// Runs `out(i, j) = cell(tile, in, i, j)` in a phase that first runs in superstep 30.
  template <class T, class Cell>
  auto late_phase(Halo halo, Cell cell, Seconds cost = 0, Step steps = 30) {
    Program<> program({.extent = {12, 12}});
    const auto u = program.field<T>("u");
    const auto idle = program.phase("idle").kernel([](auto&) {});
    const auto late = program.phase("late").reads(u, halo).writes(u).kernel([=, this](auto& tile) {
      now += cost;
      ++runs;
      tile.for_each(
          [&](Index i, Index j, Index) { tile.write(u)(i, j) = cell(tile, tile.read(u), i, j); });
    });
    program.loop([=](auto& loop) {
      loop.run(loop.step() < 29 ? idle : late);
      return loop.step() < 29 || loop.step() < steps;
    });
    return [this, definition = program.definition()] { run(definition, tile_shape); };
  }

  Triple tile_shape{4, 4, 4};
  Seconds now = 0;
  int runs = 0;
};

auto reading(Index di, Index dj) {
  return [=](auto&, auto in, Index i, Index j) { return in(i + di, j + dj); };
}

TEST_F(SpotChecks, ChangeNoResult) {
  const auto definition = gauntlet::make_program({.extent = {9, 7, 5}, .steps = 40}).definition();
  EXPECT_EQ(run(definition), run_to_end(engine_of(definition, Triple{4, 4, 4})).digest());
  EXPECT_NO_THROW(late_phase<float>({2, true}, reading(2, -2))());
}

TEST_F(SpotChecks, CatchCornersDepthAndMissingHalosInAnyType) {
  tile_shape = {12, 12, 1};  // The one tile is checked before it can really read out of bounds.
  struct Pair {
    short first, second;
  };
  EXPECT_THAT(late_phase<double>({1}, reading(-1, 1)),
              throws_error("phase 'late'", "superstep 30", "'u'", ".corners = true"));
  EXPECT_THAT(late_phase<int>({1, true}, reading(2, 0)), throws_error("depth 1", ".depth"));
  EXPECT_THAT(late_phase<Pair>({2}, reading(0, -3)), throws_error("depth 2"));
  EXPECT_THAT(late_phase<std::uint8_t>({0}, reading(1, 0)), throws_error("no halo"));
}

TEST_F(SpotChecks, CatchAnEdgeInThreeDimensionsAStartKernelAndAnUnwrittenCell) {
  const auto running = [this](auto start, auto kernel) {
    Program<> program({.extent = {8, 8, 8}, .periodic = {true, true, true}});
    const auto u = program.field<float>("u");
    program.start([=](auto& tile) {
      tile.for_each([&](Index i, Index j, Index k) { start(tile.write(u), i, j, k); });
    });
    program.phase("p").reads(u, {.depth = 2}).overwrites(u).kernel([=](auto& tile) {
      tile.for_each(
          [&](Index i, Index j, Index k) { kernel(tile.read(u), tile.write(u), i, j, k); });
    });
    return [this, definition = repeated(program, 1)] { run(definition); };
  };
  const auto fill = [](auto u, Index i, Index j, Index k) { u(i, j, k) = 1; };
  const auto smear = [](auto u, Index i, Index j, Index k) { u(i, j, k) = u(i, j, k - 1) + 1; };
  const auto copy = [](auto in, auto out, Index i, Index j, Index k) {
    out(i, j, k) = in(i, j, k - 2);
  };
  const auto edge = [](auto in, auto out, Index i, Index j, Index k) {
    out(i, j, k) = in(i, j + 1, k - 1);
  };
  const auto skip = [](auto, auto out, Index i, Index j, Index k) {
    if (i != j) out(i, j, k) = 1;
  };
  EXPECT_NO_THROW(running(fill, copy)());
  EXPECT_THAT(running(fill, edge), throws_error("no corners"));
  EXPECT_THAT(running(smear, copy), throws_error("start kernel", "no halo"));
  EXPECT_THAT(running(fill, skip), throws_error("unwritten"));
}

TEST_F(SpotChecks, CatchAReadFarBeyondTheHalo) {
  tile_shape = {12, 12, 1};
  EXPECT_THAT(late_phase<float>({1, true}, reading(0, -9)), throws_error("declared halo"));
  EXPECT_THAT(late_phase<float>({1, true}, reading(8, 0)), throws_error("declared halo"));
  EXPECT_THAT(late_phase<float>({1, true}, reading(0, 12)), throws_error("declared halo"));
}

TEST_F(SpotChecks, CatchAReadThatOnlyAComparisonSees) {
  const auto least = [](auto&, auto in, Index i, Index j) {
    return std::min(-1.0F, in(i + 1, j + 1));
  };
  EXPECT_THAT(late_phase<float>({1}, least), throws_error("declared halo"));
}

TEST_F(SpotChecks, CatchAReadOnOneTileThatBeginsLate) {
  const auto cell = [](auto& tile, auto in, Index i, Index j) {
    return tile.step() > 50 && i == 11 && j == 0 ? in(i + 1, j - 1) : 1.0;
  };
  EXPECT_THAT(late_phase<double>({1}, cell, 1e-6, 100), throws_error("tile 2"));
}

TEST_F(SpotChecks, CheckALongKernelOnceAndThenWithinTheirShare) {
  EXPECT_THAT(late_phase<double>({1}, reading(1, 1), 10), throws_error("tile 4", "superstep 30"));
  runs = 0;
  late_phase<double>({1}, reading(1, 0), 10, 3029)();
  constexpr int kPlainRuns = 9 * 3000;
  EXPECT_GT(runs, kPlainRuns + 4);
  EXPECT_LE(runs, kPlainRuns + kPlainRuns / 1000 + 2);
}

TEST_F(SpotChecks, CatchAReadThatOnlyATestForALabelOrALikeValueSees) {
  const auto running = [this](auto matches) {
    Program<> program({.extent = {12, 12}});
    const auto u = program.field<int>("u");
    program.start([=](auto& tile) {
      tile.for_each([&](Index i, Index j, Index) { tile.write(u)(i, j) = 100 + (i * i + j) % 3; });
    });
    program.phase("p").reads(u, {.depth = 1}).writes(u).kernel([=](auto& tile) {
      const auto in = tile.read(u);
      tile.for_each([&](Index i, Index j, Index) {
        tile.write(u)(i, j) = matches(in(i, j), in(i + 1, j + 1)) ? 1 : 0;
      });
    });
    return [this, definition = repeated(program, 1)] { run(definition); };
  };
  EXPECT_THAT(running([](int own, int corner) { return corner == own + 1; }),
              throws_error("no corners"));
  EXPECT_THAT(running([](int own, int corner) { return corner == own; }),
              throws_error("no corners"));
}

TEST_F(SpotChecks, CatchACornerThatIsReadInOneSuperstepThoughNoneIsSampled) {
  const auto once = [](auto value) {
    return [=](auto& tile, auto in, Index i, Index j) {
      return tile.step() == 107 ? value(in(i + 1, j + 1)) : in(i, j);
    };
  };
  const auto plus = once([](auto corner) { return corner + 1; });
  const auto caught = throws_error("superstep 107", "'u'", ".corners = true");
  EXPECT_THAT(late_phase<double>({1}, plus, 10, 120), caught);
  EXPECT_THAT(late_phase<float>({2}, plus, 10, 120), caught);
  const auto compared = once([](float corner) { return corner < 1 ? 1.0F : 2.0F; });
  EXPECT_THAT(late_phase<float>({1}, compared, 0, 120), caught);
  EXPECT_NO_THROW(late_phase<double>({1, true}, plus, 10, 120)());
  const auto invalid = [](auto&, auto in, Index i, Index j) { return in(i, j) / in(i, j); };
  EXPECT_NO_THROW(late_phase<double>({1}, invalid, 0, 120)());
}

TEST_F(SpotChecks, CatchAWriteToWhatIsOnlyReadButNotOneToTheMarginOfWhatIsChanged) {
  const auto writing = [this](bool is_declared, Index beyond) {
    Program<> program({.extent = {12, 12}});
    const auto u = program.field<double>("u");
    auto phase = program.phase("p");
    if (is_declared) phase.updates(u);
    phase.reads(u, {.depth = 1}).kernel([=](auto& tile) {
      *const_cast<double*>(tile.read(u).at(tile.box().lower[0] - beyond, tile.box().lower[1])) = 1;
    });
    return [this, definition = repeated(program, 1)] { run(definition); };
  };
  EXPECT_THAT(writing(false, 0), throws_error("'u', which its phase only reads"));
  EXPECT_THAT(writing(false, 1), throws_error("'u', which its phase only reads"));
  EXPECT_NO_THROW(writing(true, 1)());
}

TEST_F(SpotChecks, CatchAnImpureKernelButLeaveOneChangeToASecondNode) {
  EXPECT_THAT(late_phase<int>({1}, [&](auto&, auto, Index, Index) { return runs; }),
              throws_error("impure", "in 'u'", "in doubt"));
  tile_shape = {12, 12, 1};
  runs = 0;
  EXPECT_THAT(late_phase<int>({1}, [&](auto&, auto, Index, Index) { return runs > 1; }),
              testing::ThrowsMessage<Error>(testing::EndsWith("from one run to the next")));
}

TEST_F(SpotChecks, KeepWhatTheyHaveProvedThoughTheErrorIsDropped) {
  Program<> program({.extent = {12, 12}});
  const auto u = program.field<int>("u");
  program.phase("p").reads(u, {.depth = 1}).writes(u).kernel([=](auto& tile) {
    tile.for_each(
        [&](Index i, Index j, Index) { tile.write(u)(i, j) = tile.read(u)(i - 1, j - 1); });
  });
  const auto proved = std::make_shared<node::ProvedSlip>();
  SerialRun run(engine_of(node::with_spot_checks(repeated(program, 1), [] { return 0; }, proved)));
  EXPECT_FALSE(proved->fault());
  EXPECT_THROW(run.advance(), Error);
  ASSERT_TRUE(proved->fault());
  EXPECT_THAT(proved->fault()->what(), testing::ContainsRegex("^phase 'p' failed .* in doubt$"));
}

TEST_F(SpotChecks, OweALongKernelItsCheckOnceInAJobAndNotOnceInEachProcess) {
  Program<> program({.extent = {1}});
  program.field<int>("u");
  const Phase slow = program.phase("slow").kernel([this](auto&) {
    now += 10;
    ++runs;
  });
  program.loop([=](auto& loop) { return loop.run(slow).step() < 9; });
  const auto process = [&] {
    return engine_of(node::with_spot_checks(program.definition(), [this] { return now; }));
  };
  const auto runs_on_a_newcomer = [&](const SerialRun& job, const Decision& decision) {
    const auto newcomer = process();
    const auto tile =
        newcomer->unpack(0, job.step(), std::array{PackedField{0, share(Bytes(4, 0))}}, "");
    runs = 0;
    tile->compute(*decision.phase, decision.globals, decision.is_debut);
    return runs;
  };
  SerialRun job(process());
  EXPECT_EQ(runs_on_a_newcomer(job, job.decision()), 3);
  job.advance();
  const Decision next = job.decision();
  EXPECT_EQ(runs_on_a_newcomer(job, next), 1);
  EXPECT_EQ(runs_on_a_newcomer(job, process()->take_over(1, next.globals, next.trail)), 3);
}

TEST_F(SpotChecks, TakeLittleMoreMemoryThanAFlatTile) {
  Program<> program({.extent = {1024, 1024, 1}});
  const auto u = program.field<double>("u");
  Index most_planes = 0;
  program.phase("p").reads(u, {.depth = 1}).kernel([&](auto& tile) {
    most_planes = std::max(most_planes, tile.read(u).bounds().size(2));
  });
  run(repeated(program, 1), {1024, 1024, 1});
  EXPECT_EQ(most_planes, 3);
}

TEST_F(SpotChecks, SpringNoTrapWithWhatAKernelThrowsAway) {
  const auto whole_array = [](auto&, auto in, Index i, Index j) {
    [[maybe_unused]] const volatile bool unused = in.at(i, j + 1)[1] * 8 < 1;
    return in(i, j);
  };
  program_traps = FE_INVALID | FE_OVERFLOW;
  EXPECT_NO_THROW(late_phase<double>({1}, whole_array)());
  program_traps = 0;
}

TEST_F(SpotChecks, DoNotBlameAKernelThatCountsOnItsStrides) {
  const auto below = [](auto& tile, auto in, Index i, Index j) {
    const Box& box = tile.box();
    return in.data()[i - box.lower[0] + (j + 1 - box.lower[1]) * (box.size(0) + 2)] + 1;
  };
  EXPECT_NO_THROW(late_phase<int>({1}, below, 0, 100)());
}

}  // namespace
}  // namespace bellows::grid
