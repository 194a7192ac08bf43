// The time loop: straight-line code that any node can take over at any superstep.

#include <fmt/core.h>
#include <gtest/gtest-spi.h>

#include <cfenv>
#include <memory>

#include "support/programs.hpp"

namespace bellows::grid {
namespace {

using ::testing::ElementsAre;

struct Globals {
  std::int64_t gain = 1;
  std::int64_t rounds = 0;
};
using Body = std::function<bool(Loop<Globals>&)>;

class TimeLoop : public ::testing::Test {
 protected:
  TimeLoop() {
    program.start([this](auto& tile) {
      tile.for_each([&](Index i, Index j, Index) { tile.write(u)(i, j) = i + 10 * j; });
    });
  }

  std::shared_ptr<const Engine> engine(const Body& body) {
    program.loop(body);
    return engine_of(program.definition(), Triple{3, 2, 1});
  }

  /// A job on one thread, whose engine can be changed as a coordinator can.
  struct Job {
    Job(std::shared_ptr<const Engine> engine) : engine(engine), decision(engine->first_decision()) {
      for (TileId id = 0; id < engine->tiling().tile_count(); ++id)
        tiles.push_back(engine->start(id));
    }
    void advance() {
      for (const auto& tile : tiles) {
        for (const Face& face : tile->faces()) tiles[face.tile]->absorb(face);
      }
      Partial total;
      for (const auto& tile : tiles) total.merge(tile->compute(*decision.phase, decision.globals));
      decision = engine->decide(++step, *decision.phase, decision.globals, decision.trail, total);
      output.insert(output.end(), decision.output.begin(), decision.output.end());
    }
    void amend(std::shared_ptr<const Engine> amended) {
      engine = std::move(amended);
      decision = engine->take_over(step, decision.globals, decision.trail);
      output.insert(output.end(), decision.output.begin(), decision.output.end());
    }
    void finish() {
      while (decision.phase) advance();
    }
    Globals globals() const { return detail::from_bytes<Globals>(decision.globals); }

    std::shared_ptr<const Engine> engine;
    Decision decision;
    std::vector<std::unique_ptr<grid::Tile>> tiles;
    Step step = 0;
    std::vector<std::string> output;
  };

  /// Inner loops, branches, locals and cells, for so many iterations.
  Body intricate(std::int64_t rounds) {
    return [=, this](Loop<Globals>& loop) {
      if (loop.iteration() == 0) loop.emit("begin");
      std::vector<std::int64_t> sums{loop.run(measure).result(total)};
      while (sums.back() % 7 != 0 && sums.size() < 5) {
        loop.globals().gain = loop.read(u, 5, 3) % 5 + 1;
        loop.run(add).run(add);
        sums.push_back(loop.run(measure).result(total));
        loop.emit(fmt::format("{} after {}", sums.back(), sums.front()));
      }
      loop.run(add);
      loop.emit(fmt::format("round {}: {}", loop.iteration(), loop.result(total)));
      return ++loop.globals().rounds < rounds;
    };
  }

