#include "store/publish/publisher.hpp"

#include <gmock/gmock.h>

#include <map>

#include "store/disk/files.hpp"
#include "store/history/history.hpp"
#include "store/history/segment.hpp"
#include "store/publish/inspection.hpp"
#include "store/publish/staging.hpp"
#include "support/fake_disk.hpp"
#include "wire/output.hpp"

namespace bellows::store {
namespace {

using ::testing::ElementsAre;
using testing::EveryPoint;
using testing::FakeDisk;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using DiskPtr = std::shared_ptr<FakeDisk>;
using Files = std::map<std::string, Bytes>;
using enum Publisher::Round;

/// Writes a job's history, and stages its files.
class Story {
 public:
  explicit Story(DiskPtr disk) : disk_(std::move(disk)) { begin_term(); }

  std::uint64_t begin_term() {
    writer_ = open_history(disk_, {++term_, {1, "host:1"}});
    return term_;
  }

  void tell(const char* kind, Step step, wire::Event event = {}) {
    event.set_event(kind);
    event.set_step(step);
    event.set_serial(++serial_);
    writer_->append({&event, 1}, true);
  }

  void append(Step step, const std::string& name, const Bytes& bytes) {
    tell(wire::kAppend, step, carrying(name, bytes));
  }

  void replace(Step step, const std::string& name, const Bytes& bytes) {
    tell(wire::kReplace, step, carrying(name, bytes));
  }

  wire::Event staged(Step step, const std::string& name, const Bytes& bytes) {
    FakeDisk node;
    node.create("draft")->append(bytes);
    wire::Event record;
    record.set_file(name);
    Staging().stage(node, "draft", *disk_, step, ++tag_, record);
    return record;
  }

  void stage(Step step, const std::string& name, const Bytes& bytes) {
    tell(wire::kReplace, step, staged(step, name, bytes));
  }

  void begin() {
    append(1, "log", "one\n");
    replace(1, "small", "first");
    stage(1, "dump/large", "FIRST");
    replace(1, "mixed", "small");
  }

  void go_on() {
    append(2, "log", Bytes("t\0o\xff\n", 5));
    append(2, "logs/late", "two\n");
    stage(2, "dump/large", "LATER");
    stage(2, "mixed", "LARGE");
    replace(3, "small", "third");
    stage(3, "dump/large", "THIRD");
    stage(3, "dump/3", "THREE");
    append(3, "log", "three\n");
  }

 private:
  static wire::Event carrying(const std::string& name, const Bytes& bytes) {
    wire::Event record;
    record.set_file(name);
    record.set_bytes(bytes.size());
    record.set_data(bytes);
    return record;
  }

  DiskPtr disk_;
  std::unique_ptr<HistoryWriter> writer_;
  std::uint64_t term_ = 0;
  std::uint64_t tag_ = 0;
  std::uint64_t serial_ = 0;
};

const Files kAtStepOne{
    {"log", "one\n"}, {"small", "first"}, {"dump/large", "FIRST"}, {"mixed", "small"}};
const Files kAtStepThree{{"log", Bytes("one\nt\0o\xff\nthree\n", 15)},
                         {"logs/late", "two\n"},
                         {"small", "third"},
                         {"dump/large", "THIRD"},
                         {"dump/3", "THREE"},
                         {"mixed", "LARGE"}};

/// No file of these tests is empty.
Files files_in(FakeDisk& disk, const std::string& folder = "files", const std::string& above = "") {
  Files files;
  for (const std::string& name : disk.list(folder)) {
    const std::string path = fmt::format("{}/{}", folder, name);
    if (disk.size(path) > 0) files[above + name] = disk.contents(path);
    files.merge(files_in(disk, path, above + name + '/'));
  }
  return files;
}

bool succeeds(Publisher& publisher) try {
  publisher.catch_up();
  return true;
} catch (const Error&) {
  return false;
}

Publisher::Report take_over(const DiskPtr& disk, Publisher::Round round = kRoutine) {
  const std::uint64_t term = read_head(*disk).value().term + 1;
  open_history(disk, {term, {1, "host:1"}});
  return Publisher(disk, term).catch_up(round);
}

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
  story.begin_term();
  story.tell("amended", 4);
  EXPECT_THAT(take_over(disk).refusal, IsEmpty());
  EXPECT_EQ(files_in(*disk), kAtStepThree);
}

TEST_F(Published, AnInspectionFindsEachChangedFile) {
  EXPECT_THAT(inspect_files(*disk, true, [] {}).changed, IsEmpty());
  for (const char* path : {"files/log", "files/small", "files/dump/3"})
    disk->contents(path)[1] ^= 1;
  disk->contents("files/logs/late") += "more";
  disk->remove("files/mixed");
  const Inspection found = inspect_files(*disk, true, [] {});
  EXPECT_THAT(found.changed, ElementsAre("files/dump/3", "files/log", "files/small"));
  EXPECT_THAT(found.missing, ElementsAre("files/mixed"));
  EXPECT_THAT(inspect_files(*disk, false, [] {}).changed, ElementsAre("files/log"));
}

}  // namespace
}  // namespace bellows::store
