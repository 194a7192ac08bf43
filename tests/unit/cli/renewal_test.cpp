#include "cli/slurm/renewal.hpp"

#include <gtest/gtest.h>

#include "wire/record_codec.hpp"

namespace bellows::cli::slurm {
namespace {

constexpr Seconds kDay = 86400;

TEST(Renewal, TheMarginFollowsHowLongCheckpointsTake) {
  Submission submission;
  note_checkpoint(submission, 1);
  EXPECT_EQ(margin_before(kDay, submission), 150);
  note_checkpoint(submission, 600);
  EXPECT_GT(margin_before(kDay, submission), 1200);
  note_checkpoint(submission, 1);
  EXPECT_GT(margin_before(kDay, submission), 600);
  for (int quick = 0; quick < 20; ++quick) note_checkpoint(submission, 1);
  EXPECT_EQ(margin_before(kDay, submission), 150);
}

TEST(Renewal, ACoreThatEndedWithoutACheckpointLeavesTheNextMoreTime) {
  Submission submission{.renewals_in_vain = 2};
  EXPECT_EQ(margin_before(kDay, submission), 600);
  EXPECT_EQ(margin_before(600, submission), 300) << "half of the limit is left for the work";
  EXPECT_EQ(margin_before(200, submission), 150) << "but the user's wish stands";
  EXPECT_TRUE(is_worth_renewing(submission));
  ++submission.renewals_in_vain;
  EXPECT_FALSE(is_worth_renewing(submission));
}

TEST(Renewal, ACoreWithAPeriodicCheckpointHasNotRunInVain) {
  Submission submission{.resumed_from = 100, .renewals_in_vain = 3};
  note_progress(submission, 100);
  EXPECT_FALSE(is_worth_renewing(submission));
  note_progress(submission, 101);
  EXPECT_TRUE(is_worth_renewing(submission));
  EXPECT_EQ(margin_before(kDay, submission), 600);
}

TEST(Renewal, ItTakesThreeFruitlessCoresAfterAnyNumberOfFruitfulOnes) {
  Submission submission;
  for (Step checkpoint = 1; checkpoint < 10; ++checkpoint) {
    note_progress(submission, checkpoint);
    ++submission.renewals_in_vain;
  }
  for (int fruitless = 1; fruitless < 3; ++fruitless) {
    EXPECT_TRUE(is_worth_renewing(submission));
    ++submission.renewals_in_vain;
  }
  EXPECT_FALSE(is_worth_renewing(submission));
  EXPECT_EQ(margin_before(kDay, submission), 1200);
}

TEST(Renewal, OnlyASuspensionThatNobodyMustSeeToGoesOnByItself) {
  wire::JobStatus last;
  last.set_state(wire::SUSPENDED);
  last.set_cause(wire::ORDINARY);
  EXPECT_TRUE(can_go_on(last, false));
  last.set_cause(wire::REQUESTED);
  EXPECT_FALSE(can_go_on(last, false));
  EXPECT_TRUE(can_go_on(last, true));
  last.set_cause(wire::FAULT);
  EXPECT_FALSE(can_go_on(last, true));
}

}  // namespace
}  // namespace bellows::cli::slurm
