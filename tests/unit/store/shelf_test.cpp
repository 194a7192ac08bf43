#include "store/shelf/shelf.hpp"

#include <gmock/gmock.h>

#include <algorithm>
#include <deque>
#include <thread>

#include "base/hash.hpp"
#include "store/disk/posix_disk.hpp"
#include "support/fake_disk.hpp"
#include "support/temp_folder.hpp"

namespace bellows::store {
namespace {

using ::testing::ElementsAre;
using testing::EveryPoint;
using testing::FakeDisk;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

std::shared_ptr<const Blob> put(Shelf& shelf, char letter) {
  const Bytes bytes(100, letter);
  return shelf.put(Buffer::copy_of(bytes), hash_bytes(bytes));
}

TEST(Shelf, SpillsTheOldestAndLetsGoOfItsMemory) {
  const auto disk = std::make_shared<FakeDisk>();
  Shelf shelf(disk, 250);
  auto oldest = put(shelf, 'a');
  const Buffer memory = oldest->fetch();
  const std::array newer{put(shelf, 'b'), put(shelf, 'c')};
  EXPECT_FALSE(memory.is_shared());
  EXPECT_EQ(shelf.bytes_in_memory(), 200);
  EXPECT_EQ(shelf.bytes_on_disk(), 100);
  EXPECT_EQ(oldest->fetch().text(), Bytes(100, 'a'));

  disk->on_call = [] { ADD_FAILURE() << "dropping a blob must not touch the disk"; };
  oldest.reset();
  disk->on_call = nullptr;
  shelf.sweep();
  EXPECT_EQ(shelf.bytes_on_disk(), 0);
  EXPECT_THAT(disk->list("spill"), ElementsAre());
}

TEST(Shelf, SmallFramesDoNotWaitForTheRoomThatComingTilesNeed) {
  Shelf shelf(std::make_shared<FakeDisk>(), 5000);
  std::vector<std::shared_ptr<const Blob>> blobs(50);
  for (auto& copy : blobs) copy = put(shelf, 'a');
  shelf.reserve(4000);
  for (int frames = 0; frames < 40; ++frames) {
    blobs.push_back(shelf.put_live(Buffer::copy_of("f"), hash_bytes("f")));
    EXPECT_LE(shelf.bytes_in_memory(), 5000);
  }
  EXPECT_LE(shelf.bytes_on_disk(), 200);
  shelf.make_room();
  EXPECT_LE(shelf.bytes_in_memory(), 1000);
}

TEST(Shelf, RoomIsMadeAheadByTheBytesThatComeFromOthers) {
  Shelf shelf(std::make_shared<FakeDisk>(), 6000);
  std::vector<std::shared_ptr<const Blob>> blobs(50);
  for (auto& copy : blobs) copy = put(shelf, 'a');
  shelf.expect({}, 5000);
  shelf.keep_room(true);
  const Bytes cells(100, 'p');
  blobs.push_back(shelf.put_pinned(resident_blob(Buffer::copy_of(cells), hash_bytes(cells))));
  EXPECT_EQ(shelf.bytes_on_disk(), 0);
  for (int frames = 0; frames < 40; ++frames)
    blobs.push_back(shelf.put(Buffer::copy_of("f"), hash_bytes("f")));
  EXPECT_EQ(shelf.bytes_on_disk(), 100);
  shelf.keep_room(false);
}

TEST(Shelf, SmallFramesLeaveTheDiskToAThreadThatIsSpilling) {
  Shelf shelf(std::make_shared<FakeDisk>(), 30000);
  std::vector<std::shared_ptr<const Blob>> blobs(310);
  for (auto& copy : blobs) copy = put(shelf, 'a');
  for (int frames = 1; frames <= 1000; ++frames) {
    blobs.push_back(shelf.put_live(Buffer::copy_of("f"), hash_bytes("f")));
    EXPECT_LE(shelf.bytes_in_memory(), 30100);
    EXPECT_TRUE(frames > 50 || shelf.bytes_on_disk() == 1000);
  }
}

TEST(Shelf, ALiveFrameWaitsForTheRoomThatASaveHasTaken) {
  Shelf shelf(std::make_shared<FakeDisk>(), 0);
  shelf.limit_disk(100, "it is full");
  std::shared_ptr<const Blob> copy;
  int sleeps = 0;
  shelf.sleep_by([&](Seconds) {
    if (++sleeps == 3) copy.reset();
    EXPECT_THROW(put(shelf, 'b'), NoRoom);
  });
  copy = put(shelf, 'a');
  const Bytes cells(100, 'f');
  const auto store = [&] { return shelf.put_live(Buffer::copy_of(cells), hash_bytes(cells)); };
  const auto frame = store();
  EXPECT_EQ(frame->fetch().text(), cells);
  EXPECT_EQ(sleeps, 3);

  EXPECT_THROW(store(), NoRoom);
  const int in_vain = sleeps;
  EXPECT_THROW(store(), NoRoom);
  EXPECT_EQ(sleeps, in_vain);
}

TEST(Shelf, MakesRoomAheadOfTimeForThePinsOfTheNextSave) {
  Shelf shelf(std::make_shared<FakeDisk>(), 350);
  const std::array blobs{put(shelf, 'a'), put(shelf, 'b'), put(shelf, 'c')};
  EXPECT_EQ(shelf.claim(100), nullptr);
  shelf.expect({{100, 4}}, 200);
  EXPECT_EQ(shelf.lacking_bytes(), 150);
  shelf.make_some_room();
  EXPECT_EQ(shelf.lacking_bytes(), 0);
  EXPECT_EQ(shelf.bytes_in_memory(), 100);
  auto claims = std::vector{shelf.claim(100), shelf.claim(100)};
  EXPECT_THAT(claims, ::testing::Each(::testing::NotNull()));
  EXPECT_EQ(shelf.claim(100), nullptr);
  claims.pop_back();
  EXPECT_NE(shelf.claim(100), nullptr);
}

TEST(Shelf, ASpillRemovesSomeOfADroppedSavesFilesButNotAll) {
  Shelf shelf(std::make_shared<FakeDisk>(), 0);
  std::vector<std::shared_ptr<const Blob>> blobs;
  for (int i = 0; i < 10; ++i) blobs.push_back(put(shelf, 'a'));
  blobs = {};
  const auto next = put(shelf, 'b');
  EXPECT_EQ(shelf.bytes_on_disk(), 900);
  shelf.sweep(3);
  EXPECT_EQ(shelf.bytes_on_disk(), 600);
}

TEST(Shelf, MakesRoomForLiveTiles) {
  Shelf shelf(std::make_shared<FakeDisk>(), 250);
  const std::array blobs{put(shelf, 'a'), put(shelf, 'b')};
  shelf.reserve(100);
  shelf.make_room();
  EXPECT_EQ(shelf.bytes_in_memory(), 100);
  shelf.reserve(1000);
  shelf.make_room();
  EXPECT_EQ(shelf.bytes_in_memory(), 0);
}

TEST(Shelf, NamesADamagedFile) {
  const auto disk = std::make_shared<FakeDisk>();
  Shelf shelf(disk, 0);
  const auto blob = put(shelf, 'a');
  const std::string path = "spill/" + disk->list("spill").at(0);
  disk->contents(path)[5] = 'b';
  EXPECT_THAT([&] { blob->fetch(); }, ThrowsMessage<Error>(HasSubstr(path)));
}

TEST(Shelf, AFileThatIsGoneIsDamage) {
  const auto disk = std::make_shared<FakeDisk>();
  Shelf shelf(disk, 0);
  const auto blob = put(shelf, 'a');
  disk->remove("spill");
  EXPECT_THROW(blob->fetch(), Damage);
}

TEST(Shelf, ASpillThatIsRefusedLateDoesNotCount) {
  for (const bool at_close : {true, false}) {
    const auto disk = std::make_shared<FakeDisk>();
    Shelf shelf(disk, 100);
    const auto held = put(shelf, 'a');
    disk->refuses_at_close = at_close;
    disk->remote = disk->refuses_at_sync = !at_close;
    EXPECT_THROW(put(shelf, 'b'), NoRoom);
    EXPECT_EQ(shelf.bytes_on_disk(), 0);
    EXPECT_EQ(held->fetch().text(), Bytes(100, 'a'));
  }
}

TEST(Shelf, BlobsOutliveItBesideAnotherShelf) {
  const auto disk = std::make_shared<FakeDisk>();
  const auto old = put(*std::make_unique<Shelf>(disk, 0), 'a');
  Shelf shelf(disk, 0);
  EXPECT_EQ(put(shelf, 'b')->fetch().text(), Bytes(100, 'b'));
  EXPECT_EQ(old->fetch().text(), Bytes(100, 'a'));
}

TEST(Shelf, AFailingDiskLosesNothingAndKeepsTheBudget) {
  EveryPoint::play([](const std::shared_ptr<FakeDisk>& disk, EveryPoint& point) {
    Shelf shelf(disk, 100);
    auto held = put(shelf, 'a');
    point.fail_once();
    try {
      put(shelf, 'b');
    } catch (const Error&) {
      EXPECT_EQ(shelf.bytes_in_memory(), 100);
    }
    point.stop();
    EXPECT_EQ(held->fetch().text(), Bytes(100, 'a'));
    held.reset();
    shelf.sweep();
    EXPECT_EQ(shelf.bytes_in_memory() + shelf.bytes_on_disk(), 0);
    EXPECT_THAT(disk->list("spill"), ElementsAre());
  });
}

TEST(Shelf, ABlobCanBeFetchedAndDroppedWhileItSpills) {
  EveryPoint::play([](const std::shared_ptr<FakeDisk>& disk, EveryPoint& point) {
    Shelf shelf(disk, 100);
    auto spilling = put(shelf, 'a');
    point.once(
        [&] { EXPECT_EQ(std::exchange(spilling, nullptr)->fetch().text(), Bytes(100, 'a')); });
    const auto kept = put(shelf, 'b');
    point.stop();
    spilling.reset();
    shelf.sweep();
    EXPECT_EQ(shelf.bytes_in_memory(), 100);
    EXPECT_THAT(disk->list("spill"), ElementsAre());
  });
}

TEST(Shelf, ServesManyThreads) {
  const testing::TempFolder scratch;
  Shelf shelf(posix_disk(scratch.path()), 1000);
  std::vector<std::jthread> threads;
  for (const char letter : {'a', 'b', 'c', 'd'}) {
    threads.emplace_back([&shelf, letter] {
      std::deque<std::shared_ptr<const Blob>> held;
      for (int i = 0; i < 300; ++i) {
        held.push_back(put(shelf, letter));
        EXPECT_EQ(held.front()->fetch().text(), Bytes(100, letter));
        if (held.size() > 8) held.pop_front();
      }
    });
  }
  threads.clear();
  shelf.sweep();
  EXPECT_EQ(shelf.bytes_in_memory() + shelf.bytes_on_disk(), 0);
}

}  // namespace
}  // namespace bellows::store
