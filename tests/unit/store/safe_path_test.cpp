#include "store/disk/safe_path.hpp"

#include <gtest/gtest.h>

#include "base/check.hpp"
#include "support/temp_folder.hpp"

namespace bellows::store {
namespace {

namespace fs = std::filesystem;

TEST(SafePath, LinksAndDotsAreFollowedAsTheKernelWould) {
  const testing::TempFolder root;
  const fs::path loose = root.path() / "loose";
  fs::create_directories(loose / "inner");
  fs::permissions(loose, fs::perms::all);
  fs::create_directory_symlink("loose/inner", root.path() / "link");
  fs::create_symlink("circle", root.path() / "circle");
  EXPECT_TRUE(check_safe_path(root.path() / "link")) << "nobody else can get there";
  EXPECT_FALSE(check_safe_path(root.path() / "circle"));
  EXPECT_FALSE(check_safe_path(loose / "absent"));

  for (fs::path above = root.path().parent_path(); above != "/"; above = above.parent_path()) {
    if ((fs::status(above).permissions() & fs::perms::others_exec) == fs::perms::none)
      GTEST_SKIP() << "the temporary folder is private";
  }
  fs::permissions(root.path(), fs::perms::others_exec, fs::perm_options::add);
  EXPECT_TRUE(check_safe_path(loose));
  EXPECT_THROW(check_safe_folder(loose), Error);
  EXPECT_THROW(check_safe_path(root.path() / "link"), Error);
  EXPECT_THROW(check_safe_path(root.path() / ".." / root.path().filename() / "loose/absent"),
               Error);
  fs::permissions(loose, fs::perms::sticky_bit, fs::perm_options::add);
  EXPECT_NO_THROW(check_safe_folder(root.path() / "link/.."));
}

}  // namespace
}  // namespace bellows::store
