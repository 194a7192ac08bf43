// What the loop writes through the door comes out once, wherever another takes the loop over.

#include "grid/drafts.hpp"

#include <fmt/format.h>

#include <map>

#include "grid/loop/time_loop.hpp"
#include "support/drafts_in_memory.hpp"
#include "support/time_loop.hpp"
#include "wire/output.hpp"

namespace bellows::grid::loop_tests {
namespace {

using ::testing::ElementsAre;

class Door : public loop_tests::TimeLoop {
 protected:
  Door() { draft_maker = DraftInMemory::make; }
  ~Door() override { draft_maker = nullptr; }

  /// One log is open across supersteps, and another is written twice between two.
  Body logging(std::uint64_t iterations) {
    return [=, this](Loop<Globals>& loop) {
      if (loop.iteration() == 0) write(loop.append("short"), "heading;");
      const std::string open = loop.append("long");
      for (int stage = 0; stage < 3; ++stage) {
        loop.run(add);
        files[open].bytes += fmt::format("{};", loop.step());
        write(loop.append("short"), fmt::format("{}", loop.step()));
        write(loop.append("short"), ";");
      }
      files[open].is_open = false;
      return loop.iteration() + 1 < iterations;
    };
  }

  /// A helper writes the iteration's number, and is done after so many of its three supersteps.
  Body helped(int done_after) {
    return [=, this](Loop<Globals>& loop) {
      const std::string path = loop.append("log");
      for (int stage = 0; stage <= 3; ++stage) {
        if (stage == done_after) write(path, fmt::format("{};", loop.iteration()));
        if (stage < 3) loop.run(add);
      }
      return loop.iteration() < 1;
    };
  }

  static Bytes log_of(const Job& job) {
    Bytes log;
    for (const std::string& line : job.output) log += wire::event_of(line).data();
    return log;
  }

