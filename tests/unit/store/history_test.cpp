#include "store/history/history.hpp"

#include <gmock/gmock.h>

#include <numeric>

#include "store/history/history_reader.hpp"
#include "store/history/segment.hpp"
#include "support/fake_disk.hpp"

namespace bellows::store {
namespace {

using ::testing::AnyOf;
using ::testing::ElementsAre;
using testing::EveryPoint;
using testing::FakeDisk;
using DiskPtr = std::shared_ptr<FakeDisk>;
using Steps = std::vector<Step>;

wire::Event event(const char* kind, Step step) {
  wire::Event result;
  result.set_event(kind);
  result.set_step(step);
  return result;
}

/// Each superstep is an `output` and a `step`, which must stay together.
std::vector<wire::Event> supersteps(const Steps& steps) {
  std::vector<wire::Event> events;
  for (const Step step : steps) {
    events.push_back(event("output", step));
    events.push_back(event("step", step));
  }
  return events;
}

std::unique_ptr<HistoryWriter> open(const DiskPtr& disk, std::uint64_t term, NodeId id = 7) {
  return open_history(disk, {term, {id, "host:1"}});
}

/// A coordinator that logs the superstep after the last one that it inherits.
void take_over(const DiskPtr& disk, std::uint64_t term) {
  if (const auto writer = open(disk, term, term)) {
    writer->append(supersteps({writer->inherited().last_step.value_or(0) + 1}), true);
  }
}

class Follower {
 public:
  explicit Follower(DiskPtr disk) : disk_(std::move(disk)), reader_(*disk_) {}

  const Steps& read() {
    std::optional<Step> output;
    reader_.read_new([&](std::string_view line) {
      const wire::Event parsed = parse_event(line).value();
      EXPECT_EQ(output, parsed.event() == "step" ? std::optional(parsed.step()) : std::nullopt);
      if (parsed.event() == "step") steps_.push_back(parsed.step());
      output = parsed.event() == "output" ? std::optional(parsed.step()) : std::nullopt;
    });
    EXPECT_EQ(output, std::nullopt);
    return steps_;
  }

  void skip() { reader_.skip_to_end(); }

