// An amended program takes over the loop: as if the job had not stopped, or not at all.

#include "support/time_loop.hpp"

namespace bellows::grid::loop_tests {
namespace {

using ::testing::ElementsAre;
using enum Takeover::Globals;

class Amending : public TimeLoop {
 protected:
  /// For the engines that are made from now on.
  void choose(Takeover::Globals whose) { detail::definition_of(program).takeover.globals = whose; }
};

TEST_F(Amending, AJobThatStoppedAnywhereGoesOnAsIfItHadNot) {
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

TEST_F(Amending, AnAmendmentLeavesTheGlobalsOfTheIterationUnderWay) {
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
  EXPECT_THAT([&] { run.amend(engine(with_gain(100))); }, throws_error("old-globals"));
  choose(kOld);
  run.amend(engine(with_gain(100)));
  while (run.decision.phase) {
    run.engine = engine(with_gain(100));
    run.advance();
  }
  EXPECT_THAT(run.output, ElementsAre("3", "303"));
}

TEST_F(Amending, AShortLastTimeStepIsNotTakenForAWholeOne) {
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
  EXPECT_THAT([&] { run.amend(engine(until(30))); }, throws_error("old-globals"));
  choose(kOld);
  run.amend(engine(until(30)));
  run.finish();
  EXPECT_THAT(run.output, ElementsAre("10=10", "13=13", "23=23", "30=30"));
}

TEST_F(Amending, AJobThatIsExtendedLosesNoLineAndRepeatsNone) {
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

TEST_F(Amending, NorDoesOneWhoseBodyHadReturnedHalfWay) {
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

TEST_F(Amending, NoLineIsLostToAnotherThatDiffersInItsNumbersOrItsAlphabet) {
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

TEST_F(Amending, NewKernelsRewriteNoGlobalsOfAFinishedJobUnasked) {
  for (const auto rule : {kNew, kOld, kMustAgree}) {
    for (const bool runs_more : {false, true}) {
      choose(rule);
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
      const bool is_refused = rule == kMustAgree || (rule == kOld && runs_more);
      if (is_refused) {
        EXPECT_THAT([&] { job.amend(counting(3, 2)); }, throws_error("other globals"));
        continue;
      }
      job.amend(counting(3, 2));
      EXPECT_EQ(job.globals().gain, rule == kOld ? 1 : 7);
      job.engine = counting(3, 2);  // As on another node, which replays.
      job.finish();
      EXPECT_EQ(job.globals().rounds, rule == kNew ? 6 : 103);
    }
  }
}

TEST_F(Amending, GlobalsThatWereMadeReadyForOnePhaseGoToNoOther) {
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
        if (is_elsewhere) {
          choose(after == add ? kOld : kMustAgree);
          EXPECT_THAT([&] { job.amend(solving(sweeps)); }, throws_error("stop it elsewhere"));
        } else {
          choose(kMustAgree);
          job.amend(solving(sweeps));
          job.finish();
          EXPECT_EQ(job.globals().rounds, 1);
        }
      }
    }
  }
}

TEST_F(Amending, AJobThatIsAmendedMidwayLosesNoLineAndRepeatsNone) {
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

TEST_F(Amending, TheRestOfAnIterationThatTheEndCutShortIsNotLeftOutUnasked) {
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
    choose(kMustAgree);
    Job job(lasting(3));
    job.finish();
    EXPECT_THAT([&] { job.amend(lasting(9)); }, throws_error("old-globals"));
    choose(kOld);
    job.amend(lasting(9));
    job.finish();
    EXPECT_EQ(job.globals().rounds, 9);
  }
}

TEST_F(Amending, AClosingReportCostsAnExtendedJobNoPartOfAnIteration) {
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
        EXPECT_THAT(extend, throws_error("old-globals"));
        continue;
      }
      extend();
      job.engine = lasting(place, 4, late_gain);  // As on another node, which replays.
      job.finish();
      EXPECT_EQ(job.output.back(), whole.output.back()) << place;
    }
  }
}

TEST_F(Amending, NorALineOrASnapshot) {
  for (const bool comes_first : {false, true}) {
    const auto lasting = [=, this](std::uint64_t end) {
      return engine([=, this](Loop<Globals>& loop) {
        const auto tell = [&] { loop.snapshot(u), loop.emit(std::to_string(loop.iteration())); };
        loop.run(add);
        if (comes_first) tell();
        if (loop.iteration() >= end) return loop.run(measure), false;
        if (!comes_first) tell();
        return true;
      });
    };
    Job whole(lasting(4));
    whole.finish();
    Job job(lasting(2));
    job.finish();
    job.amend(lasting(2));
    job.amend(lasting(4));
    EXPECT_EQ(job.decision.snapshots.size(), comes_first ? 0 : 1);
    job.finish();
    EXPECT_EQ(job.output, whole.output);
  }
}

TEST_F(Amending, NorAChangeToANumberBesideOneThatTheReportChanged) {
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
  EXPECT_THAT([&] { job.amend(lasting(4)); }, throws_error("other globals"));
}

TEST_F(Amending, OtherGlobalsWithTheSameEndAddNoIteration) {
  const auto with_gain = [this](std::int64_t gain) {
    return engine([=, this](Loop<Globals>& loop) {
      loop.globals().gain = gain;
      return loop.run(add).iteration() < 2;
    });
  };
  Job job(with_gain(1));
  job.finish();
  EXPECT_THAT([&] { job.amend(with_gain(2)); }, throws_error("with other globals"));
}

