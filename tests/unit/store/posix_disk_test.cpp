#include "store/disk/posix_disk.hpp"

#include <gmock/gmock.h>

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

}  // namespace
}  // namespace bellows::store