 private:
  DiskPtr disk_;
  HistoryReader reader_;
  Steps steps_;
};

Steps read(const DiskPtr& disk) {
  return Follower(disk).read();
}

Steps one_to(std::size_t last) {
  Steps steps(last);
  std::iota(steps.begin(), steps.end(), 1);
  return steps;
}

TEST(History, CarriesTheSummaryAcrossGapsInTerms) {
  const auto disk = std::make_shared<FakeDisk>();
  EXPECT_EQ(read_head(*disk), std::nullopt);
  auto commit = event("resize_commit", 3);
  commit.set_version(9);
  commit.set_layout(2);
  commit.set_resize(4);
  open(disk, 1)->append(std::array{commit, event("step", 8), event("step", 6), event("saved", 5),
                                   event("checkpoint", 4), event("rollback", 5)},
                        false);
  open(disk, 4);
  const auto writer = open(disk, 11, 99);
  EXPECT_EQ(writer->inherited(), (Summary{9, 2, 4, 8, 5, 4, std::nullopt, 0, 5}));
  writer->append(std::array{event("rollback", 4)}, false);
  EXPECT_EQ(summarise(*disk), (Summary{9, 2, 4, 8, std::nullopt, 4, std::nullopt, 0, 4}));
  const Head head = read_head(*disk).value();
  EXPECT_EQ(std::tie(head.term, head.coordinator.id, head.coordinator.address),
            std::tuple(11, 99, "host:1"));
}

TEST(History, GoesOnAfterASegmentThatIsGoneForGoodAndMissesIt) {
  const auto disk = std::make_shared<FakeDisk>();
  const auto writer = open(disk, 1);
  writer->append(supersteps({1, 2}), true);
  const std::string path = list_segments(*disk).back().path();
  disk->remove(path);
  writer->append(supersteps({3}), true);
  take_over(disk, 2);
  EXPECT_THAT(read(disk), ElementsAre(3, 4));
  EXPECT_THAT(find_damage(*disk), ElementsAre(::testing::Field(&HistoryDamage::path, path)));
}

TEST(History, MissesABeginningThatWentWithItsWriter) {
  const auto disk = std::make_shared<FakeDisk>();
  take_over(disk, 2);
  EXPECT_TRUE(find_damage(*disk).empty());
  disk->remove(list_segments(*disk).back().path());
  open(disk, 3)->append(supersteps({2}), true);
  EXPECT_EQ(find_damage(*disk).size(), 1);
}

TEST(History, MissesWhatWasEmptiedUnderItsWriter) {
  const auto disk = std::make_shared<FakeDisk>();
  const auto writer = open(disk, 1);
  writer->append(supersteps({1, 2}), true);
  const std::string path = list_segments(*disk).back().path();
  std::ranges::fill(disk->contents(path), '\0');
  writer->append(supersteps({3}), true);
  EXPECT_THAT(read(disk), ElementsAre(3));
  EXPECT_THAT(find_damage(*disk), ElementsAre(::testing::Field(&HistoryDamage::path, path)));
}

TEST(History, LosesNothingToASuccessorThatReadsBadly) {
  for (const std::size_t every : {64, 100'000}) {
    const auto disk = std::make_shared<FakeDisk>();
    take_over(disk, 1);
    take_over(disk, 2);
    disk->on_read = [=](Bytes& bytes) {
      for (std::size_t back = 9; back <= bytes.size(); back += every)
        bytes[bytes.size() - back] ^= 1;
    };
    EXPECT_THROW(open(disk, 2, 2), Error);
    EXPECT_THROW(open(disk, 3), Error);
    disk->on_read = nullptr;
    take_over(disk, 4);
    EXPECT_EQ(read(disk), one_to(3));
  }
}

TEST(History, WritesASpoiltBatchAgain) {
  const auto disk = std::make_shared<FakeDisk>();
  const auto writer = open(disk, 1);
  Bytes& file = disk->contents(list_segments(*disk).back().path());
  const std::size_t at = file.size() + 20;
  disk->on_call = [&] {
    if (file.size() > at) file[at] = '#';
  };
  EXPECT_THROW(writer->append(supersteps({1}), true), Error);
  writer->append(supersteps({1, 2}), true);
  EXPECT_EQ(read(disk), one_to(2));
}

TEST(History, RepeatsNoBatchThatOnlyLooksSpoilt) {
  const auto disk = std::make_shared<FakeDisk>();
  const auto writer = open(disk, 1);
  disk->on_read = [](Bytes& bytes) { bytes.at(20) ^= 1; };
  EXPECT_THROW(writer->append(supersteps({1}), true), Error);
  EXPECT_THROW(writer->append(supersteps({1}), true), Error);
  disk->on_read = nullptr;
  writer->append(supersteps({1, 2}), true);
  EXPECT_EQ(read(disk), one_to(2));
}

TEST(History, RefusesEarlierTermsAndRivalsWithoutSilencingTheWriter) {
  const auto disk = std::make_shared<FakeDisk>();
  const auto writer = open(disk, 5);
  EXPECT_EQ(open(disk, 4), nullptr);
  EXPECT_EQ(open(disk, 5, 8), nullptr);
  writer->append(supersteps({1}), false);
  EXPECT_THAT(read(disk), ElementsAre(1));
  EXPECT_FALSE(writer->is_deposed());
  open(disk, 6);
  EXPECT_TRUE(writer->is_deposed());
}

TEST(History, OfTwoRivalsInOneTermAtMostOneWrites) {
  EveryPoint::play([](const DiskPtr& disk, EveryPoint& point) {
    std::unique_ptr<HistoryWriter> rival;
    point.once([&] { rival = open(disk, 1, 8); });
    const auto writer = open(disk, 1, 7);
    point.stop();
    ASSERT_NE(writer == nullptr, rival == nullptr);
    (writer ? writer : rival)->append(supersteps({1}), false);
    EXPECT_THAT(read(disk), ElementsAre(1));
  });
}

TEST(History, ReadersNeverSeeWhatASlowSuccessorCutsOff) {
  EveryPoint::play([](const DiskPtr& disk, EveryPoint& point) {
    const auto deposed = open(disk, 1);
    deposed->append(supersteps({1}), false);
    Follower follower(disk);
    point.once([&] {
      deposed->append(supersteps({2, 3}), false);
      follower.read();
      deposed->append(supersteps({4, 5}), false);
      follower.read();
    });
    take_over(disk, 2);
    point.stop();
    EXPECT_EQ(follower.read(), read(disk));
    EXPECT_THAT(read(disk), AnyOf(one_to(2), one_to(6)));
  });
}

TEST(History, ReadersHoldBackABatchThatASuccessorMayHaveMissed) {
  EveryPoint::play([](const DiskPtr& disk, EveryPoint& point) {
    const auto deposed = open(disk, 1);
    deposed->append(supersteps({1}), false);
    // The successor has read the predecessor, and stalls before it writes its header.
    std::unique_ptr<Disk::Writer> successor;
    Bytes header;
    point.once([&] {
      successor = disk->create(Segment{2, 0, 8}.path());
      const std::string sealed = Segment{1, 0, 7}.path();
      const Batch last = last_batch(*disk, whole(*disk, sealed)).value();
      header = close_batch(header_line({"", {sealed, last.end}}), last.summary);
    });
    deposed->append(supersteps({2}), false);
    if (!point.stop()) return;
    deposed->append(supersteps({3}), false);
    Follower follower(disk);
    follower.read();
    successor->append(header);
    EXPECT_EQ(follower.read(), read(disk));
  });
}

TEST(History, ASuccessorThatHasOnlyBegunHidesNothingThatWasShown) {
  const auto disk = std::make_shared<FakeDisk>();
  open(disk, 1)->append(supersteps({1}), true);
  EXPECT_THAT(read(disk), ElementsAre(1));
  disk->create(Segment{.term = 2, .coordinator = 8}.path());
  EXPECT_THAT(read(disk), ElementsAre(1));
}

TEST(History, ASuccessorCountsOnTheBatchThatReadersHoldBack) {
  const auto disk = std::make_shared<FakeDisk>();
  const auto died_before_vouching = disk->create(Segment{1, 0, 7}.path());
  died_before_vouching->append(close_batch(header_line({}), {}));
  died_before_vouching->append(close_batch(event_json(event("step", 1)) + '\n', {.last_step = 1}));
  disk->create(Segment{.term = 2, .coordinator = 8}.path());  // The disk took no header.
  EXPECT_EQ(summarise(*disk).last_step, std::nullopt);
  EXPECT_EQ(summarise(*disk, Extent::kWritten).last_step, 1);
  EXPECT_EQ(open(disk, 3)->inherited().last_step, 1);
}

TEST(History, ALateBatchMayLandAtAnyPointOfARead) {
  EveryPoint::play([](const DiskPtr& disk, EveryPoint& point) {
    const auto deposed = disk->create(Segment{1, 0, 7}.path());
    deposed->append(close_batch(header_line({}), {}));
    point.once([&] {
      open(disk, 2);
      deposed->append(close_batch(event_json(event("step", 1)) + '\n', {}));
    });
    EXPECT_THAT(read(disk), ElementsAre());
  });
}

TEST(History, OpenersMayOvertakeEachOtherAtAnyPoint) {
  for (const auto& terms : {std::pair(2, 3), std::pair(3, 2)}) {
    EveryPoint::play([&](const DiskPtr& disk, EveryPoint& point) {
      take_over(disk, 1);
      Follower follower(disk);
      point.once([&] {
        follower.read();
        take_over(disk, terms.second);
        follower.read();
      });
      take_over(disk, terms.first);
      point.stop();
      EXPECT_EQ(follower.read(), read(disk));
      EXPECT_THAT(read(disk), AnyOf(one_to(2), one_to(3)));
    });
  }
}

TEST(History, TakeoversMayHappenAtAnyPointOfARead) {
  EveryPoint::play([](const DiskPtr& disk, EveryPoint& point) {
    take_over(disk, 1);
    take_over(disk, 2);
    Follower follower(disk);
    point.once([&] { take_over(disk, 3); });
    follower.read();
    const bool taken_over = point.stop();
    EXPECT_EQ(follower.read(), one_to(taken_over ? 3 : 2));
  });
}

TEST(History, APowerCutAtAnyPointKeepsWhatWasSynced) {
  const auto disk = std::make_shared<FakeDisk>();
  Step synced = 0;
  const auto check = [&] {
    for (unsigned seed = 0; seed < 16; ++seed) {
      const auto after = disk->after_power_cut(seed);
      take_over(after, 9);
      const Steps steps = read(after);
      ASSERT_GT(steps.size(), synced);
      ASSERT_EQ(steps, one_to(steps.size()));
    }
  };
  disk->on_call = check;
  for (const int term : {1, 2, 3}) {
    const auto writer = open(disk, term);
    writer->append(supersteps({synced + 1}), false);
    writer->append(supersteps({synced + 2}), true);
    synced += 2;
    check();
  }
}

TEST(History, APowerCutAtAnyPointKeepsWhatAFollowerWasTold) {
  const auto disk = std::make_shared<FakeDisk>();
  Follower follower(disk);
  disk->on_call = [&] {
    const Steps told = follower.read();
    const auto after = disk->after_power_cut(0);
    ASSERT_EQ(read(after), told);
    take_over(after, 9);
    ASSERT_GT(read(after).size(), told.size());
  };
  Step step = 0;
  for (const int term : {1, 2, 3}) {
    const auto writer = open(disk, term);
    for (int i = 0; i < 2; ++i) writer->append(supersteps({++step}), false);
  }
}

TEST(History, AFileServersPowerCutKeepsWhatAFollowerElsewhereWasTold) {
  const auto disk = std::make_shared<FakeDisk>();
  disk->remote = true;
  Follower follower(disk);
  const auto writer = open(disk, 1);
  disk->on_call = [&] {
    const Steps told = follower.read();
    const auto after = disk->after_power_cut(0);
    take_over(after, 9);
    ASSERT_GT(read(after).size(), told.size());
  };
  for (Step step = 1; step <= 3; ++step) writer->append(supersteps({step}), false);
  EXPECT_EQ(read(disk->after_power_cut(0)), one_to(3));
}

TEST(History, AFailedOpenCanBeRepeated) {
  EveryPoint::play([](const DiskPtr& disk, EveryPoint& point) {
    take_over(disk, 1);
    point.fail_once();
    try {
      open(disk, 2, 2);
    } catch (const Error&) {
      EXPECT_TRUE(point.stop());
    }
    point.stop();
    take_over(disk, 2);
    EXPECT_EQ(read(disk), one_to(2));
  });
}

TEST(History, EventsAppendedAgainAfterAFailureAppearOnce) {
  for (const Step step : {9, 10}) {  // The fake disk tears odd and even lengths differently.
    EveryPoint::play([&](const DiskPtr& disk, EveryPoint& point) {
      const auto writer = open(disk, 1);
      Follower follower(disk);
      point.fail_once();
      try {
        writer->append(supersteps({step}), true);
        return;
      } catch (const Error&) {
        follower.read();
      }
      writer->append(supersteps({step, 11}), true);
      EXPECT_THAT(follower.read(), ElementsAre(step, 11));
      EXPECT_THAT(read(disk), ElementsAre(step, 11));
    });
  }
}

TEST(History, AFlippedBitLosesOneBatchAtMost) {
  const auto disk = std::make_shared<FakeDisk>();
  for (const int term : {1, 2, 3}) take_over(disk, term);
  for (const Segment& segment : list_segments(*disk)) {
    for (char& byte : disk->contents(segment.path())) {
      byte ^= 1;
      EXPECT_GE(read(disk).size(), 2);
      byte ^= 1;
    }
  }
}

TEST(History, ATakeoverReadsOnlyTheEnd) {
  const auto disk = std::make_shared<FakeDisk>();
  const auto writer = open(disk, 1);
  for (Step step = 1; step <= 20'000; ++step) writer->append(supersteps({step}), false);
  int calls = 0;
  disk->on_call = [&] { ++calls; };
  EXPECT_EQ(open(disk, 2)->inherited().last_step, 20'000);
  EXPECT_LE(calls, 12);
  EXPECT_EQ(read(disk), one_to(20'000));
}

TEST(History, AFinalStatusHoldsUntilTheNextTermBegins) {
  const auto disk = std::make_shared<FakeDisk>();
  const auto writer = open(disk, 1);
  writer->append(supersteps({1}), false);
  wire::JobStatus status;
  status.set_state(wire::SUSPENDED);
  writer->write_final_status(status);
  EXPECT_EQ(read_final_status(*disk->after_power_cut(0)).value().state(), wire::SUSPENDED);

  disk->create(Segment{2, 0, 8}.path());
  EXPECT_EQ(read_final_status(*disk), std::nullopt);
  EXPECT_EQ(read_head(*disk).value().term, 2);
  EXPECT_THAT(read(disk), ElementsAre(1));
}

/// In the first term it is the folder that the reader has found absent, and then the file.
TEST(History, AFinalStatusIsSeenByAClientThatRemembersItsAbsence) {
  const auto disk = std::make_shared<FakeDisk>();
  const auto read_over_nfs = [&] {
    disk->remembers_absences = true;
    auto status = read_final_status(*disk);
    disk->remembers_absences = false;
    return status;
  };
  for (const int term : {1, 2}) {
    const auto writer = open(disk, term);
    EXPECT_EQ(read_over_nfs(), std::nullopt);
    writer->write_final_status({});
    EXPECT_NE(read_over_nfs(), std::nullopt) << term;
  }
}

/// Whoever resumes the job removes it, which may be between any two of a reader's calls.
TEST(History, AFinalStatusThatIsRemovedAsItIsReadIsNoError) {
  for (int removed_at = 0, calls = 0; removed_at <= calls; ++removed_at) {
    const auto disk = std::make_shared<FakeDisk>();
    open(disk, 1)->write_final_status({});
    calls = 0;
    disk->on_call = [&] {
      if (calls++ == removed_at) disk->remove(final_status_path(1));
    };
    EXPECT_NO_THROW(read_final_status(*disk)) << removed_at;
  }
}

TEST(History, KeepsLayoutsWithTheirNames) {
  const auto disk = std::make_shared<FakeDisk>();
  const auto writer = open(disk, 1);
  wire::Record record;
  record.add_members()->mutable_info()->set_name("n0");
  for (const int number : {10, 9, 10}) {
    record.mutable_layout()->set_number(number);
    writer->keep_layout(record);
  }
  EXPECT_THAT(list_layouts(*disk), ElementsAre(9, 10));
  EXPECT_EQ(read_layout(*disk, 9).members(0).info().name(), "n0");
  EXPECT_THROW(read_layout(*disk, 8), Error);
}

TEST(History, KeepsTheRecentLayoutsAndAnEvenChoiceOfTheRest) {
  const auto disk = std::make_shared<FakeDisk>();
  const auto writer = open(disk, 1);
  wire::Record record;
  for (int number = 1; number <= 2000; ++number) {
    record.mutable_layout()->set_number(number);
    writer->keep_layout(record);
  }
  const auto kept = list_layouts(*disk);
  ASSERT_EQ(kept.size(), 500U);
  EXPECT_EQ(kept[0], 1U);
  EXPECT_EQ(kept[400], 1901U);
  for (std::size_t i = 1; i < kept.size(); ++i) EXPECT_LE(kept[i] - kept[i - 1], 10U);
}

TEST(History, AReaderThatSkipsToTheEndGetsOnlyWhatComesLater) {
  const auto disk = std::make_shared<FakeDisk>();
  Follower early(disk);
  early.skip();
  take_over(disk, 1);
  const auto writer = open(disk, 2);
  writer->append(supersteps({2}), true);
  Follower late(disk);
  late.skip();
  writer->append(supersteps({3}), true);
  take_over(disk, 3);
  EXPECT_THAT(early.read(), ElementsAre(1, 2, 3, 4));
  EXPECT_THAT(late.read(), ElementsAre(3, 4));
}

TEST(History, WhatAFailedSyncGaveUpIsWrittenAgain) {
  EveryPoint::play([](const DiskPtr& disk, EveryPoint& point) {
    const auto writer = open(disk, 1);
    writer->append(supersteps({1}), false);
    point.once([&] { disk->give_up_unsynced(); });
    try {
      writer->append(supersteps({2}), true);
    } catch (const Error&) {
      writer->append(supersteps({2}), true);
    }
    point.stop();
    EXPECT_EQ(read(disk->after_power_cut(0)), one_to(2));
    EXPECT_THAT(find_damage(*disk), ElementsAre());
  });
}

TEST(History, WhatADeadWritersFailedSyncGaveUpIsWrittenByItsSuccessor) {
  const auto disk = std::make_shared<FakeDisk>();
  const auto writer = open(disk, 1);
  for (const Step step : {1, 2}) writer->append(supersteps({step}), false);
  disk->give_up_unsynced();
  take_over(disk, 2);
  EXPECT_EQ(read(disk->after_power_cut(0)), one_to(3));
}

TEST(History, AnyFlippedBitThatCostsAnEventIsFound) {
  const auto disk = std::make_shared<FakeDisk>();
  for (const Step term : {1, 2}) {
    const auto writer = open(disk, term);
    for (const Step step : {2 * term - 1, 2 * term}) writer->append(supersteps({step}), true);
  }
  EXPECT_THAT(find_damage(*disk), ElementsAre());
  for (const Segment& segment : list_segments(*disk)) {
    for (char& byte : disk->contents(segment.path())) {
      byte ^= 1;
      EXPECT_TRUE(read(disk) == one_to(4) || !find_damage(*disk).empty());
      byte ^= 1;
    }
  }
}

TEST(History, DamageIsStillFoundOnceASuccessorHasSealedItOff) {
  const auto disk = std::make_shared<FakeDisk>();
  open(disk, 1)->append(supersteps({1}), true);
  Bytes& file = disk->contents(list_segments(*disk)[0].path());
  file[file.find("output")] ^= 1;
  take_over(disk, 2);
  EXPECT_EQ(find_damage(*disk).size(), 1);
}

TEST(History, ASegmentThatIsCutShortOrGoneIsFound) {
  const auto disk = std::make_shared<FakeDisk>();
  for (const int term : {1, 2}) take_over(disk, term);
  const std::string path = list_segments(*disk)[0].path();
  disk->contents(path).resize(disk->contents(path).size() - 9);
  EXPECT_EQ(find_damage(*disk).size(), 1);
  disk->remove(path);
  EXPECT_EQ(find_damage(*disk).size(), 1);
}

TEST(History, ADamagedFinalStatusIsToldByTheEvents) {
  const auto disk = std::make_shared<FakeDisk>();
  const auto writer = open(disk, 1);
  wire::Event end = event("failed", 7);
  end.set_why("the job was cancelled");
  writer->write_final_status({});
  writer->append(std::array{event("checkpoint", 5), end}, true);
  disk->contents(final_status_path(1))[0] ^= 1;
  const wire::JobStatus status = read_final_status(*disk).value();
  EXPECT_EQ(std::tuple(status.state(), status.outcome(), status.checkpoint_step()),
            std::tuple(wire::FAILED, end.why(), 5));
}

TEST(History, AWriterThatGarblesSpoilsNoEarlierBatch) {
  const auto disk = std::make_shared<FakeDisk>();
  const auto writer = open(disk, 1);
  writer->append(supersteps({1}), false);
  disk->on_write = [](Bytes& bytes) {
    if (bytes.size() > 20 && bytes[20] != 't') bytes[20] ^= 1;
  };
  for (int tried = 0; tried < 3; ++tried)
    EXPECT_THROW(writer->append(supersteps({2}), true), Error);
  disk->on_write = nullptr;
  take_over(disk, 2);
  EXPECT_EQ(read(disk), one_to(2));
  EXPECT_THAT(find_damage(*disk), ElementsAre());
}

}  // namespace
}  // namespace bellows::store
