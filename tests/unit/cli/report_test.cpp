#include <gtest/gtest.h>

#include "cli/report/accounts.hpp"
#include "cli/report/timeline.hpp"

namespace bellows::cli::report {
namespace {

/// Starts as a job on two nodes whose first two supersteps took 4 s each, after 1 s of starting.
class Story : public testing::Test {
 protected:
  Story() {
    tell("joined", "a");
    tell("joined", "b");
    now += 1;
    tell("started");
    step(4, 2);
    step(4, 2);
  }

  void tell(const char* kind, const char* node = "") {
    wire::Event event;
    event.set_event(kind);
    event.set_node(node);
    add(event);
  }

  void step(Seconds took, std::uint32_t nodes) {
    now += took;
    wire::Event event;
    event.set_event("step");
    event.set_step(++steps);
    event.set_nodes(nodes);
    event.set_halo_bytes(10);
    add(event);
  }

  void add(wire::Event event) {
    event.set_t(now);
    accounts.add(event);
    timeline.add(event, accounts.nodes_held());
  }

  void TearDown() override {
    const Balance b = accounts.balance();
    EXPECT_DOUBLE_EQ(b.computing + b.lost_to_resizes + b.lost_to_faults + b.overhead, b.held);
  }

  Seconds now = 1'000'000;
  Step steps = 0;
  Accounts accounts;
  Timeline timeline;
};

TEST_F(Story, AGrowLosesTheTimeThatNewcomersWait) {
  tell("joined", "c");
  tell("joined", "d");
  tell("resize_begin");
  step(4.5, 2);
  tell("resize_commit");
  for (int i = 0; i < 3; ++i) step(2, 4);
  const Balance balance = accounts.balance();
  EXPECT_DOUBLE_EQ(balance.lost_to_resizes, 4 * 4.5 - 8);
  EXPECT_DOUBLE_EQ(balance.added, 2 * 10.5);
  EXPECT_DOUBLE_EQ(balance.gained, 2 * 3 * (4 - 2));
  EXPECT_DOUBLE_EQ(balance.computing, 6 * 8);
  EXPECT_DOUBLE_EQ(balance.overhead, 2);
}

TEST_F(Story, AGrowThatSlowsTheJobIsALoss) {
  tell("joined", "c");
  tell("joined", "d");
  for (int i = 0; i < 3; ++i) step(5, 4);
  EXPECT_DOUBLE_EQ(accounts.balance().added, 2 * 15);
  EXPECT_DOUBLE_EQ(accounts.balance().gained, -2 * 3 * (5 - 4));
}

TEST_F(Story, ALossCostsTheRecoveryAndTheReplay) {
  now += 3;
  tell("lost", "b");
  now += 1;
  tell("rollback");
  steps = 1;
  step(8, 1);
  step(8, 1);
  const Balance balance = accounts.balance();
  EXPECT_DOUBLE_EQ(balance.lost_to_faults, 2 * 3 + 1 + 8);
  EXPECT_DOUBLE_EQ(balance.given_back, 17);
  EXPECT_DOUBLE_EQ(timeline.stretches()[2].longest_s, 3 + 1 + 8);
}

TEST_F(Story, AJobThatWasKilledHoldsNothingUntilItResumes) {
  now += 86400;
  tell("coordinator", "c");
  tell("joined", "c");
  tell("lost", "a");
  tell("lost", "b");
  tell("rollback");
  step(8, 1);
  EXPECT_DOUBLE_EQ(accounts.balance().held, 2 * 9 + 8);
  EXPECT_DOUBLE_EQ(timeline.stretches().back().longest_s, 8);
}

TEST_F(Story, ALongHistoryIsBoundedAndKeepsItsTotalsAndItsWorst) {
  for (int i = 0; i < 300'000; ++i) {
    step(i == 123'457 ? 9 : 4, 2);
    if (i % 5 == 0) tell("warning");
  }
  EXPECT_LE(timeline.stretches().size(), Timeline::kMaxStretches);
  EXPECT_EQ(timeline.marks().size(), Timeline::kMaxMarks);
  EXPECT_EQ(timeline.marks_dropped(), 60'003 - Timeline::kMaxMarks);
  Stretch all;
  for (const Stretch& stretch : timeline.stretches()) {
    all.total_s += stretch.total_s;
    all.longest_s = std::max(all.longest_s, stretch.longest_s);
    all.bytes[0] += stretch.bytes[0];
  }
  EXPECT_DOUBLE_EQ(all.total_s, 4 * 300'002 + 5);
  EXPECT_DOUBLE_EQ(all.longest_s, 9);
  EXPECT_EQ(all.bytes[0], 10 * 300'002);
}

}  // namespace
}  // namespace bellows::cli::report