  Program<Globals> program{{.extent = {6, 4}}};
  Field<std::int64_t> u = program.field<std::int64_t>("u");
  Reduction<std::int64_t> total = program.sum<std::int64_t>();
  Phase add = program.phase("add").updates(u).kernel([this](auto& tile) {
    tile.for_each([&](Index i, Index j, Index) { tile.write(u)(i, j) += tile.globals().gain; });
  });
  Phase measure = program.phase("measure").reads(u).reduces(total).kernel([this](auto& tile) {
    tile.for_each([&](Index i, Index j, Index) { tile.reduce(total, tile.read(u)(i, j)); });
  });
};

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

TEST_F(TimeLoop, AJobThatStoppedAnywhereGoesOnAsIfItHadNot) {
  Job whole(engine(intricate(4)));
  whole.finish();
  for (Step stop = 0; stop <= whole.step; ++stop) {
    program.stop_after(stop);
    Job run(engine(intricate(stop % 2 == 0 ? 2 : 4)));
    run.output = run.decision.output;
    run.finish();
    EXPECT_LE(run.step, stop);
    program.stop_after(1000);
    run.amend(engine(intricate(4)));
    run.finish();
    EXPECT_EQ(run.output, whole.output) << stop;
    EXPECT_EQ(run.decision.globals, whole.decision.globals) << stop;
  }
}

TEST_F(TimeLoop, AnAmendmentLeavesTheGlobalsOfTheIterationUnderWay) {
  const auto with_gain = [this](std::int64_t gain) -> Body {
    return [=, this](auto& loop) {
      loop.globals().gain = gain;
      loop.run(add).run(add).run(add);
      loop.emit(std::to_string(loop.read(u, 0, 0)));
      return loop.iteration() < 1;
    };
  };
  Job run(engine(with_gain(1)));
  run.advance();
  run.amend(engine(with_gain(100)));
  while (run.decision.phase) {
    run.engine = engine(with_gain(100));
    run.advance();
  }
  EXPECT_THAT(run.output, ElementsAre("3", "303"));
}

TEST_F(TimeLoop, AShortLastTimeStepIsNotTakenForAWholeOne) {
  const auto until = [this](std::int64_t end) -> Body {
    return [=, this](auto& loop) {
      Globals& now = loop.globals();
      now.gain = std::min<std::int64_t>(10, end - now.rounds);
      loop.run(add);
      now.rounds += now.gain;
      loop.emit(fmt::format("{}={}", now.rounds, loop.read(u, 0, 0)));
      return now.rounds < end;
    };
  };
  Job run(engine(until(13)));
  run.finish();
  run.amend(engine(until(13)));
  EXPECT_FALSE(run.decision.phase);
  run.amend(engine(until(30)));
  run.finish();
  EXPECT_THAT(run.output, ElementsAre("10=10", "13=13", "23=23", "30=30"));
}

TEST_F(TimeLoop, ABodyThatKeepsItsOwnTimeFinishesOnlyIfItIsNeverInterrupted) {
  const auto fresh_process = [this] {
    return engine([this, time = std::make_shared<int>(0)](auto& loop) {
      loop.run(add);
      return ++*time < 41;
    });
  };
  Job steady(fresh_process());
  steady.finish();
  EXPECT_EQ(steady.step, 41);

  Job handed_over(fresh_process());
  while (handed_over.step < 10) handed_over.advance();
  handed_over.engine = fresh_process();
  const auto caught = throws_error("the loop", "a variable of its own", "in doubt");
  EXPECT_THAT([&] { handed_over.finish(); }, caught);

  Job rolled_back(fresh_process());
  rolled_back.advance();
  const Decision saved = rolled_back.decision;
  while (rolled_back.step < 10) rolled_back.advance();
  rolled_back.step = 1;
  rolled_back.decision = saved;
  EXPECT_THAT([&] { rolled_back.finish(); }, caught);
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

/// Its body does something more in its process's 30th iteration, and emits its count.
class CountingLoop : public TimeLoop {
 protected:
  std::shared_ptr<const Engine> fresh_process(Step last) {
    return engine([=, this, count = std::make_shared<int>(0)](auto& loop) {
      loop.run(measure);
      if (++*count == 30) ++loop.globals().rounds;
      loop.emit(std::to_string(*count));
      return loop.step() < last;
    });
  }

  /// Whether a job that changes its coordinator either stops, or ends as an undisturbed one does.
  bool is_right_or_stops(Step handover, Step last, const auto& result_of) try {
    Job steady(fresh_process(last));
    steady.finish();
    Job job(fresh_process(last));
    while (job.step < handover) job.advance();
    job.engine = fresh_process(last);
    job.finish();
    return result_of(job) == result_of(steady);
  } catch (const Error& error) {
    return std::string_view(error.what()).ends_with("in doubt");
  }
};

TEST_F(CountingLoop, IsCaughtWhenItsCountFirstMatters) {
  for (Step handover = 31; handover < 35; ++handover) {
    EXPECT_TRUE(
        is_right_or_stops(handover, 100, [](const Job& job) { return job.globals().rounds; }));
  }
}

// Both are expected to fail: see journal/bugs/the-loop-kept-its-own-time.md.
TEST_F(CountingLoop, IsStillMissedIfTheJobEndsSoonerOrOnlyItsOutputDiffers) {
  const bool has_globals =
      is_right_or_stops(28, 32, [](const Job& job) { return job.globals().rounds; });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_globals), "has_globals");
  const bool has_output = is_right_or_stops(5, 9, [](const Job& job) { return job.output; });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_output), "has_output");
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

