#include "node/computation/version.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

namespace bellows::node {
namespace {

TEST(FileTimes, TheNextOnePartsEarlierChangesFromLaterOnes) {
  const auto folder = std::filesystem::temp_directory_path() / fmt::format("times-{}", getpid());
  std::filesystem::create_directories(folder);
  const auto change = [&](const std::string& name) {
    std::ofstream(folder / name) << 1;
    return version_of(folder / name).modified_ns;
  };
  for (int round = 0; round < 50; ++round) {
    change("deck");  // Once its time has been read, Linux may stamp it by the fine clock.
    const std::int64_t before = change("deck");
    const std::int64_t between = next_file_time_ns();
    EXPECT_LT(before, between);
    EXPECT_GE(change(fmt::format("mesh-{}", round)), between);
  }
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace bellows::node
