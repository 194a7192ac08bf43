#include "protocol/coordinator/resize/controller.hpp"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <algorithm>
#include <utility>
#include <vector>

namespace bellows::protocol {
namespace {

/// Supersteps of 4 s, a second into one.
Conditions wave() {
  return {.stall_budget_s = 2,
          .release_within_s = 120,
          .step_s = 4,
          .busiest_s = 4,
          .mean_busiest_s = 4,
          .elapsed_s = 1,
          .is_wave = true,
          .planned_step_s = 4,
          .age_s = 10};
}

Conditions drain(Seconds time_left_s = 100) {
  Conditions job = wave();
  job.is_wave = false;
  job.planned_step_s = 18;
  job.time_left_s = time_left_s;
  return job;
}

/// Seeded and checked, with `debt_s` to make up besides the superstep under way.
Follower survivor(Seconds load_s, Seconds debt_s = 0) {
  return {.is_heard = true,
          .is_current = true,
          .is_seeded = true,
          .is_checked = true,
          .slowdown = 1,
          .load_s = load_s,
          .settled_load_s = load_s,
          .finish_s = load_s + debt_s};
}

Follower newcomer(Seconds load_s, Seconds debt_s = 0, double slowdown = 1) {
  Follower follower = survivor(load_s, debt_s);
  follower.is_newcomer = true;
  follower.slowdown = slowdown;
  return follower;
}

Follower seeding(Follower follower, Seconds missed_s = 0) {
  follower.is_seeded = follower.is_checked = false;
  follower.missed_s = missed_s;
  return follower;
}

Ruling rule_on(const Conditions& job, const std::vector<Follower>& followers) {
  return rule(job, followers);
}

TEST(Controller, SpareTimePaysADebtForNothing) {
  EXPECT_FALSE(rule_on(wave(), {seeding(newcomer(2, 3))}).waits);
  const auto ruling = rule_on(wave(), {newcomer(2, 3)});
  EXPECT_TRUE(ruling.commits);
  EXPECT_LE(ruling.longest_step_s, 4.1);
}

TEST(Controller, WithoutSpareTimeADebtIsPaidInInstalments) {
  const auto ruling = rule_on(wave(), {newcomer(4, 1.5)});
  EXPECT_TRUE(ruling.waits);
  EXPECT_NEAR(ruling.longest_step_s, 4.6, 0.01);
  EXPECT_FALSE(ruling.commits);
}

TEST(Controller, ADebtThatStaysIsPaidFaster) {
  Conditions job = wave();
  job.seeded_for_s = 8;
  EXPECT_TRUE(rule_on(job, {newcomer(4, 1.5)}).commits);
}

TEST(Controller, SpareTimeIsNoUseAgainstFacesThatLag) {
  Follower follower = newcomer(0.1);
  follower.lag_s = 3;
  const auto ruling = rule_on(wave(), {follower});
  EXPECT_GT(ruling.longest_step_s, 5);
  EXPECT_FALSE(ruling.commits);
}

TEST(Controller, ADrainGoesAtItsReceiversPaceUntilTheyHaveCaughtUp) {
  auto follower = seeding(survivor(11));
  follower.settled_load_s = 18;
  const auto ruling = rule_on(drain(), {follower});
  EXPECT_TRUE(ruling.waits);
  EXPECT_EQ(ruling.longest_step_s, 11);
  follower.is_caught_up = true;
  follower.finish_s = 0;
  EXPECT_FALSE(rule_on(drain(), {follower}).waits);
}

TEST(Controller, OnlyADeadlineSlowsTheJobForASeedOnItsWay) {
  const auto follower = seeding(newcomer(0), 30);
  EXPECT_FALSE(rule_on(wave(), {follower}).waits);
  EXPECT_GT(rule_on(drain(), {follower}).longest_step_s, 5.5);
}

TEST(Controller, NothingWaitsForOneThatIsSilent) {
  Follower follower = newcomer(18, 5);
  follower.is_heard = false;
  const auto ruling = rule_on(drain(), {follower});
  EXPECT_FALSE(ruling.waits || ruling.commits || ruling.stands_still);
  EXPECT_EQ(ruling.followers[0].verdict, Verdict::kSilent);
}

TEST(Controller, AGrowJudgesOnlyACrawlerWhileItsSeedsAreComing) {
  const auto while_seeding = [](Follower follower) {
    follower.is_seeded = follower.is_checked = false;
    return rule_on(wave(), {follower}).followers[0].verdict;
  };
  EXPECT_EQ(while_seeding(newcomer(8, 0, 2)), Verdict::kSeeding);
  EXPECT_EQ(while_seeding(newcomer(20, 0, 5)), Verdict::kTooSlow);
}

TEST(Controller, ANewcomerThatWouldSlowTheJobIsTooSlow) {
  EXPECT_EQ(rule_on(wave(), {newcomer(5, 0, 1.25)}).followers[0].verdict, Verdict::kTooSlow);
  EXPECT_EQ(rule_on(wave(), {newcomer(1, 0, 5)}).followers[0].verdict, Verdict::kTooSlow);
  const auto ruling = rule_on(drain(), {survivor(18), newcomer(40, 0, 2.2)});
  EXPECT_EQ(ruling.followers[1].verdict, Verdict::kTooSlow);
  EXPECT_LT(ruling.longest_step_s, 19);
}

TEST(Controller, ASurvivorThatIsOverloadedIsNoFaultOfTheNewcomer) {
  Conditions job = wave();
  job.step_s = job.busiest_s = job.mean_busiest_s = 7;
  EXPECT_TRUE(rule_on(job, {newcomer(6)}).commits);
}

TEST(Controller, ACrawlerThatIsNeededSetsThePaceAndWorksOnlyWhenTimeIsShort) {
  Conditions job = drain(110);
  Follower crawler = newcomer(12, 0, 3);
  crawler.is_needed = true;
  const auto ruling = rule_on(job, {crawler});
  EXPECT_GE(ruling.longest_step_s, 12);
  EXPECT_FALSE(ruling.commits);
  job.time_left_s = 60;
  EXPECT_TRUE(rule_on(job, {crawler}).commits);
}

TEST(Controller, SeedsAreThrownAwayOnlyWhileThereIsTimeToSendThemAgain) {
  std::vector<Follower> followers = {survivor(4, 30), newcomer(8, 0, 2)};
  followers[0].seeding_s = 20;
  Conditions job = drain(80);
  job.planned_step_s = 4;
  job.age_s = 40;
  auto ruling = rule_on(job, followers);
  EXPECT_TRUE(ruling.followers[0].starts_afresh);
  EXPECT_EQ(ruling.followers[1].verdict, Verdict::kTooSlow);
  std::swap(job.age_s, job.time_left_s);
  ruling = rule_on(job, followers);
  EXPECT_FALSE(ruling.followers[0].starts_afresh);
  EXPECT_EQ(ruling.followers[1].verdict, Verdict::kReady);
}

TEST(Controller, TheJobStandsStillOnlyForADeepDebtAtTheLastMoment) {
  const auto stands_still = [](Seconds time_left_s, Seconds debt_s) {
    Conditions job = drain(time_left_s);
    job.seeding_left_s = 0;
    Follower follower = survivor(4, debt_s);
    follower.seeding_s = 40;
    return rule_on(job, {follower}).stands_still;
  };
  EXPECT_TRUE(stands_still(27, 20));
  EXPECT_FALSE(stands_still(40, 20));
  EXPECT_FALSE(stands_still(1, 2));
}

TEST(Controller, AJobWhoseSuperstepsHaveOverrunStandsStillSooner) {
  const auto stands_still = [](Seconds overrun_s) {
    Conditions job = drain(14);
    job.seeding_left_s = 0;
    job.overrun_s = overrun_s;
    return rule_on(job, {survivor(4, 1)}).stands_still;
  };
  EXPECT_FALSE(stands_still(0));
  EXPECT_TRUE(stands_still(4));
}

TEST(Controller, TheJobDoesNotStandStillForADebtThatFreshSeedsWouldUndo) {
  Conditions job = drain(10);
  job.age_s = 100;
  job.seeding_left_s = 0;
  Follower follower = survivor(4, 70);
  follower.seeding_s = 3;
  EXPECT_TRUE(rule_on(job, {follower}).followers[0].starts_afresh);
  EXPECT_FALSE(rule_on(job, {follower}).stands_still);
  follower.seeding_s = 60;
  EXPECT_FALSE(rule_on(job, {follower}).followers[0].starts_afresh);
  EXPECT_TRUE(rule_on(job, {follower}).stands_still);
}

TEST(Controller, AJobThatStandsStillMakesDoWithASlowerMachine) {
  Conditions job = drain(-5);
  job.planned_step_s = 4;
  job.stands_still = true;
  Follower follower = newcomer(7, 0, 1.7);
  follower.is_caught_up = true;
  EXPECT_TRUE(rule_on(job, {follower}).commits);
  follower.slowdown = 5;
  EXPECT_FALSE(rule_on(job, {follower}).commits);
}

TEST(Controller, AJobThatStandsStillTakesOneStepToCheckItsSeeds) {
  Conditions job = drain(-5);
  job.planned_step_s = 4;
  job.stands_still = true;
  Follower follower = newcomer(4, 0);
  follower.is_checked = follower.is_caught_up = false;
  EXPECT_FALSE(rule_on(job, {follower}).needs_a_step);
  follower.is_caught_up = true;
  EXPECT_FALSE(rule_on(job, {follower}).commits);
  EXPECT_TRUE(rule_on(job, {follower}).needs_a_step);
  follower.is_checked = true;
  EXPECT_TRUE(rule_on(job, {follower}).commits);
  EXPECT_FALSE(rule_on(job, {follower}).needs_a_step);
}

TEST(Controller, LeaversSeedFirstOnlyInTheSuperstepInWhichTheSeedingEnds) {
  Conditions job = drain();
  job.least_seeding_left_s = 7;
  EXPECT_GT(rule_on(job, {seeding(survivor(18))}).seeds_first_s, 16);
  job.least_seeding_left_s = 30;
  const auto ruling = rule_on(job, {seeding(survivor(18))});
  EXPECT_TRUE(ruling.seeding_outlasts_step);
  EXPECT_EQ(ruling.seeds_first_s, 0);
}

Seconds any_time() {
  return *rc::gen::inRange(0, 3000) / 100.0;
}

Follower any_follower() {
  const auto flag = [] { return *rc::gen::inRange(0, 5) > 0; };
  return {flag(),         flag(),     flag(),         flag(),     flag(),     flag(),
          flag(),         flag(),     any_time() / 8, any_time(), any_time(), any_time(),
          any_time() / 8, any_time(), any_time(),     any_time()};
}

TEST(Controller, WhateverIsReportedTheBudgetHolds) {
  EXPECT_TRUE(rc::check([] {
    Conditions job = *rc::gen::arbitrary<bool>() ? wave() : drain(4 * any_time());
    job.stall_budget_s = 0.1 + any_time() / 5;
    job.seeded_for_s = any_time();
    const std::vector followers{any_follower(), any_follower()};
    const auto ruling = rule(job, followers);
    // A newcomer's word counts only in a drain, and only if it is about as fast as the owners.
    Seconds undisturbed = job.step_s;
    for (const auto& it : followers) {
      if (!it.is_newcomer || (!job.is_wave && (it.is_needed || !is_suspect(it))))
        undisturbed = std::max(undisturbed, it.settled_load_s);
    }
    RC_ASSERT(ruling.longest_step_s < undisturbed + job.stall_budget_s);
    RC_ASSERT(ruling.seeds_first_s < undisturbed + job.stall_budget_s);
    RC_ASSERT(!ruling.stands_still || !job.is_wave);
    if (!ruling.commits) return;
    RC_ASSERT(ruling.stall_s <= job.stall_budget_s / 2);
    RC_ASSERT(std::ranges::all_of(followers, [](const Follower& it) {
      return it.is_heard && it.is_seeded && it.is_checked;
    }));
  }));
}

// A drain has just made supersteps of 4 s into ones of 7, and the grow was planned for those.
TEST(Controller, ANewcomerIsNotJudgedByTheSuperstepsBeforeADrain) {
  Conditions job{.stall_budget_s = 2,
                 .release_within_s = 120,
                 .step_s = 4,
                 .busiest_s = 4,
                 .mean_busiest_s = 4,
                 .is_layout_new = true,
                 .is_wave = true,
                 .planned_step_s = 7};
  const std::vector<Follower> newcomer{{.is_newcomer = true,
                                        .is_heard = true,
                                        .is_current = true,
                                        .is_seeded = true,
                                        .is_checked = true,
                                        .is_caught_up = true,
                                        .slowdown = 1,
                                        .load_s = 5,
                                        .settled_load_s = 5}};
  EXPECT_EQ(rule(job, newcomer).followers[0].verdict, Verdict::kReady);
  job.is_layout_new = false;
  EXPECT_EQ(rule(job, newcomer).followers[0].verdict, Verdict::kTooSlow);
}

}  // namespace
}  // namespace bellows::protocol