/// Keeps a difference of two reductions, which it declares in either order and makes by name.
std::shared_ptr<const Engine> differing(bool are_alike, bool is_swapped, bool lists_by_number,
                                        std::uint64_t steps) {
  Program<double> program({.extent = {4}});
  program.field<int>("u");
  Reduction<double> high;
  if (is_swapped) high = program.max<double>();
  const Reduction<double> low = are_alike ? program.max<double>() : program.min<double>();
  if (!is_swapped) high = program.max<double>();
  const bool high_first = is_swapped && lists_by_number;
  const Phase measure = program.phase("measure")
                            .reduces(high_first ? high : low, high_first ? low : high)
                            .kernel([=](auto& tile) { tile.reduce(low, 1), tile.reduce(high, 8); });
  const Phase rest = program.phase("rest").kernel([](auto&) {});
  program.loop([=](auto& loop) {
    loop.run(measure).run(rest);
    loop.globals() = loop.result(high) - loop.result(low);
    return loop.step() < steps;
  });
  return engine_of(program.definition());
}

TEST(Amending, NeverGivesOneReductionsResultForAnothers) {
  for (const auto& [are_alike, by_number] :
       {std::pair{false, false}, {false, true}, {true, false}}) {
    SerialRun run(differing(are_alike, false, by_number, 2));
    const auto swapped = differing(are_alike, true, by_number, 4);
    run.advance();
    EXPECT_THAT([&] { swapped->take_over(1, run.decision().globals, run.decision().trail); },
                throws_error("reductions"));
    run.advance();
    const Decision next = swapped->take_over(2, run.decision().globals, run.decision().trail);
    // That iteration has changed no field, so it is run anew, from the globals of its top.
    EXPECT_EQ(next.phase, 0);
    EXPECT_EQ(detail::from_bytes<double>(next.globals), 0);
  }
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

TEST_F(TimeLoop, AJobThatIsExtendedLosesNoLineAndRepeatsNone) {
  const auto lasting = [this](std::uint64_t steps) {
    return engine([=, this](Loop<Globals>& loop) {
      loop.emit(fmt::format("before {}", loop.iteration()));
      loop.run(add).emit(fmt::format("after {}", loop.iteration()));
      return loop.step() < steps;
    });
  };
  Job job(lasting(1));
  job.finish();
  job.amend(lasting(1));
  EXPECT_THAT(job.decision.output, ElementsAre());
  job.amend(lasting(2));
  job.finish();
  EXPECT_THAT(job.output, ElementsAre("before 0", "after 0", "before 1", "after 1"));
}

TEST_F(TimeLoop, NorDoesOneWhoseBodyHadReturnedHalfWay) {
  for (const bool runs_more : {false, true}) {
    const auto lasting = [=, this](std::uint64_t iterations) {
      return engine([=, this](Loop<Globals>& loop) {
        loop.run(measure).emit(fmt::format("misfit {}", loop.iteration()));
        if (loop.iteration() + 1 >= iterations) return false;
        loop.emit("next");
        if (runs_more) loop.run(add);
        return true;
      });
    };
    Job job(lasting(1));
    job.finish();
    job.amend(lasting(1));
    job.amend(lasting(2));
    job.finish();
    EXPECT_THAT(job.output, ElementsAre("misfit 0", "next", "misfit 1")) << runs_more;
  }
}

TEST_F(TimeLoop, NoLineIsLostToAnotherThatDiffersInItsNumbersOrItsAlphabet) {
  const auto printing = [this](const std::vector<std::string>& lines, std::uint64_t steps) {
    return engine([=, this](Loop<Globals>& loop) {
      if (loop.run(add).step() > 1) return false;
      for (const std::string& line : lines) loop.emit(line);
      return steps > 1;
    });
  };
  Job job(printing({"probe 3", "1 of 1", "τέλος"}, 1));
  job.finish();
  job.amend(printing({"probe 1", "probe 2", "probe 3", "1 of 2", "βήμα"}, 2));
  job.finish();
  EXPECT_THAT(job.output, ElementsAre("probe 3", "1 of 1", "τέλος", "probe 1", "probe 2", "βήμα"));
}

TEST_F(TimeLoop, NewKernelsRewriteNoGlobalsOfAFinishedJobUnasked) {
  using enum FinalGlobals;
  for (const FinalGlobals rule : {kAsNow, kAsBefore, kMustAgree}) {
    for (const bool runs_more : {false, true}) {
      detail::definition_of(program).final_globals = rule;
      const auto counting = [=, this](std::int64_t stride, std::uint64_t iterations) {
        return engine([=, this](Loop<Globals>& loop) {
          loop.run(add).globals().rounds += stride;
          if (loop.iteration() + 1 >= iterations) return false;
          loop.globals().gain = 7;
          if (runs_more) loop.run(add);
          return true;
        });
      };
      Job job(counting(100, 1));
      job.finish();
      const bool is_refused = rule == kMustAgree || (rule == kAsBefore && runs_more);
      if (is_refused) {
        EXPECT_THAT([&] { job.amend(counting(3, 2)); }, throws_error("other globals"));
      }
      const std::int64_t stride = is_refused ? 100 : 3;
      job.amend(counting(stride, 2));
      EXPECT_EQ(job.globals().gain, rule == kAsBefore && !is_refused ? 1 : 7);
      job.engine = counting(stride, 2);  // As on another node, which replays.
      job.finish();
      EXPECT_EQ(job.globals().rounds, (rule == kAsNow ? 3 : 100) + stride);
    }
  }
}

TEST_F(TimeLoop, GlobalsThatWereMadeReadyForOnePhaseGoToNoOther) {
  for (const Phase after : {add, measure}) {
    const auto solving = [=, this](int sweeps) {
      return engine([=, this](Loop<Globals>& loop) {
        for (int sweep = 0; sweep < sweeps; ++sweep) loop.run(measure);
        ++loop.globals().rounds;
        loop.run(after);
        return false;
      });
    };
    for (const int steps : {1, 2}) {
      for (const int sweeps : {steps, 3}) {
        Job job(solving(2));
        for (int step = 0; step < steps; ++step) job.advance();
        const bool is_elsewhere = (steps == 2) != (steps == sweeps);
        if (is_elsewhere && (after.id == add.id || steps == 2)) {
          EXPECT_THAT([&] { job.amend(solving(sweeps)); }, throws_error("stop it elsewhere"));
        } else if (!is_elsewhere) {
          job.amend(solving(sweeps));
          job.finish();
          EXPECT_EQ(job.globals().rounds, 1);
        }
      }
    }
  }
}

TEST_F(TimeLoop, AJobThatIsAmendedMidwayLosesNoLineAndRepeatsNone) {
  const auto lasting = [this](std::uint64_t steps, bool has_header) {
    return engine([=, this](Loop<Globals>& loop) {
      loop.emit(fmt::format("{} of {}", loop.step(), steps));
      if (has_header && loop.step() == 1) loop.emit("header");
      if (loop.step() >= steps) return loop.emit("result"), false;
      loop.run(add);
      return true;
    });
  };
  Job ended(lasting(9, false));
  ended.advance();
  ended.amend(lasting(1, false));
  EXPECT_THAT(ended.output, ElementsAre("0 of 9", "1 of 9", "result"));
  Job twice(lasting(9, false));
  twice.advance();
  twice.amend(lasting(5, true));
  twice.amend(lasting(2, true));
  twice.engine = lasting(2, true);  // As on another node, which replays.
  twice.finish();
  EXPECT_THAT(twice.output, ElementsAre("0 of 9", "1 of 9", "header", "2 of 2", "result"));
}

TEST_F(TimeLoop, TheRestOfAnIterationThatTheEndCutShortIsNotLeftOutUnasked) {
  for (const bool has_rest : {false, true}) {
    const auto lasting = [=, this](std::int64_t end) {
      return engine([=, this](Loop<Globals>& loop) {
        auto& [gain, time] = loop.globals();
        gain = std::min<std::int64_t>(2, end - time);
        loop.run(add);
        if ((time += gain) >= end) return false;
        if (has_rest) loop.run(measure);
        return true;
      });
    };
    detail::definition_of(program).final_globals = FinalGlobals::kAsNow;
    Job job(lasting(3));
    job.finish();
    if (has_rest) {
      EXPECT_THAT([&] { job.amend(lasting(9)); }, throws_error("left out"));
      detail::definition_of(program).final_globals = FinalGlobals::kAsBefore;
    }
    job.amend(lasting(9));
    job.finish();
    EXPECT_EQ(job.globals().rounds, 9);
  }
}

TEST_F(TimeLoop, AClosingReportCostsAnExtendedJobNoPartOfAnIteration) {
  const auto lasting = [this](int place, std::uint64_t end, std::int64_t late_gain) {
    return engine([=, this](Loop<Globals>& loop) {
      for (int part = 0; part <= 2; ++part) {
        if (part == place && loop.iteration() >= end)
          return loop.emit(std::to_string(loop.run(measure).result(total))), false;
        if (part < 2) loop.run(add);
      }
      loop.globals().gain += late_gain;
      return true;
    });
  };
  for (const int place : {0, 1, 2}) {
    for (const std::int64_t late_gain : {0, 1}) {
      Job whole(lasting(place, 4, late_gain));
      whole.finish();
      Job job(lasting(place, 2, late_gain));
      job.finish();
      const auto extend = [&] { job.amend(lasting(place, 4, late_gain)); };
      if (place == 1 || (place == 2 && late_gain > 0)) {
        EXPECT_THAT(extend, throws_error("left out"));
        continue;
      }
      extend();
      job.engine = lasting(place, 4, late_gain);  // As on another node, which replays.
      job.finish();
      EXPECT_EQ(job.output.back(), whole.output.back()) << place;
    }
  }
}

TEST_F(TimeLoop, NorALineOrASnapshot) {
  for (const bool is_snapshot : {false, true}) {
    for (const bool comes_first : {false, true}) {
      const auto lasting = [=, this](std::uint64_t end) {
        return engine([=, this](Loop<Globals>& loop) {
          const auto tell = [&] { is_snapshot ? loop.snapshot(u) : loop.emit("row"); };
          loop.run(add);
          if (comes_first) tell();
          if (loop.iteration() >= end) return loop.run(measure), false;
          if (!comes_first) tell();
          return true;
        });
      };
      Job job(lasting(2));
      job.finish();
      const auto extend = [&] { job.amend(lasting(4)); };
      if (comes_first) {
        EXPECT_NO_THROW(extend());
      } else {
        EXPECT_THAT(extend, throws_error("left out"));
      }
    }
  }
}

TEST_F(TimeLoop, NorAChangeToANumberBesideOneThatTheReportChanged) {
  const auto lasting = [this](std::uint64_t end) {
    return engine([=, this](Loop<Globals>& loop) {
      const bool is_last = loop.run(add).iteration() >= end;
      if (is_last) loop.run(measure);
      loop.globals().rounds +=
          is_last ? std::int64_t{1} << 32 : 1;  // As if it were two of 32 bits.
      return !is_last;
    });
  };
  Job job(lasting(2));
  job.finish();
  EXPECT_THAT([&] { job.amend(lasting(4)); }, throws_error("left out"));
}

TEST_F(TimeLoop, OtherGlobalsWithTheSameEndAddNoIteration) {
  const auto with_gain = [this](std::int64_t gain) {
    return engine([=, this](Loop<Globals>& loop) {
      loop.globals().gain = gain;
      return loop.run(add).iteration() < 2;
    });
  };
  Job job(with_gain(1));
  job.finish();
  EXPECT_THAT([&] { job.amend(with_gain(2)); }, throws_error("last iteration otherwise"));
}

TEST_F(TimeLoop, AnotherClosingReportAddsNoIteration) {
  Job job(engine([this](Loop<Globals>& loop) { return loop.run(add).run(measure), false; }));
  job.finish();
  const auto silent = engine([this](Loop<Globals>& loop) { return loop.run(add), false; });
  EXPECT_THAT([&] { job.amend(silent); }, throws_error("last iteration otherwise"));
}

TEST_F(TimeLoop, NorIfEachProgramChangesAnotherHalfOfANumber) {
  detail::definition_of(program).final_globals = FinalGlobals::kMustAgree;
  const auto counting = [this](std::int64_t stride) {
    return engine([=, this](Loop<Globals>& loop) {
      loop.run(add).globals().rounds += stride;
      return false;
    });
  };
  Job job(counting(std::int64_t{1} << 40));
  job.finish();
  EXPECT_THAT([&] { job.amend(counting(1)); }, throws_error("other globals"));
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
}  // namespace bellows::grid
