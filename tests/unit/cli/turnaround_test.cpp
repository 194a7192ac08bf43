#include "cli/slurm/turnaround.hpp"

#include <gtest/gtest.h>

namespace bellows::cli::slurm {
namespace {

Seconds seconds_with(const std::string& parameters) {
  return turnaround_under(
             {"Configuration data as of today", "SchedulerParameters  = " + parameters})
      .seconds;
}

TEST(Turnaround, ItFollowsHowLongSlurmMayPutOffScheduling) {
  const Seconds least = seconds_with("sched_interval=2,batch_sched_delay=0");
  EXPECT_EQ(seconds_with("batch_sched_delay=1"), least);
  EXPECT_EQ(seconds_with("(null)"), least + 2);
  EXPECT_EQ(seconds_with("batch_sched_delay=20,bf_continue"), least + 19);
}

TEST(Turnaround, OnlyScriptsThatRunBetweenJobsAreToldOf) {
  EXPECT_FALSE(turnaround_under({"Epilog = (null)", "EpilogMsgTime = 2000 usec"}).has_scripts);
  EXPECT_TRUE(turnaround_under({"Epilog = /etc/slurm/epilog"}).has_scripts);
  EXPECT_TRUE(turnaround_under({"Prolog[0] = /etc/slurm/prolog"}).has_scripts);
}

}  // namespace
}  // namespace bellows::cli::slurm