TEST_F(Amending, AnotherClosingReportAddsNoIteration) {
  Job job(engine([this](Loop<Globals>& loop) { return loop.run(add).run(measure), false; }));
  job.finish();
  const auto silent = engine([this](Loop<Globals>& loop) { return loop.run(add), false; });
  EXPECT_THAT([&] { job.amend(silent); },
              throws_error("cannot take over at step 2", "with other phases"));
}

TEST_F(Amending, NorIfEachProgramChangesAnotherHalfOfANumber) {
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

TEST_F(Amending, AShorterTimeStepWithTheSameEndAddsNoIteration) {
  const auto stepping = [this](std::int64_t stride) {
    return engine(
        [=, this](Loop<Globals>& loop) { return (loop.run(add).globals().rounds += stride) < 6; });
  };
  Job job(stepping(2));
  job.finish();
  EXPECT_THAT([&] { job.amend(stepping(1)); }, throws_error("other globals"));
}

TEST_F(Amending, AClockIsNotRewrittenInsideAnIteration) {
  const auto stepping = [this](std::int64_t stride) {
    return engine([=, this](Loop<Globals>& loop) {
      loop.run(add).globals().rounds += stride;
      return loop.run(measure).iteration() < 1;
    });
  };
  for (const auto whose : {kOld, kNew}) {
    choose(kMustAgree);
    Job job(stepping(100));
    job.advance();
    EXPECT_THAT([&] { job.amend(stepping(1)); }, throws_error("old-globals", "new-globals"));
    choose(whose);
    job.amend(stepping(1));
    job.finish();
    EXPECT_EQ(job.globals().rounds, whose == kOld ? 101 : 2);
  }
}

TEST_F(Amending, AClosingReportMayUseThePhaseThatAnIterationBeginsWith) {
  const auto lasting = [this](std::uint64_t end) {
    return engine([=, this](Loop<Globals>& loop) {
      if (loop.iteration() >= end) return loop.run(measure), false;
      loop.globals().gain = loop.run(measure).result(total);
      return loop.run(add), true;
    });
  };
  Job whole(lasting(4));
  whole.finish();
  Job job(lasting(2));
  job.finish();
  job.amend(lasting(4));
  job.finish();
  EXPECT_EQ(job.decision.globals, whole.decision.globals);
}

struct Pair {
  bool is_named = false;
  bool are_alike = true;
  bool is_swapped = false;
  bool is_said_to_be_in_order = false;
};

/// Keeps the difference of two reductions, 7, which it declares and lists in either order.
std::shared_ptr<const Engine> differing(const Pair& pair, std::uint64_t steps) {
  Program<double> program({.extent = {4}});
  detail::definition_of(program).takeover.are_reductions_in_order = pair.is_said_to_be_in_order;
  program.field<int>("u");
  const auto name = [&](const char* name) { return pair.is_named ? name : ""; };
  Reduction<double> high;
  if (pair.is_swapped) high = program.max<double>(name("high"));
  const auto low =
      pair.are_alike ? program.max<double>(name("low")) : program.min<double>(name("low"));
  if (!pair.is_swapped) high = program.max<double>(name("high"));
  const auto kernel = [=](auto& tile) { tile.reduce(low, 1), tile.reduce(high, 8); };
  program.start(kernel);
  const Phase measure = program.phase("measure")
                            .reduces(pair.is_swapped ? high : low, pair.is_swapped ? low : high)
                            .kernel(kernel);
  const Phase rest = program.phase("rest").kernel([](auto&) {});
  program.loop([=](auto& loop) {
    if (loop.iteration() == 0 && loop.result(high) != 8) throw Error("the start's are swapped");
    loop.run(measure).run(rest);
    loop.globals() = loop.result(high) - loop.result(low);
    return loop.step() < steps;
  });
  return engine_of(program.definition());
}

/// The difference after the first iteration, if the job is amended after `step` of its two.
double amended_difference(const Pair& before, const Pair& after, Step step) {
  SerialRun run(differing(before, 2));
  for (Step done = 0; done < step; ++done) run.advance();
  Decision next =
      differing(after, 4)->take_over(step, run.decision().globals, run.decision().trail);
  // As on another node, which replays.
  if (step == 1) next = differing(after, 4)->decide(2, *next.phase, next.globals, next.trail, {});
  return detail::from_bytes<double>(next.globals);
}

TEST(AmendingReductions, EachResultGoesToTheOneOfItsNameOrItsKind) {
  for (const Step step : {1, 2}) {
    EXPECT_EQ(amended_difference({.is_named = true}, {.is_named = true, .is_swapped = true}, step),
              7);
    for (const bool is_named : {false, true}) {
      EXPECT_EQ(
          amended_difference({.are_alike = false},
                             {.is_named = is_named, .are_alike = false, .is_swapped = true}, step),
          7);
    }
  }
}

TEST(AmendingReductions, TwoOfAKindWithoutNamesNeedTheUsersWord) {
  for (const Step step : {1, 2}) {
    for (const Pair after : {Pair{}, Pair{.is_swapped = true}, Pair{.is_named = true}}) {
      EXPECT_THAT([&] { amended_difference({}, after, step); },
                  throws_error("--unchecked reductions"));
    }
    EXPECT_EQ(amended_difference({}, {.is_named = true, .is_said_to_be_in_order = true}, step), 7);
  }
}

TEST(AmendingReductions, NamesAreUniqueText) {
  for (const char* const second : {"mass", "\xff"}) {
    Program program({.extent = {4}});
    program.field<int>("u");
    program.sum<double>("mass");
    program.max<double>(3, second);
    program.phase("p").kernel([](auto&) {});
    EXPECT_THAT([&] { engine_of(repeated(program, 1)); }, throws_error("named '"));
  }
}

}  // namespace
}  // namespace bellows::grid::loop_tests
