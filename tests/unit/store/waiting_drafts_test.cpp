#include "store/history/waiting_drafts.hpp"

#include <gmock/gmock.h>

#include "store/history/history_reader.hpp"
#include "store/history/output_digests.hpp"
#include "support/fake_disk.hpp"
#include "wire/output.hpp"
#include "wire/trail.pb.h"

namespace bellows::store {
namespace {

wire::Event event(const char* kind, Step step) {
  wire::Event event;
  event.set_event(kind);
  event.set_step(step);
  return event;
}

wire::Event of_draft(const char* kind, std::uint64_t number, Step asked_at, Step step) {
  wire::Event made = event(kind, step);
  made.set_draft(number);
  made.set_asked_at(asked_at);
  if (step > asked_at) made.set_has_waited(true);
  return made;
}

TEST(WaitingDrafts, ARecordCountsOnceIfItIsWaitedForWhateverItsSuperstep) {
  WaitingDrafts drafts;
  drafts.include(of_draft(wire::kDraftWaits, 7, 1, 1));
  const wire::Event early = of_draft(wire::kAppend, 7, 1, 1);
  EXPECT_FALSE(drafts.is_repeat(early, true));
  drafts.include(early);
  EXPECT_TRUE(drafts.is_repeat(early, true));
  EXPECT_TRUE(drafts.is_repeat(of_draft(wire::kAppend, 7, 1, 9), false));
}

TEST(WaitingDrafts, ThoseThatAnOlderBellowsLeftOpenGoByTheirSupersteps) {
  WaitingDrafts drafts;
  for (const std::uint64_t number : {1, 2, 3}) {
    const wire::Event late = of_draft(wire::kAppend, number, 2, 9);
    EXPECT_FALSE(drafts.is_repeat(late, false));
    EXPECT_TRUE(drafts.is_repeat(late, true));
    drafts.include(late);
    drafts.include(of_draft(wire::kAppend, 10 + number, 9, 9));
  }
}

TEST(WaitingDrafts, ASuccessorInheritsThemAndAnyMoreGoByTheirSupersteps) {
  const auto disk = std::make_shared<testing::FakeDisk>();
  std::vector<wire::Event> events;
  for (std::uint64_t nth = 0; nth <= WaitingDrafts::kMost; ++nth)
    events.push_back(of_draft(wire::kDraftWaits, ~nth, 1, 1));
  open_history(disk, {1, {1, "host:1"}})->append(events, true);
  const WaitingDrafts drafts = open_history(disk, {2, {2, "host:2"}})->inherited().drafts;
  EXPECT_TRUE(drafts.awaits(of_draft(wire::kAppend, ~0ULL, 1, 1)));
  const wire::Event last = of_draft(wire::kAppend, events.back().draft(), 1, 5);
  EXPECT_FALSE(drafts.awaits(last));
  EXPECT_FALSE(drafts.is_repeat(last, false));
}

TEST(WaitingDrafts, AReplayThatSupersedesGoesOnFromThoseOfItsStep) {
  const auto disk = std::make_shared<testing::FakeDisk>();
  const wire::Event record = of_draft(wire::kAppend, 7, 1, 4);
  const std::vector events{of_draft(wire::kDraftWaits, 7, 1, 1), event("checkpoint", 2), record};
  const auto writer = open_history(disk, {1, {1, "host:1"}});
  writer->append(events, true);
  EXPECT_FALSE(read_output_digests(*disk).drafts_at(4).awaits(record));
  wire::Event superseded = event("superseded", 3);
  superseded.set_drafts(read_output_digests(*disk).drafts_at(3).text());
  writer->append({&superseded, 1}, true);
  EXPECT_TRUE(summarise(*disk).drafts.awaits(record));
}

TEST(WaitingDrafts, ACheckpointIsCorrectedUnlessTheHistoryCannotBeRead) {
  const auto disk = std::make_shared<testing::FakeDisk>();
  const std::vector events{of_draft(wire::kDraftWaits, 7, 1, 1), event("step", 4)};
  open_history(disk, {1, {1, "host:1"}})->append(events, true);
  const auto corrected = [&] {
    wire::Trail trail;
    trail.mutable_drafts();
    wire::Manifest manifest;
    manifest.mutable_cursor()->set_step(2);
    manifest.mutable_cursor()->set_trail(trail.SerializeAsString());
    list_waiting_drafts_as_logged(*disk, {&manifest, 1});
    trail.ParseFromString(manifest.cursor().trail());
    return trail.drafts().waiting_size();
  };
  EXPECT_EQ(corrected(), 1);
  disk->unreadable_folder = "events";
  EXPECT_EQ(corrected(), 0);
}

TEST(HistoryReader, GoesBackOnlyAboutAsFarAsItMust) {
  const auto disk = std::make_shared<testing::FakeDisk>();
  Step step = 0;
  for (const std::uint64_t term : {1, 2}) {
    const auto writer = open_history(disk, {term, {term, "host:1"}});
    while (step < 500 * term) writer->append(std::vector{event("step", ++step)}, false);
  }
  for (const Step wanted : {1, 400, 501, 900}) {
    HistoryReader reader(*disk);
    reader.go_back_until([=](const Summary& so_far) { return so_far.last_step < wanted; });
    Step first = step;
    reader.read_new_events([&](const wire::Event& one) { first = std::min(first, one.step()); });
    EXPECT_LE(first, wanted);
    EXPECT_LE(wanted - first, 150);
  }
}

}  // namespace
}  // namespace bellows::store
