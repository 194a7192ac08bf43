#include <gtest/gtest.h>

#include <sstream>

#include "base/clock.hpp"
#include "cli/os/process.hpp"
#include "cli/slurm/lease.hpp"
#include "store/disk/posix_disk.hpp"
#include "support/temp_folder.hpp"

namespace bellows::cli {
namespace {

std::string cause_in(const std::string& text) {
  std::istringstream output(text);
  return likeliest_cause(output).value_or("none");
}

TEST(LikeliestCause, IsNotWhatFollowsIt) {
  EXPECT_EQ(cause_in("bellows: no room\nbellows: warning: late\ncleaning up\n"), "no room");
  EXPECT_EQ(cause_in("no such program\nsrun: error: n1: task 0: Exited\n"), "no such program");
  EXPECT_EQ(cause_in("srun: queued\nsrun: error: too much memory\nsrun: error: no step\n"),
            "srun: error: too much memory");
  EXPECT_EQ(cause_in("\n"), "none");
}

// As on NFS after another machine has renamed it, the file opens but its folder does not list it.
TEST(Lease, IsLostOnceItsFolderNoLongerListsIt) {
  const testing::TempFolder folder;
  Job job;
  job.folder = store::Folder(folder.path());
  job.disk = store::posix_disk(job.folder);
  slurm::Lease::offer(job);
  slurm::Lease lease(job, "../cached", 3);
  ASSERT_TRUE(lease.hold());
  for (const Seconds end = steady_seconds() + 10; lease.hold() && steady_seconds() < end;)
    sleep_for(0.01);
  EXPECT_FALSE(lease.hold());
}

}  // namespace
}  // namespace bellows::cli
