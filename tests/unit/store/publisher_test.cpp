#include "store/publish/publisher.hpp"

#include <gmock/gmock.h>

#include "publishing_story.hpp"
#include "store/disk/files.hpp"
#include "store/history/history.hpp"
#include "store/history/segment.hpp"
#include "store/publish/inspection.hpp"
#include "store/publish/staging.hpp"
#include "support/fake_disk.hpp"
#include "wire/output.hpp"

namespace bellows::store::story {
namespace {

using ::testing::ElementsAre;
using testing::EveryPoint;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using enum Publisher::Round;

/// Fails `publisher` at the run's point. Then it goes on, or a successor does, after a power cut.
void expect_all_ways_on(const DiskPtr& disk, EveryPoint& point, Publisher& publisher,
                        const Files& wanted) {
  point.fail_once();
  succeeds(publisher);
  point.stop();
  for (unsigned seed = 0; seed < 4; ++seed) {
    const DiskPtr rebooted = disk->after_power_cut(seed);
    take_over(rebooted);
    EXPECT_EQ(files_in(*rebooted->after_power_cut(0)), wanted) << seed;
  }
  publisher.catch_up();
  EXPECT_EQ(files_in(*disk), wanted);
}

TEST(Publisher, MayBeInterruptedAtEveryStep) {
  EveryPoint::play([](const DiskPtr& disk, EveryPoint& point) {
    Story story(disk);
    Publisher publisher(disk, 1);
    story.begin();
    publisher.catch_up();
    ASSERT_EQ(files_in(*disk), kAtStepOne);
    story.go_on();
    expect_all_ways_on(disk, point, publisher, kAtStepThree);
  });
}

TEST(Publisher, ThatIsDeposedAtAnyStepSpoilsNothing) {
  EveryPoint::play([](const DiskPtr& disk, EveryPoint& point) {
    Story story(disk);
    Publisher deposed(disk, 1);
    story.begin();
    point.once([&] {
      const std::uint64_t term = story.begin_term();
      story.go_on();
      Publisher(disk, term).catch_up();
    });
    succeeds(deposed);
    if (!point.stop()) return;
    succeeds(deposed);
    EXPECT_EQ(files_in(*disk), kAtStepThree);
  });
}

TEST(Publisher, NorIfItsSuccessorTakesBackWhatItWasPublishing) {
  for (const int kind : {0, 1, 2}) {
    const bool is_rewinding = kind > 0;
    EveryPoint::play([=](const DiskPtr& disk, EveryPoint& point) {
      disk->has_hard_links = kind < 2;
      Story story(disk);
      Publisher deposed(disk, 1);
      story.begin();
      deposed.catch_up();
      story.go_on();
      if (is_rewinding) {
        deposed.catch_up();
        story.tell("superseded", 1);
      }
      point.once([&] {
        const std::uint64_t term = story.begin_term();
        story.tell("superseded", 1);
        story.append(2, "log", "another line\n");
        story.stage(3, "dump/3", "OTHER");
        Publisher(disk, term).catch_up();
      });
      succeeds(deposed);
      if (!point.stop()) return;
      Files wanted = kAtStepOne;
      wanted["log"] += "another line\n";
      wanted["dump/3"] = "OTHER";
      EXPECT_EQ(files_in(*disk), wanted);
    });
  }
}

TEST(Publisher, AnAmendmentLeavesTheFilesAsTheyWereAtItsStep) {
  EveryPoint::play([](const DiskPtr& disk, EveryPoint& point) {
    Story story(disk);
    Publisher publisher(disk, 1);
    story.begin();
    publisher.catch_up();
    story.go_on();
    publisher.catch_up();
    story.tell("amended", 1);
    story.append(2, "log", "new\n");
    Files wanted = kAtStepOne;
    wanted["log"] += "new\n";
    expect_all_ways_on(disk, point, publisher, wanted);
    Files aside = kAtStepThree;
    aside["log"].erase(0, 4);
    EXPECT_EQ(files_in(*disk, "superseded-files/1"), aside);
  });
}

TEST(Publisher, SoItDoesHoweverFarThePublishingHadCome) {
  for (const bool had_begun : {false, true}) {
    EveryPoint::play([=](const DiskPtr& disk, EveryPoint& point) {
      Story story(disk);
      Publisher publisher(disk, 1);
      story.begin();
      if (had_begun) publisher.catch_up();
      story.go_on();
      point.fail_once();
      succeeds(publisher);
      point.stop();
      story.tell("amended", 1);
      take_over(disk);
      EXPECT_EQ(files_in(*disk), kAtStepOne);
    });
  }
}

TEST(Publisher, KeepsAFileWhoseRecordTheSaveThatTheJobGoesBackToStillHolds) {
  EveryPoint::play([](const DiskPtr& disk, EveryPoint& point) {
    Story story(disk);
    Publisher publisher(disk, 1);
    const wire::Event opening = story.staged(0, "opening", "LARGE");
    story.tell(wire::kReplace, 1, opening);
    publisher.catch_up();
    story.tell("amended", 0);
    expect_all_ways_on(disk, point, publisher, {});
    story.tell(wire::kReplace, 1, opening);
    take_over(disk);
    EXPECT_EQ(files_in(*disk), (Files{{"opening", "LARGE"}}));
  });
}

class Published : public ::testing::Test {
 protected:
  Published() {
    story.begin();
    publisher.catch_up();
    story.go_on();
    publisher.catch_up();
  }

