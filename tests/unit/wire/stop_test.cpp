#include "wire/stop.hpp"

#include <gtest/gtest.h>

namespace bellows::wire {
namespace {

TEST(Stop, WhatFollowsGoesByTheCauseAndNotByTheSentence) {
  JobStatus status;
  set_end(status, make_stop(FAILED, FAULT, cancellation().why()));
  migrate_cause(status);
  EXPECT_TRUE(is_resumable(status));
  set_end(status, make_stop(FAILED, IN_DOUBT, "in other words"));
  EXPECT_TRUE(is_over(status));
}

TEST(Stop, EachCauseIsReadBackFromItsName) {
  for (int number = Cause_MIN; number <= Cause_MAX; ++number)
    EXPECT_EQ(cause_named(name_of(static_cast<Cause>(number))), number);
  EXPECT_EQ(name_of(IN_DOUBT), "in_doubt");
  EXPECT_EQ(cause_named(""), NO_CAUSE);
}

TEST(Stop, AStatusOfAnOlderFormatKeepsItsMeaning) {
  struct Row {
    JobState state;
    const char* outcome;
    bool needs_mending;
    Cause cause;
  };
  const std::vector<Row> rows{
      {FINISHED, "0123abcd", false, ORDINARY},
      {SUSPENDED, "on request", false, REQUESTED},
      {SUSPENDED, "all its nodes were released", false, ORDINARY},
      {SUSPENDED, "no node can read its checkpoints", true, FAULT},
      {SUSPENDED, "its checkpoints are all damaged or missing, and", true, NO_CHECKPOINT_LEFT},
      {FAILED, "the job was cancelled", false, CANCELLED},
      {FAILED, "a kernel crashed", true, FAULT},
      {FAILED, "x; all results since that node began to work are in doubt", true, IN_DOUBT},
      {FAILED, "x; the program is at fault, and its results so far are in doubt", true, IN_DOUBT},
  };
  for (const Row& row : rows) {
    JobStatus status;
    status.set_state(row.state);
    status.set_outcome(row.outcome);
    status.set_needs_mending(row.needs_mending);
    migrate_cause(status);
    EXPECT_EQ(status.cause(), row.cause) << row.outcome;
  }
}

}  // namespace
}  // namespace bellows::wire
