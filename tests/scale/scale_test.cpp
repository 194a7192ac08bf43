#include <gtest/gtest.h>

#include <cmath>

#include "scale/story.hpp"

namespace bellows::sim {
namespace {

/// Each node has the same share, whatever their number. Saves come as often too: they delay a
/// barrier, so its median depends on how many supersteps have one.
nlohmann::json play_on(int nodes, std::vector<Act> acts) {
  constexpr int kTilesPerNode = 27;
  auto figures = play({.nodes = nodes,
                       .tiles = static_cast<TileId>(nodes * kTilesPerNode),
                       .state_bytes = nodes * 6e12 / 256,
                       .rest_steps = acts.empty() ? 8 : 3,
                       .save_every = 4,
                       .acts = std::move(acts)});
  EXPECT_EQ(figures["failure"], "");
  return figures;
}

TEST(Scale, NoCostOfASuperstepGrowsFasterThanTheLogarithmOfTheNodeCount) {
  // The fewest at which some node has both a parent and a full set of children.
  constexpr int kFew = 27;
  const auto few = play_on(kFew, {})["rest"];
  for (const int nodes : {216, 1000}) {
    const auto many = play_on(nodes, {})["rest"];
    // These times differ tenfold with what a save is sending, so each is judged in three ways.
    for (const char* cost : {"messages", "control_messages", "control_bytes", "ledger_requests",
                             "reduction_s", "barrier_s", "mean_reduction_s", "middle_reduction_s",
                             "mean_barrier_s", "middle_barrier_s"}) {
      EXPECT_GT(few[cost].get<double>(), 0) << cost;
      EXPECT_LE(many[cost].get<double>(),
                few[cost].get<double>() * std::log(nodes) / std::log(kFew))
          << cost << " on " << nodes << " nodes";
    }
  }
}

TEST(Scale, HundredsOfNodesInOneSecondMakeFewResizesAndNoStall) {
  const auto figures = play_on(300, {{.grant = 300, .over_s = 1}, {.sigterm = 300, .over_s = 1}});
  ASSERT_EQ(figures["acts"].size(), 2);
  for (const auto& act : figures["acts"]) {
    EXPECT_LE(act["resizes"], 2);
    EXPECT_EQ(act["rollbacks"], 0);
    EXPECT_LT(act["stall_s"], 0.5);
  }
  EXPECT_EQ(figures["acts"][0]["rest"]["nodes"], 600);
  EXPECT_EQ(figures["acts"][1]["rest"]["nodes"], 300);
  EXPECT_LT(figures["acts"][1]["release_s"], 120);
}

TEST(Scale, NoSuperstepWaitsForANewTreeWhereConnectionsAndNewsAreSlow) {
  for (const Seconds wait_s : {0.0, 1.0}) {
    const auto figures =
        play({.nodes = 125,
              .tiles = 1000,
              .state_bytes = 125.0 * (4 << 20),
              .link_mbit = 4.5,
              .handshake_s = 0.3,
              .plan_s = 0.05,
              .rest_steps = 3,
              .acts = {{.grant = 125, .over_s = 1}, {.release = 100, .wait_s = wait_s}}});
    ASSERT_EQ(figures["failure"], "");
    for (const auto& act : figures["acts"]) EXPECT_LT(act["stall_s"], 0.5) << wait_s;
    // Each would open a connection to the coordinator, just because a leaver has left.
    EXPECT_LT(figures["acts"][1]["accusations"], 10) << wait_s;
  }
}

TEST(Scale, AStreamOfArrivalsDoesNotHoldUpPlanning) {
  const auto figures = play({.nodes = 100,
                             .tiles = 2000,
                             .state_bytes = 100 * 6e12 / 256,
                             .plan_s = 0.1,
                             .rest_steps = 2,
                             .acts = {{.grant = 800, .over_s = 4}}});
  ASSERT_EQ(figures["failure"], "");
  // Arrivals are gathered for 1.5 s at most.
  EXPECT_LT(figures["acts"][0]["first_begun_s"], 2);
  EXPECT_LT(figures["acts"][0]["stall_s"], 0.5);
}

TEST(Scale, InATrickleOfSignalsEachNodeGoesInTime) {
  const auto figures = play({.nodes = 100,
                             .tiles = 1600,
                             .state_bytes = 100 * 6e12 / 256,
                             .plan_s = 0.1,
                             .rest_steps = 2,
                             .acts = {{.sigterm = 50, .over_s = 150}}});
  ASSERT_EQ(figures["failure"], "");
  EXPECT_LT(figures["acts"][0]["release_s"], 120);
  EXPECT_LT(figures["acts"][0]["stall_s"], 1);
}

TEST(Scale, ANewCoordinatorDoesNotDrainASkewedJobAsIfItWereEven) {
  const auto figures =
      play({.nodes = 16,
            .tiles = 16 * 48,
            .state_bytes = 16.0 * (64 << 20),
            .link_mbit = 72,
            .skew = true,
            .plan_s = 0.05,
            .rest_steps = 12,
            .acts = {{.release = 10, .crash_after_s = 8, .crash_coordinator = true}}});
  ASSERT_EQ(figures["failure"], "");
  EXPECT_LT(figures["acts"][0]["release_s"], 120);
  EXPECT_LT(figures["acts"][0]["stall_s"], 1);
}

// The seeds have just crossed.
TEST(Scale, ACrashInADeepReclaimLeavesTimeInHand) {
  const auto figures = play({.nodes = 46,
                             .tiles = 512,
                             .state_bytes = 46 * 6e12 / 256,
                             .acts = {{.release = 36, .crash_after_s = 33}}});
  ASSERT_EQ(figures["failure"], "");
  EXPECT_LT(figures["acts"][0]["release_s"], 110);
  EXPECT_EQ(figures["acts"][0]["rollbacks"], 1);
  EXPECT_LT(figures["acts"][0]["stall_s"], 2);
}

nlohmann::json reclaim_36_of_46(Act act) {
  act.release = 36;
  const auto figures =
      play({.nodes = 46, .tiles = 1000, .state_bytes = 46 * 6e12 / 256, .acts = {act}});
  EXPECT_EQ(figures["failure"], "");
  return figures["acts"][0];
}

// With one node less, the wire alone would need 62 s more if the seeds had to cross again.
TEST(Scale, SeedsThatHaveCrossedOutliveACrashOfAnyNode) {
  for (const Act& act : {Act{.crash_after_s = 33}, Act{.crash_after_s = 33, .crash_leaver = true},
                         Act{.crash_after_s = 33, .crash_coordinator = true}}) {
    const auto figures = reclaim_36_of_46(act);
    EXPECT_EQ(figures["rollbacks"], 1);
    EXPECT_LT(figures["release_s"], 90) << nlohmann::json(act);
    EXPECT_LT(figures["stall_s"], 2);
  }
}

TEST(Scale, ADeepReclaimSendsEachSeedOnceAndKeepsTheLinksFull) {
  for (const Seconds wait_s : {0.2, 1.6, 3.0}) {
    const auto figures = reclaim_36_of_46({.wait_s = wait_s});
    EXPECT_LT(figures["seeded_states"], 1.01 * 36 / 46);
    EXPECT_GT(figures["links_used"], 0.8);
    EXPECT_LT(figures["stall_s"], 2);
  }
}

// The first to come cannot know of the others, and would get four times their share.
TEST(Scale, ARegrowInDribsTakesTheWiresTimeAndThreeSupersteps) {
  constexpr Seconds kOnTheWire = 28;
  constexpr Seconds kSuperstep = 18.3;
  const auto figures = play({.nodes = 7,
                             .tiles = 729,
                             .state_bytes = 32 * 6e12 / 256,
                             .superstep_s = kSuperstep,
                             .acts = {{.grant = 25, .over_s = 30}}});
  ASSERT_EQ(figures["failure"], "");
  EXPECT_LT(figures["acts"][0]["in_use_s"], kOnTheWire + 3 * kSuperstep);
  EXPECT_LT(figures["acts"][0]["rest"]["superstep_s"], 1.4 * kSuperstep * 7 / 32);
}

Story deep_regrow() {
  return {.nodes = 14,
          .tiles = 1000,
          .state_bytes = 1.5e12,
          .superstep_s = 18.3,
          .link_mbit = 14'000,
          .acts = {{.grant = 50, .over_s = 90}}};
}

Seconds longest_wait_in(const Story& story) {
  const auto figures = play(story);
  EXPECT_EQ(figures["failure"], "");
  return figures.at("acts").at(0).at("in_use_s");
}

// All the seeds need 48 s, and three supersteps 55.
TEST(Scale, TheFirstNewcomersDoNotWaitForTheLast) {
  EXPECT_LT(longest_wait_in(deep_regrow()), 110);
}

// The rollback drops every seed, and the repair goes before the new ones.
TEST(Scale, NewcomersWaitForTheWireAndThreeSuperstepsThoughANodeCrashes) {
  Story story = deep_regrow();
  story.tiles = 2900;
  story.acts[0].crash_after_s = 48;
  EXPECT_LT(longest_wait_in(story), 110);
}

// Shares that are sized for the nodes at hand take so long that the crash finds none at work.
TEST(Scale, AJobGrowsBackInAMinuteThoughANodeCrashes) {
  const auto figures =
      play({.nodes = 64,
            .tiles = 1400,
            .state_bytes = 3.2e9,
            .superstep_s = 4.6,
            .link_mbit = 54,
            .plan_s = 0.2,
            .rest_steps = 3,
            .acts = {{.release = 50}, {.grant = 50, .over_s = 90, .crash_after_s = 30}}});
  ASSERT_EQ(figures["failure"], "");
  EXPECT_LT(figures["acts"][1]["in_use_s"], 66);
  EXPECT_LT(figures["acts"][1]["rest"]["superstep_s"], 1.2 * 4.6);
}

TEST(Scale, ARegrowBehindUplinksIsNotPlannedAgainForEachNewcomer) {
  Story story = deep_regrow();
  story.link_mbit = 25'000;
  story.oversubscription = 2;
  story.skew = true;
  EXPECT_LT(longest_wait_in(story), 170);
}

// The last newcomer comes after 120 s, when a save is overdue.
TEST(Scale, ASaveDoesNotStarveTheEndOfARegrow) {
  Story story = deep_regrow();
  story.nodes = 7;
  story.tiles = 343;
  story.state_bytes /= 2;
  story.acts = {{.grant = 25, .over_s = 120, .crash_after_s = 48}};
  const auto figures = play(story);
  ASSERT_EQ(figures["failure"], "");
  EXPECT_LT(figures["acts"][0]["took_s"], 120 + 4 * story.superstep_s);
}

// At first its busiest node takes over a minute.
TEST(Scale, AJobWithVeryLongSuperstepsIsBalanced) {
  const auto figures =
      play({.nodes = 14, .tiles = 1728, .state_bytes = 1.5e12, .superstep_s = 18.3, .skew = true});
  ASSERT_EQ(figures["failure"], "");
  EXPECT_LT(figures["rest"]["superstep_s"], 1.15 * 18.3);
}

// The second request comes while survivors are slowed by the shadows of the first.
TEST(Scale, ARequestDuringADrainGetsNoFalseWarning) {
  const auto figures = play({.nodes = 48,
                             .tiles = 48 * 16,
                             .state_bytes = 48.0 * (64 << 20),
                             .link_mbit = 72,
                             .skew = true,
                             .plan_s = 0.03,
                             .rest_steps = 12,
                             .acts = {{.release = 8, .sigterm = 20, .wait_s = 10, .over_s = 2}}});
  ASSERT_EQ(figures["failure"], "");
  // From the request, as the estimate is. The others were signalled ten seconds before it.
  const Seconds took = figures["acts"][0]["all_gone_s"];
  EXPECT_NEAR(figures["acts"][0]["estimate_s"], took, took / 4);
  EXPECT_EQ(figures["acts"][0]["warnings"], 0);
}

// Sixteen come and eight go, each at a moment of its own.
TEST(Scale, NewcomersAmongLeaversAreSoonInUse) {
  for (const bool skew : {false, true}) {
    const auto figures = play({.nodes = 32,
                               .tiles = 1024,
                               .state_bytes = 32.0 * (64 << 20),
                               .link_mbit = 72,
                               .skew = skew,
                               .plan_s = 0.03,
                               .rest_steps = 12,
                               .acts = {{.grant = 16, .sigterm = 8, .over_s = 90}}});
    ASSERT_EQ(figures["failure"], "");
    EXPECT_LT(figures["acts"][0]["in_use_s"], 25);
    EXPECT_LT(figures["acts"][0]["release_s"], 120);
  }
}

// Three quarters of the nodes are preemptible. Each that goes is replaced a minute later.
TEST(Scale, AStreamOfReclaimsCostsNoRollbackAndLittleWork) {
  for (const bool skew : {false, true}) {
    const auto figures = play(
        {.nodes = 32,
         .tiles = 1200,
         .state_bytes = 32.0 * (8 << 20),
         .link_mbit = 9,
         .halo_bytes = 8,
         .skew = skew,
         .as_kestrel = true,
         .plan_s = 0.05,
         .stream = {.lasts_s = 240, .stable = 8, .every_s = skew ? 20.0 : 12.0, .jitter = 0.5}});
    ASSERT_EQ(figures["failure"], "");
    const auto& stream = figures["stream"];
    EXPECT_EQ(stream["killed"], 0) << skew;
    EXPECT_EQ(stream["rollbacks"], 0) << skew;
    EXPECT_GT(stream["useful"], 0.75) << skew;
    EXPECT_LT(stream["longest_unsaved_s"], 120) << skew;
  }
}

// The smaller request is drained at once, beside the one before it.
TEST(Scale, TheEstimateForARequestThatIsQueuedCountsItsWait) {
  for (const int release : {8, 12}) {
    const auto figures = play({.nodes = 32,
                               .tiles = 1024,
                               .state_bytes = 32.0 * (64 << 20),
                               .link_mbit = 72,
                               .plan_s = 0.03,
                               .rest_steps = 12,
                               .acts = {{.release = release, .sigterm = 4, .wait_s = 17}}});
    ASSERT_EQ(figures["failure"], "");
    const Seconds took = figures["acts"][0]["release_s"];
    EXPECT_NEAR(figures["acts"][0]["estimate_s"], took, took / 4) << release;
  }
}

// The slowest newcomer's wait depends on where the boundaries and the saves happen to fall, so the
// grant comes at each superstep of the saves' cycle.
TEST(Scale, NewcomersWithNoTimeToSpareAreInUseSoonAfterTheirSeeds) {
  Seconds sum = 0;
  for (const int rest_steps : {3, 4, 5, 6}) {
    const auto figures = play({.nodes = 32,
                               .tiles = 2048,
                               .state_bytes = 32.0 * (64 << 20),
                               .link_mbit = 72,
                               .plan_s = 0.03,
                               .rest_steps = rest_steps,
                               .acts = {{.grant = 16, .over_s = 30}}});
    ASSERT_EQ(figures["failure"], "");
    EXPECT_LT(figures["acts"][0]["in_use_s"], 15);
    EXPECT_LT(figures["acts"][0]["stall_s"], 0.1);
    sum += figures["acts"][0]["in_use_s"].get<Seconds>();
  }
  // Seeds and their faces need about 10 s on the wire, and the next boundary is up to 4 s away.
  EXPECT_LT(sum / 4, 13.5);
}

}  // namespace
}  // namespace bellows::sim
