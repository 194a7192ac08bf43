#include "store/disk/posix_disk.hpp"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <atomic>
#include <thread>

#include "base/check.hpp"
#include "store/disk/files.hpp"
#include "support/temp_folder.hpp"

namespace bellows::store {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

TEST(PosixDisk, CreatesExclusivelyAndReadsToTheEnd) {
  const testing::TempFolder folder;
  const auto disk = posix_disk(folder.path() / "job");
  EXPECT_THAT(disk->list("a"), ElementsAre());
  EXPECT_EQ(disk->size("a/b/file"), std::nullopt);
  disk->create("a/b/file")->append("hello");
  EXPECT_EQ(disk->create("a/b/file"), nullptr);
  EXPECT_EQ(disk->size("a/b/file"), 5);
  EXPECT_EQ(disk->read("a/b/file", 3, UINT64_MAX), "lo");
  EXPECT_EQ(disk->read("a/b/file", 9, 1), "");
}

TEST(PosixDisk, AFileThatIsReplacedMeanwhileIsReadWhole) {
  const testing::TempFolder folder;
  const auto disk = posix_disk(folder.path());
  const std::string texts[] = {"short", "rather longer"};
  disk->create("file")->append(texts[0]);
  std::atomic<bool> is_over = false;
  std::jthread writer([&] {
    for (int turn = 0; turn < 2000; ++turn) {
      disk->create("draft")->append(texts[turn % 2]);
      disk->rename("draft", "file");
    }
    is_over = true;
  });
  while (!is_over) ASSERT_THAT(read_file(*disk, "file").value(), ::testing::AnyOfArray(texts));
}

TEST(PosixDisk, AFolderWhoseFilesAreRenamedMeanwhileIsNotSaidToBeGoneWhileItIsThere) {
  const testing::TempFolder folder;
  const auto disk = posix_disk(folder.path());
  const std::filesystem::path shares = folder.path() / "shares";
  constexpr int kFiles = 200;
  for (int race = 0; race < 50; ++race) {
    for (int file = 0; file < kFiles; ++file) disk->create(fmt::format("shares/{}", file));
    std::atomic<int> renamed = 0;
    std::jthread node([&] {
      for (int file = 0; file < kFiles; ++file) {
        std::error_code gone;
        std::filesystem::rename(shares / std::to_string(file), shares / fmt::format("{}.ok", file),
                                gone);
        if (!gone) ++renamed;
      }
    });
    while (renamed == 0) std::this_thread::yield();
    try {
      disk->remove("shares");
      ASSERT_FALSE(std::filesystem::exists(shares));
    } catch (const Error& error) {
      ASSERT_THAT(error.what(), HasSubstr("not empty"));
    }
    node.join();
    disk->remove("shares");
  }
}

TEST(PosixDisk, NeverLeavesItsFolder) {
  const testing::TempFolder folder;
  const auto disk = posix_disk(folder.path() / "job");
  disk->create("sick/a..b");
  posix_disk(folder.path())->create("outside");
  EXPECT_THROW(disk->remove("sick/../../outside"), Error);
  EXPECT_THROW(disk->patch(folder.path() / "outside"), Error);
  EXPECT_THROW(disk->rename("sick/a..b", "../outside"), Error);
}

TEST(PosixDisk, ReplacesListsAndRemoves) {
  const testing::TempFolder folder;
  const auto disk = posix_disk(folder.path());
  for (const char* text : {"old", "new"}) replace_file(*disk, "a/y", "tag", text);
  disk->create("a/x");
  EXPECT_EQ(read_file(*disk, "a/y"), "new");
  EXPECT_THAT(disk->list("a"), ElementsAre("x", "y"));
  disk->remove("a");
  disk->remove("a");
  EXPECT_THAT(disk->list(""), ElementsAre());
}

TEST(PosixDisk, NamesTheFileWhenItFails) {
  const testing::TempFolder folder;
  const auto disk = posix_disk(folder.path());
  disk->create("file");
  EXPECT_THAT([&] { disk->create("file/below"); }, ThrowsMessage<Error>(HasSubstr("file/below")));
  EXPECT_THAT([&] { disk->read("absent", 0, 1); }, ThrowsMessage<Error>(HasSubstr("absent")));
}

TEST(PosixDisk, HoldsAFileThatItCannotLock) {
  const testing::TempFolder folder;
  const auto disk = posix_disk(folder.path());
  disk->create("a/file");
  const int rival = ::open((folder.path() / "a/file").c_str(), O_WRONLY);
  struct flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET};
  ASSERT_EQ(::fcntl(rival, F_OFD_SETLK, &lock), 0);
  auto held = disk->hold("a/file");
  ::close(rival);
  EXPECT_TRUE(disk->is_held("a/file"));
  held.reset();
  EXPECT_FALSE(disk->is_held("a/file"));
  EXPECT_THAT(disk->list("a"), ElementsAre("file"));
}

TEST(PosixDisk, WritesAgainInPlaceAndChangesNothingBySyncingAnew) {
  const testing::TempFolder folder;
  const auto disk = posix_disk(folder.path());
  const auto file = disk->create("file");
  const Bytes text = "head" + Bytes(3 << 20, 'x');
  file->append("head, torn");
  file->rewind(4);
  file->append(text.substr(4));
  disk->sync_anew("file", 2);
  EXPECT_TRUE(read_file(*disk, "file") == text);
}

}  // namespace
}  // namespace bellows::store