  DiskPtr disk = std::make_shared<FakeDisk>();
  Story story{disk};
  Publisher publisher{disk, 1};
};

TEST_F(Published, AnEarlierVersionStaysOnlyWhileTheJobMayGoBackToIt) {
  disk->create("checkpoints/1-1-1/manifest");
  story.tell("saved", 3);
  publisher.catch_up();
  EXPECT_THAT(disk->list("staged"), ElementsAre("1-1-2", "progress"));
  EXPECT_EQ(disk->contents("staged/1-1-2"), "FIRST");
  disk->remove("checkpoints");
  publisher.catch_up();
  EXPECT_THAT(disk->list("staged"), ElementsAre("progress"));
}

TEST_F(Published, AFinishedJobKeepsThoseOfItsOlderCheckpoints) {
  disk->create("checkpoints/1-1-1/manifest");
  publisher.catch_up(kLast);
  EXPECT_THAT(disk->list("staged"), ElementsAre("1-1-2", "progress"));
}

TEST_F(Published, WhatARepeatHasStagedGoesOnceACheckpointIsBeyondIt) {
  for (const char* name : {"staged/2-90", "staged/3-91"}) disk->create(name);
  story.tell("saved", 3);
  story.tell("checkpoint", 3);
  publisher.catch_up();
  EXPECT_THAT(disk->list("staged"), ElementsAre("3-91", "progress"));
  publisher.catch_up(kLast);
  EXPECT_THAT(disk->list("staged"), ElementsAre("progress"));
}

TEST_F(Published, ALogIsRebuiltButARemovedDumpIsLeftSo) {
  disk->contents("files/log").resize(2);
  disk->remove("files/logs");
  disk->remove("files/small");
  story.append(4, "log", "four\n");
  EXPECT_THAT(publisher.catch_up().notes, ElementsAre(HasSubstr("files/log "), HasSubstr("late")));
  Files wanted = kAtStepThree;
  wanted["log"] += "four\n";
  wanted.erase("small");
  EXPECT_EQ(files_in(*disk), wanted);
}

TEST_F(Published, WhatOthersHaveAddedToALogIsSetAside) {
  disk->contents("files/log") += "summary\n";
  EXPECT_THAT(take_over(disk).notes, ElementsAre(HasSubstr("superseded-files/foreign/log.15")));
  EXPECT_EQ(files_in(*disk), kAtStepThree);
  EXPECT_EQ(disk->contents("superseded-files/foreign/log.15"), "summary\n");
}

TEST_F(Published, WithoutItsProgressItComesToTheSame) {
  story.tell("amended", 2);
  story.stage(3, "dump/large", "AGAIN");
  story.append(3, "log", "again\n");
  publisher.catch_up();
  const Files wanted = files_in(*disk);
  disk->contents(kProgressFile)[3] ^= 1;
  take_over(disk);
  EXPECT_EQ(files_in(*disk), wanted);
}

TEST_F(Published, AStopWritesALostNoteAgain) {
  const std::optional<Progress> noted = read_progress(*disk);
  disk->remove(kProgressFile);
  publisher.catch_up(kThorough);
  EXPECT_EQ(read_progress(*disk), noted);
}

TEST_F(Published, DamageToTheHistoryShiftsNoLog) {
  Bytes& history = disk->contents(list_segments(*disk).front().path());
  history[history.find("append")] ^= 1;
  story.append(4, "log", "four\n");
  take_over(disk);
  EXPECT_EQ(disk->contents("files/log"), kAtStepThree.at("log") + "four\n");
}

TEST_F(Published, ANameKeepsItsKindUntilTheJobIsAmended) {
  story.replace(4, "log", "x");
  story.append(4, "small", "x");
  story.stage(4, "dump", "x");
  story.append(4, "log/below", "x");
  story.replace(4, "../settings.json", "x");
  EXPECT_THAT(publisher.catch_up().refusal, HasSubstr("'log' both with append() and replace()"));
  EXPECT_EQ(files_in(*disk), kAtStepThree);
  EXPECT_EQ(
      files_in(*disk, "superseded-files/refused"),
      (Files{{"4-13/log", "x"}, {"4-14/small", "x"}, {"4-15/dump", "x"}, {"4-16/log/below", "x"}}));
  EXPECT_THAT(take_over(disk).refusal, HasSubstr("'log'"));
  story.begin_term();
  story.tell("amended", 4);
  EXPECT_THAT(take_over(disk).refusal, IsEmpty());
  EXPECT_EQ(files_in(*disk), kAtStepThree);
}

Files flaws_of(FakeDisk& disk, const InspectionTerms& terms = {}) {
  constexpr std::array kNames{"behind", "longer", "changed", "removed", "lacking", "stray"};
  Files flaws;
  for (const Flaw& flaw : inspect_files(disk, terms))
    flaws[flaw.name] = kNames.at(static_cast<std::size_t>(flaw.kind));
  return flaws;
}

TEST_F(Published, AnInspectionFindsEachChangedFileWithOrWithoutTheNote) {
  EXPECT_THAT(flaws_of(*disk), IsEmpty());
  for (const char* path : {"files/log", "files/small", "files/dump/3"})
    disk->contents(path)[1] ^= 1;
  disk->contents("files/logs/late") += "more";
  disk->remove("files/mixed");
  Files wanted{{"dump/3", "changed"},
               {"log", "changed"},
               {"small", "changed"},
               {"logs/late", "longer"},
               {"mixed", "removed"}};
  EXPECT_EQ(flaws_of(*disk), wanted);
  EXPECT_EQ(flaws_of(*disk, {.is_running = true}), wanted);
  disk->remove(kProgressFile);
  wanted["mixed"] = "lacking";
  EXPECT_EQ(flaws_of(*disk), wanted);
}

TEST_F(Published, AnInspectionFindsWhatIsNotPublishedYet) {
  story.append(4, "log", "four\n");
  story.stage(4, "dump/large", "FOURTH");
  story.stage(4, "dump/4", "FOUR");
  disk->remove("staged/4-7");
  EXPECT_EQ(flaws_of(*disk),
            (Files{{"log", "behind"}, {"dump/large", "behind"}, {"dump/4", "lacking"}}));
}

TEST_F(Published, AFileThatIsInTheWayIsSetAside) {
  for (const std::string name : {"new-log", "new-small", "new-large"})
    disk->create("files/" + name)->append("the user's");
  story.append(4, "new-log", "the");
  story.replace(4, "new-small", "small");
  story.stage(4, "new-large", "LARGE");
  publisher.catch_up();
  EXPECT_EQ(disk->contents("files/new-log"), "the");
  EXPECT_EQ(files_in(*disk, "superseded-files/foreign"), (Files{{"new-log.0", "the user's"},
                                                                {"new-small.0", "the user's"},
                                                                {"new-large.0", "the user's"}}));
}

TEST_F(Published, SettingAsideTakesAFreeName) {
  for (const char* remark : {"first", "second", "third"}) {
    disk->contents("files/log") += remark;
    publisher.catch_up(kThorough);
  }
  EXPECT_EQ(files_in(*disk, "superseded-files/foreign"),
            (Files{{"log.15", "first"}, {"log.15.again", "second"}, {"log.15.again-2", "third"}}));
}

TEST_F(Published, AStopMendsWhatHasBeenChangedInPlace) {
  disk->contents("files/log")[0] = '\0';
  disk->contents("files/small") = "THIRD";
  EXPECT_THAT(publisher.catch_up(kThorough).shortfall, IsEmpty());
  EXPECT_EQ(files_in(*disk), kAtStepThree);
  EXPECT_EQ(disk->contents("superseded-files/foreign/small.0"), "THIRD");
  disk->contents("files/dump/3") = "three";
  EXPECT_THAT(publisher.catch_up(kLast).shortfall, HasSubstr("files/dump/3 lacks"));
  EXPECT_EQ(disk->contents("files/dump/3"), "three");
}

TEST_F(Published, WhatIsAddedToALogThatARewindHasCutIsKept) {
  const auto held = disk->patch("files/log");
  story.tell("amended", 1);
  publisher.catch_up();
  held->write_at(15, "remark");
  EXPECT_EQ(files_in(*disk), kAtStepOne);
  EXPECT_EQ(disk->contents("superseded-files/uncut/log"), kAtStepThree.at("log") + "remark");
}

TEST(Publisher, SoItIsOnADiskWithNoHardLinksHoweverMuchIsCut) {
  for (const Step step : {0, 1}) {
    const DiskPtr disk = std::make_shared<FakeDisk>();
    disk->has_hard_links = false;
    Story story(disk);
    Publisher publisher(disk, 1);
    story.begin();
    story.go_on();
    publisher.catch_up();
    const auto held = disk->patch("files/log");
    story.tell("amended", step);
    publisher.catch_up();
    held->write_at(15, "remark");
    EXPECT_EQ(files_in(*disk), step == 0 ? Files() : kAtStepOne);
    EXPECT_EQ(files_in(*disk, "superseded-files/uncut")["log"], kAtStepThree.at("log") + "remark");
  }
}

TEST_F(Published, ALogsOtherNameKeepsWhatItHas) {
  disk->link("files/log", "backup");
  story.append(4, "log", "four\n");
  publisher.catch_up();
  EXPECT_EQ(disk->contents("backup"), kAtStepThree.at("log"));
  EXPECT_EQ(disk->contents("files/log"), kAtStepThree.at("log") + "four\n");
}

TEST_F(Published, ADamagedVersionIsOwedUntilAReplayStagesIt) {
  story.stage(4, "mixed", "LATER");
  disk->contents("staged/4-6")[0] ^= 1;
  EXPECT_THAT(publisher.catch_up().notes, ElementsAre(HasSubstr("files/mixed lacks")));
  EXPECT_THAT(take_over(disk, kLast).shortfall, HasSubstr("its version of step 4"));
  EXPECT_EQ(files_in(*disk), kAtStepThree);
  story.staged(4, "mixed", "LATER");
  EXPECT_THAT(take_over(disk, kLast).shortfall, IsEmpty());
  EXPECT_EQ(disk->contents("files/mixed"), "LATER");
}

TEST_F(Published, OrUntilTheUserDoesWithoutIt) {
  story.stage(4, "dump/4", "FOUR");
  disk->remove("staged/4-6");
  EXPECT_THAT(publisher.catch_up(kLast).shortfall, HasSubstr("files/dump/4"));
  wire::Event loss;
  loss.set_file("dump/4");
  story.tell(kFileLost, 4, loss);
  EXPECT_THAT(take_over(disk, kLast).shortfall, IsEmpty());
  EXPECT_THAT(flaws_of(*disk), IsEmpty());
}

TEST_F(Published, WithoutSavesACheckpointEndsTheNeedForEarlierVersions) {
  story.tell("step", 3);
  story.tell("checkpoint", 3);
  publisher.catch_up();
  EXPECT_THAT(disk->list("staged"), ElementsAre("progress"));
}

TEST_F(Published, SoDoesTheCoordinatorsWordThatNoneWillBeMade) {
  publisher.catch_up(kRoutine, {.points = {2}, .settled = 3});
  EXPECT_THAT(disk->list("staged"), ElementsAre("2-2-3", "progress"));
  publisher.catch_up(kRoutine, {.settled = 3});
  EXPECT_THAT(disk->list("staged"), ElementsAre("progress"));
}

TEST_F(Published, AVersionThatAReplayHasStagedServesItsCheckpoint) {
  story.stage(9, "mixed", "NINTH");
  story.tell("saved", 9);
  publisher.catch_up();
  story.tell("rollback", 0);
  story.staged(2, "mixed", "LARGE");
  disk->create("checkpoints/5-1-1/manifest");
  story.tell("checkpoint", 5);
  publisher.catch_up();
  story.tell("amended", 5);
  EXPECT_THAT(publisher.catch_up(kThorough).shortfall, IsEmpty());
  EXPECT_EQ(files_in(*disk), kAtStepThree);
}

TEST_F(Published, ARestoredJobGetsWhatTheCopyMissedAndLosesWhatCameLater) {
  disk->remove("files/small");
  disk->remove("files/dump/3");
  disk->create("files/dump/40")->append("later");
  disk->create("files/dump/notes")->append("the user's");
  EXPECT_THAT(publisher.mend_restored().shortfall, HasSubstr("files/dump/3 lacks"));
  Files wanted = kAtStepThree;
  wanted.erase("dump/3");
  wanted["dump/notes"] = "the user's";
  EXPECT_EQ(files_in(*disk), wanted);
  EXPECT_EQ(disk->contents("superseded-files/foreign/dump/40.0"), "later");
}

TEST_F(Published, DamageToItsLastRecordsChangesNoFile) {
  story.tell("step", 4);
  story.append(4, "log", "four\n");
  story.replace(4, "small", "fourth");
  publisher.catch_up();
  story.tell("step", 5);
  const Files before = files_in(*disk);
  Bytes& history = disk->contents(list_segments(*disk).front().path());
  history[history.rfind("replace")] ^= 1;
  EXPECT_THAT(take_over(disk, kThorough).notes, IsEmpty());
  EXPECT_EQ(files_in(*disk), before);
}

TEST_F(Published, ANoteOfFormatFiveChangesNoFile) {
  const Progress now = read_progress(*disk).value();
  disk->contents(kProgressFile) =
      with_checksum(fmt::format(R"({{"segment":"{}","offset":{},"rewinds":0,"refusal":"",)"
                                R"("logs":{{"log":15,"logs/late":4}}}})",
                                now.place.segment, now.place.offset),
                    kProgressFile);
  disk->remove("files/dump/3");
  const Publisher::Report report = take_over(disk, kThorough);
  EXPECT_THAT(report.notes, IsEmpty());
  EXPECT_EQ(read_progress(*disk).value().logs, now.logs);
}

}  // namespace
}  // namespace bellows::store::story
