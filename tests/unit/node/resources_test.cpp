#include "node/resources.hpp"

#include <gtest/gtest.h>

#include <fstream>
#include <map>

#include "node/cgroup.hpp"
#include "support/temp_folder.hpp"

namespace bellows::node {
namespace {

namespace fs = std::filesystem;

CgroupLimits limits_with(const std::string& table, std::map<std::string, std::string> files) {
  const testing::TempFolder root;
  files["../../../proc/self/cgroup"] = table;
  for (const auto& [name, text] : files) {
    const fs::path path = (root.path() / "sys/fs/cgroup" / name).lexically_normal();
    fs::create_directories(path.parent_path());
    std::ofstream(path) << text << "\n";
  }
  return cgroup_limits(root.path());
}

TEST(Cgroup, TheTightestAncestorCountsInVersion2) {
  const auto limits = limits_with("0::/job/step", {{"job/cpu.max", "250000 100000"},
                                                   {"job/step/cpu.max", "max 100000"},
                                                   {"job/memory.max", "9000"},
                                                   {"job/step/memory.max", "max"},
                                                   {"job/step/memory.high", "8000"},
                                                   {"other/memory.max", "10"}});
  EXPECT_EQ(limits.cores, 3U);
  EXPECT_EQ(limits.memory_bytes, 8000U);
}

TEST(Cgroup, AContainerSeesItsOwnGroupAsTheTopmostInVersion1) {
  const auto limits = limits_with("5:cpuset:/narrow\n4:memory:/docker/a\n3:cpu,cpuacct:/docker/a",
                                  {{"cpu/cpu.cfs_quota_us", "100000"},
                                   {"cpu/cpu.cfs_period_us", "50000"},
                                   {"cpu/narrow/cpu.cfs_quota_us", "1"},
                                   {"cpu/narrow/cpu.cfs_period_us", "1"},
                                   {"memory/memory.limit_in_bytes", "7000"}});
  EXPECT_EQ(limits.cores, 2U);
  EXPECT_EQ(limits.memory_bytes, 7000U);
}

TEST(Cgroup, NoQuotaIsNoLimit) {
  const auto limits =
      limits_with("1:cpu:/", {{"cpu/cpu.cfs_quota_us", "-1"}, {"cpu/cpu.cfs_period_us", "100000"}});
  EXPECT_EQ(limits.cores, UINT32_MAX);
}

TEST(ScratchInMemory, HoldsWhatTheAllowanceLeavesIfTheUserChoseIt) {
  if (!memory_file_system("/dev/shm")) GTEST_SKIP() << "needs a tmpfs";
  Options node{.scratch = "/dev/shm/not/made/yet", .memory_allowance_bytes = 5000};
  EXPECT_EQ(scratch_limit(node).value().bytes, 0U);
  node.memory_bytes = 3000;
  EXPECT_EQ(scratch_limit(node).value().bytes, 2000U);
}

}  // namespace
}  // namespace bellows::node