  static void expect_two_iterations(const Job& job) {
    std::map<std::string, Bytes> logs;
    for (const std::string& line : job.output)
      logs[wire::event_of(line).file()] += wire::event_of(line).data();
    EXPECT_EQ(logs["long"], "1;2;3;4;5;6;");
    EXPECT_EQ(logs["short"], "heading;1;2;3;4;5;6;");
  }
};

TEST_F(Door, AReplayAtEverySuperstepRepeatsNoAppend) {
  Job job(engine(logging(2)));
  while (job.decision.phase) {
    job.engine = engine(logging(2));
    job.advance();
  }
  expect_two_iterations(job);
}

TEST_F(Door, NorDoesAnAmendmentAnywhere) {
  for (Step stop = 0; stop <= 6; ++stop) {
    for (const bool has_finished : {false, true}) {
      program.stop_after(has_finished ? stop : 1000);
      Job job(engine(logging(has_finished && stop <= 3 ? 1 : 2)));
      job.output = job.decision.output;
      while (job.step < stop) job.advance();
      program.stop_after(1000);
      job.amend(engine(logging(2)));
      job.finish();
      SCOPED_TRACE(stop);
      expect_two_iterations(job);
    }
  }
}

TEST_F(Door, AHelpersDraftComesOnceHoweverAReplayIsTimed) {
  for (int first = 0; first <= 3; ++first) {
    for (int second = 0; second <= 3; ++second) {
      for (Step moves_at = 1; moves_at < 6; ++moves_at) {
        Job job(engine(helped(first)));
        while (job.step < moves_at) job.advance();
        job.engine = engine(helped(second));
        job.finish();
        EXPECT_EQ(log_of(job), "0;1;") << first << ' ' << second << ' ' << moves_at;
      }
    }
  }
}

TEST_F(Door, AHelpersDraftIsHandedInAtAStopAndNotAgainAfterIt) {
  program.stop_after(5);
  Job job(engine(helped(1)));
  job.finish();
  EXPECT_EQ(log_of(job), "0;1;");
  program.stop_after(1000);
  job.amend(engine(helped(3)));
  job.finish();
  EXPECT_EQ(log_of(job), "0;1;");
}

TEST_F(Door, AHelpersDraftIsHandedInAtTheFirstSuperstepAtWhichItIsClosed) {
  Job job(engine(helped(2)));
  job.advance();
  EXPECT_EQ(log_of(job), "");
  EXPECT_TRUE(job.decision.awaits_drafts);
  job.advance();
  EXPECT_EQ(log_of(job), "0;");
  EXPECT_FALSE(job.decision.awaits_drafts);
}

TEST_F(Door, AHelpersReplacementDoesNotUndoALaterOne) {
  Drafts drafts;
  const std::string slow = drafts.open(FileKind::kReplace, "name");
  write(drafts.open(FileKind::kReplace, "name"), "new");
  EXPECT_EQ(wire::event_of(drafts.collect(1, 100, Drafts::Occasion::kSuperstep).at(0)).data(),
            "new");
  files[slow] = {"old", false, true};
  EXPECT_THAT(drafts.collect(2, 100), ElementsAre());
}

TEST_F(Door, AnEarlierReplacementIsGivenUpAsALaterOneIsHandedIn) {
  Drafts drafts;
  const std::string slow = drafts.open(FileKind::kReplace, "name", Drafts::Asking{});
  write(drafts.open(FileKind::kReplace, "name", Drafts::Asking{}), "new");
  std::vector<std::string> kinds;
  for (const auto& line : drafts.collect(1, 100, Drafts::Occasion::kSuperstep))
    kinds.push_back(wire::event_of(line).event());
  EXPECT_THAT(kinds, ElementsAre(wire::kDraftWaits, wire::kReplace, wire::kDraftUnused));
  write(slow, "old");
  EXPECT_THAT(drafts.collect(2, 100), ElementsAre());
}

TEST_F(Door, TwoRunsTakeTheSameCourseWhateverTheirHelpersPace) {
  Job quick(engine(helped(1)));
  quick.advance();
  Job slow(engine(helped(2)));
  slow.advance();
  EXPECT_NE(quick.decision.trail, slow.decision.trail);
  EXPECT_TRUE(is_same_course(quick.decision, slow.decision));
}

TEST_F(Door, AnAmendedProgramsOwnLogMayBeOpenWhereItTakesOver) {
  Job job(engine([this](Loop<Globals>& loop) {
    write(loop.append("long"), "early;");
    loop.run(add).run(add).run(add).run(add);
    return false;
  }));
  job.advance();
  job.advance();
  job.amend(engine([this](Loop<Globals>& loop) {
    const std::string open = loop.run(add).append("long");
    loop.run(add).run(add).run(add);
    write(open, "late;");
    return false;
  }));
  job.finish();
  EXPECT_EQ(log_of(job), "early;late;");
}

TEST_F(Door, AnAmendedProgramReplacesWhatTheJobEndedWith) {
  const auto ending = [this](const Bytes& result) {
    return engine([=, this](Loop<Globals>& loop) {
      write(loop.run(add).replace("result"), result);
      return false;
    });
  };
  Job job(ending("wrong"));
  job.finish();
  job.amend(ending("right"));
  EXPECT_EQ(wire::event_of(job.output.back()).data(), "right");
}

TEST_F(Door, ReplacementsAreStagedOnceTheyAreLargeOrMany) {
  Drafts drafts;
  for (const std::size_t bytes : {20'000, 600, 600, 100})
    write(drafts.open(FileKind::kReplace, "name"), Bytes(bytes, 'x'));
  write(drafts.open(FileKind::kAppend, "log"), Bytes(20'000, 'x'));
  std::vector<std::size_t> carried;
  for (const std::string& line : drafts.collect(1, 1000))
    carried.push_back(wire::event_of(line).data().size());
  EXPECT_THAT(carried, ElementsAre(0, 600, 0, 100, 20'000));
}

TEST_F(Door, AShadowIsComparedByItsLinesAndNotByItsFiles) {
  const auto hash = [](const Bytes& line, const Bytes& contents) {
    Drafts drafts;
    write(drafts.open(FileKind::kAppend, "log"), contents);
    return Partial(0, {}, {line, drafts.collect(1, 0).at(0)}).hash();
  };
  EXPECT_EQ(hash("line", "12:00"), hash("line", "12:01"));
  EXPECT_NE(hash("line", "12:00"), hash("other", "12:00"));
}

}  // namespace
}  // namespace bellows::grid::loop_tests
