// The time loop: straight-line code that any node can take over at any superstep.

#include <fmt/core.h>

#include <cfenv>
#include <memory>

#include "support/time_loop.hpp"

namespace bellows::grid::loop_tests {
namespace {

using ::testing::ElementsAre;

TEST_F(TimeLoop, RunsAsItReads) {
  int bodies = 0;
  Job run(engine([&](auto& loop) {
    ++bodies;
    loop.emit(fmt::format("{} at {}", loop.iteration(), loop.step()));
    loop.globals().gain = 100;
    loop.run(add).run(measure).run(add);
    const std::int64_t corner = loop.read(u, 5, 3);
    loop.emit(fmt::format("{} {}", loop.result(total), corner));
    return loop.iteration() < 1;
  }));
  run.finish();
  EXPECT_THAT(run.output, ElementsAre("0 at 0", "2820 235", "1 at 4", "7620 435"));
  EXPECT_EQ(bodies, 2);
}

TEST_F(TimeLoop, AnotherNodeCanTakeOverAtEverySuperstep) {
  Job steady(engine(intricate(6)));
  Job restless(engine(intricate(6)));
  while (steady.decision.phase) {
    steady.advance();
    restless.engine = engine(intricate(6));
    restless.advance();
    ASSERT_EQ(restless.decision.trail, steady.decision.trail);
    ASSERT_EQ(restless.decision.globals, steady.decision.globals);
  }
  EXPECT_GT(steady.step, 30U);
  EXPECT_EQ(restless.output, steady.output);
  EXPECT_FALSE(restless.decision.phase);
}

TEST_F(TimeLoop, ARollbackUnwindsTheBody) {
  const auto token = std::make_shared<int>();
  const auto held = engine([this, weak = std::weak_ptr(token)](auto& loop) {
    const auto local = weak.lock();
    return loop.run(add).run(add).step() < 10;
  });
  for (int again = 0; again < 3; ++again) Job(held).advance();
  EXPECT_EQ(token.use_count(), 2);
}

TEST_F(TimeLoop, ExportsWaitForTheEndOfAnIteration) {
  Job run(engine([this](auto& loop) {
    loop.run(add).run(add).allow_export();
    return loop.run(add).run(add).step() < 8;
  }));
  std::string marks;
  for (; run.decision.phase; run.advance()) marks += run.decision.is_inside_iteration ? '-' : 'x';
  EXPECT_EQ(marks, "x-x-x-x-");
}

TEST_F(TimeLoop, ABodyMayUseAVariableOfItsProcessWithinAnIteration) {
  const auto fresh_process = [this] {
    return engine([this, scratch = std::make_shared<std::uint64_t>()](auto& loop) {
      *scratch = loop.iteration();
      loop.run(measure).run(measure);
      loop.globals().rounds += *scratch;
      return loop.iteration() < 20;
    });
  };
  Job job(fresh_process());
  while (job.step < 7) job.advance();
  job.engine = fresh_process();
  job.finish();
  EXPECT_EQ(job.globals().rounds, 20 * 21 / 2);
}

// A body in C or Fortran leaks what it has allocated if it is abandoned.
TEST_F(TimeLoop, NoIterationIsAbandonedForACheck) {
  int unfinished = 0;
  const Body body = [&](auto& loop) {
    ++unfinished;
    loop.run(measure);
    --unfinished;
    return loop.iteration() < 20;
  };
  Job job(engine(body));
  job.engine = engine(body);
  job.finish();
  EXPECT_EQ(unfinished, 1);
}

TEST_F(TimeLoop, MistakesAreNamed) {
  const auto running = [this](const Body& body) {
    return [=, this] { Job(engine(body)).finish(); };
  };
  EXPECT_THAT(running([this](auto& loop) { return loop.run(add).result(total) > 0; }),
              throws_error("the loop failed after superstep 1", "no phase has made"));
  EXPECT_THAT(running([this](auto& loop) { return loop.read(u, 6, 0) > 0; }),
              throws_error("'u' at (6, 0, 0)"));
  EXPECT_THAT(running([](auto& loop) { return loop.run(Phase{2}).step() > 0; }),
              throws_error("did not declare"));
  EXPECT_THAT(running([](auto&) { return true; }), throws_error("without running a phase"));
  EXPECT_THAT(running([this](auto& loop) -> bool { throw loop.run(add).step(); }),
              throws_error("not a std::exception"));

  Job run(engine([this](auto& loop) { return loop.run(add).run(add).run(add).step() < 9; }));
  run.advance();
  const auto other = engine([this](auto& loop) { return loop.run(measure).run(add).step() < 9; });
  EXPECT_THAT([&] { run.amend(other); }, throws_error("begins with other phases"));
  EXPECT_THAT([&] { run.advance(); }, throws_error("impure"));
}

TEST(CellReading, KnowsStaggeredPointsAndComponents) {
  Program program({.extent = {6, 4}});
  const auto flux = program.field<float>("flux", 3, {.staggered = {true}, .width_last = true});
  program.phase("unused").kernel([](auto&) {});
  program.start([=](auto& tile) {
    const auto out = tile.write(flux);
    out.box().for_each([&](Index i, Index j, Index) { out(i, j, 2) = -0.5F * i - 10 * j; });
  });
  std::vector<float> seen;
  program.loop([&](auto& loop) {
    for (const Index i : {0, 3, 6}) seen.push_back(loop.read(flux, i, 2, 0, 2));
    return false;
  });
  run_to_end(engine_of(program.definition(), Triple{3, 2, 1}));
  EXPECT_THAT(seen, ElementsAre(-20, -21.5, -23));
}

TEST(Reducing, IntegersWrapWithinATile) {
  constexpr std::int64_t kSum = [] {  // An overflow would not compile.
    std::int64_t sum = INT64_MAX;
    detail::combine<std::int64_t>(Combine::kSum, sum, 1);
    return sum;
  }();
  EXPECT_EQ(kSum, INT64_MIN);
}

TEST(Starting, MayEmitMoreThanAnIterationMayReduce) {
  Program program({.extent = {4}});
  program.field<int>("u");
  program.start([](auto& tile) { tile.emit(std::string(5 << 20, 'x')); });
  program.phase("p").kernel([](auto&) {});
  const SerialRun run = run_to_end(engine_of(repeated(program, 1), Triple{4, 1, 1}));
  EXPECT_EQ(run.decision().output.size(), 1);
}

TEST_F(TimeLoop, AProgramIsRefusedTilesThatItsLimitsForbid) {
  program.loop(intricate(1));
  const wire::Schema schema = describe(*program.definition(), Triple{3, 2, 1});
  program.tiles({.least = {0, 3, 0}});
  EXPECT_THROW(make_engine(program.definition(), schema), Error);
  program.tiles({.most = {2, 0, 0}});
  EXPECT_THROW(make_engine(program.definition(), schema), Error);
  program.tiles({.least = {0, 2, 0}, .most = {3, 0, 0}});
  EXPECT_NO_THROW(make_engine(program.definition(), schema));
}

TEST_F(TimeLoop, AFloatingPointModeLastsOnlyForTheCallThatSetsIt) {
  program.start([](auto&) { std::fesetround(FE_UPWARD); });
  Job job(engine([this](Loop<Globals>& loop) {
    EXPECT_EQ(std::fegetround(), FE_TONEAREST);
    std::fesetround(FE_DOWNWARD);
    return loop.run(add).step() < 3;
  }));
  job.finish();
  EXPECT_EQ(std::fegetround(), FE_TONEAREST);
  std::fesetround(FE_TONEAREST);
}

}  // namespace
}  // namespace bellows::grid::loop_tests
