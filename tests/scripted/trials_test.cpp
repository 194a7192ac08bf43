// Kernels that crash or do not return: on one node, or on whichever node is given their tile.

#include "script.hpp"
#include "store/disk/files.hpp"
#include "store/last_words.hpp"

namespace bellows::sim {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

class Trial : public Script {
 protected:
  void poison(Ailment ailment, const std::function<bool(TileId)>& is_poisoned) {
    const Step step = node(0).gauges().step + 3;
    for (Machine& machine : cluster().machines()) {
      machine.poison = [=](TileId tile, Step at) {
        return at == step && is_poisoned(tile) ? std::optional(ailment) : std::nullopt;
      };
    }
  }

  /// Returns the superstep in which those tiles take that much longer, on any node.
  Step lengthen(Seconds by, const std::function<bool(TileId)>& is_long) {
    const Step step = node(0).gauges().step + 3;
    for (Machine& machine : cluster().machines()) {
      machine.poison = [=, &machine](TileId tile, Step at) {
        if (at == step && is_long(tile)) machine.next_kernel_delay = by;
        return std::nullopt;
      };
    }
    return step;
  }

  /// Returns the superstep in which every kernel hangs on those machines.
  Step hang_on(std::initializer_list<int> numbers) {
    const Step step = node(0).gauges().step + 3;
    for (const int number : numbers) {
      machine(number).poison = [=](TileId, Step at) {
        return at == step ? std::optional(Ailment::kHang) : std::nullopt;
      };
    }
    return step;
  }

  void require_to_get_past(Step step, int minutes) {
    const auto is_past = [&](const Process* process) { return process->gauges().step > step + 2; };
    for (; minutes > 0 && std::ranges::none_of(cluster().alive(), is_past); --minutes) run_for(60);
    require(minutes > 0, "the job waited without end, beside nodes that are well");
    for (Process* process : cluster().alive()) {
      if (process->is_sick()) process->crash();
    }
  }

  void expect_failure_and_resume() {
    run_until_event("failed");
    run_until([&] { return cluster().alive().empty(); });
    EXPECT_LE(events("lost").size(), 1);
    EXPECT_THAT(events("sick"), IsEmpty());
    EXPECT_THAT(events("checkpoint"), ::testing::SizeIs(1));
    resume();
  }

  /// As a user would, who has mended the program.
  void resume() {
    for (Machine& machine : cluster().machines()) machine.poison = nullptr;
    for (int number = 0; number < 4; ++number) start(number);
    run_until_event("saved");
  }
};

/// As when a kernel gets its process killed, and then that of the node which inherits its tile.
TEST_P(Trial, TwoLossesInOneSuperstepCostNoSave) {
  begin(4);
  const auto kill_owner = [&] {
    const NodeId owner = protocol::owner_of(cluster().record().layout(), GetParam());
    for (Machine& machine : cluster().machines()) {
      if (machine.process && machine.process->id() == owner) machine.process->crash();
    }
  };
  const auto latest_step = [&] { return cluster().alive().front()->gauges().step; };
  const Step deadly = latest_step() + 1;
  run_until([&] { return latest_step() == deadly; });
  kill_owner();
  // The replay is to outrun the repair.
  for (Seconds& each : cluster().scenario().kernel_s) each /= 10;
  run_until_event("rollback");
  run_until([&] { return latest_step() < deadly; });
  run_until([&] { return latest_step() >= deadly; });
  kill_owner();
  run_until([&] { return events("rollback").size() == 2; });
  EXPECT_EQ(restored_from(), wire::Restore::MEMORY);
}

TEST_P(Trial, ACrashOnOneNodeRetiresThatNode) {
  begin(4);
  const int victim = GetParam() % 4;
  node(victim).ail(Ailment::kCrash);
  run_until_event("sick");
  EXPECT_THAT(events("sick"), ElementsAre(machine(victim).name));
  EXPECT_THAT(events("lost"), ElementsAre(machine(victim).name));
  EXPECT_EQ(machine(victim).process, nullptr);
}

TEST_P(Trial, ANodeThatWasRetiredIsNotTakenBackAsItIs) {
  begin(4);
  node(1).ail(Ailment::kCrash);
  run_until_event("sick");
  start(1);
  run_for(10);
  EXPECT_EQ(machine(1).process, nullptr);
  EXPECT_EQ(events("joined").size(), 4);
}

TEST_P(Trial, AHealthyLeaverGoesOnTimeThoughAnotherNodeHangs) {
  begin(4);
  const int victim = GetParam() % 3;
  node(victim).ail(Ailment::kHang);
  node(3).demand_release(120);
  const Seconds asked_at = cluster().now();
  run_until([&] { return machine(3).process == nullptr; });
  EXPECT_LT(cluster().now() - asked_at, 120);
  EXPECT_THAT(events("released"), ElementsAre(machine(3).name));
  run_until([&] { return !events("sick").empty(); });
  EXPECT_THAT(events("sick"), ElementsAre(machine(victim).name));
}

TEST_P(Trial, TwoNodesThatHangTogetherAreBothFound) {
  begin(6);
  node(2).ail(Ailment::kHang);
  node(4).ail(Ailment::kHang);
  run_until([&] { return events("sick").size() == 2; });
  EXPECT_THAT(events("sick"), ::testing::UnorderedElementsAre(machine(2).name, machine(4).name));
}

TEST_P(Trial, TwoNodesThatFallSickTogetherDoNotFailTheJob) {
  begin(6);
  node(2).ail(Ailment::kCrash);
  node(4).ail(Ailment::kCrash);
  run_until_event("rollback");
  run_until_event("saved");
  EXPECT_THAT(events("failed"), IsEmpty());
}

TEST_P(Trial, NorDoTwoOfThreeThatHoldEachOthersCopies) {
  checks_last_copy_ = true;
  begin(3);
  for (const int number : {GetParam() % 3, (GetParam() + 1) % 3}) node(number).ail(Ailment::kCrash);
  run_until([&] { return events("sick").size() == 2; });
  EXPECT_THAT(events("failed"), IsEmpty());
}

TEST_P(Trial, SickNodesThatAreReplacedOneByOneNeverFailTheJob) {
  constexpr int kSick = 12;
  begin(4, kSick);
  for (int number = 0; number < kSick && cluster().failure().empty(); ++number) {
    node(number).ail(Ailment::kCrash);
    run_until([&] { return machine(number).process == nullptr; });
    start(4 + number);
    run_until([&] { return works(4 + number); });
    run_until_event("saved");
    run_for(3);
  }
  EXPECT_THAT(events("failed"), IsEmpty());
  EXPECT_EQ(events("sick").size(), 8) << "no more are retired in ten minutes";
}

TEST_P(Trial, AProgramThatCrashesAtRandomDoesNotEatTheJob) {
  begin(10);
  for (Machine& machine : cluster().machines())
    machine.poison = [](TileId, Step) { return std::nullopt; };
  for (int number = 9; number > 0 && events("failed").empty(); --number) {
    node(number).ail(Ailment::kCrash);
    run_until([&] { return machine(number).process == nullptr; });
    run_for(30);
  }
  EXPECT_EQ(events("sick").size(), 5);
  EXPECT_EQ(events("failed").size(), 1);
  for (Machine& machine : cluster().machines()) machine.poison = nullptr;
  for (int number = 0; number < 4; ++number) start(number);
}

TEST_P(Trial, AHangIsFoundThoughAllTheOthersWereLongForAWhile) {
  begin(4);
  const Step step = lengthen(15, [](TileId) { return true; });
  machine(2).poison = [=](TileId, Step at) {
    return at == step ? std::optional(Ailment::kHang) : std::nullopt;
  };
  run_until_event("set_aside");
  for (Machine& machine : cluster().machines()) machine.poison = nullptr;
  run_until_event("sick");
  EXPECT_THAT(events("sick"), ElementsAre(machine(2).name));
}

/// Its name comes back, as it would if the kernel had returned.
TEST_P(Trial, AHangIsFoundThoughANodeThatHungInThatSuperstepWasStartedAfresh) {
  begin(5);
  const Step step = node(0).gauges().step + 3;
  const auto hang = [=](TileId, Step at) {
    return at == step ? std::optional(Ailment::kHang) : std::nullopt;
  };
  machine(1).poison = hang;
  run_until_event("set_aside");
  machine(1).poison = nullptr;
  machine(2).poison = hang;
  if (machine(1).process != nullptr) node(1).crash();
  start(1);
  for (int minute = 0; minute < 8; ++minute) run_for(60);
  require(events("set_aside").size() == 2, "the second hang was waited for without end");
  machine(2).poison = nullptr;
  if (machine(2).process != nullptr) node(2).crash();
}

TEST_P(Trial, AJobGoesOnThoughMostOfItsNodesHangAtOnce) {
  checks_last_copy_ = true;
  begin(6);
  const int first = GetParam();
  require_to_get_past(hang_on({first, (first + 1) % 6, (first + 2) % 6, (first + 4) % 6}), 14);
  EXPECT_LE(events("sick").size(), 3) << "never more than half";
  EXPECT_EQ(events("lost").size(), 4);
}

TEST_P(Trial, SoDoesOneInWhichANodeHangsAfterHalfWereSetAside) {
  checks_last_copy_ = true;
  begin(4);
  const int first = GetParam() % 4;
  const Step step = hang_on({first, (first + 1) % 4});
  run_until([&] { return events("set_aside").size() == 2; });
  machine((first + 2) % 4).poison = machine(first).poison;
  require_to_get_past(step, 14);
}

TEST_P(Trial, TwoHangsDoNotCountAsManyOnceTheJobHasNodesToSpareAgain) {
  begin(4, 5);
  const Step step = hang_on({1, 2});
  run_for(25);
  node(3).crash();
  run_for(15);
  for (int number = 4; number < 9; ++number) start(number);
  require_to_get_past(step, 4);
}

TEST_P(Trial, KernelsThatAreLongEverywhereAreWaitedForThoughMoreNodesJoin) {
  begin(4, 5);
  const Step step = lengthen(200, [](TileId) { return true; });
  run_for(40);
  for (int number = 4; number < 9; ++number) start(number);
  for (int minute = 0; minute < 60 && node(0).gauges().step <= step; ++minute) run_for(60);
  EXPECT_THAT(events("set_aside"), IsEmpty());
}

TEST_P(Trial, KernelsThatAreLongOnMostNodesAreWaitedForWhileAnyReturns) {
  begin(4);
  const wire::Layout layout = cluster().record().layout();
  const NodeId idle = node(GetParam() % 4).id();
  const Step step =
      lengthen(200, [=](TileId tile) { return protocol::owner_of(layout, tile) != idle; });
  for (int minute = 0; minute < 60 && node(0).gauges().step <= step; ++minute) run_for(60);
  EXPECT_GT(node(0).gauges().step, step);
  EXPECT_THAT(events("set_aside"), IsEmpty());
}

TEST_P(Trial, SoAreThoseThatTakeNoLongerThanOnesThatHaveReturned) {
  begin(4);
  const Step step = node(0).gauges().step + 3;
  // One node has a tile less, so it looks well while the others are at their last.
  for (int number = 0; number < 4; ++number) {
    const int long_ones =
        static_cast<int>(machine(number).spec.threads) * (number == GetParam() % 4 ? 1 : 2);
    machine(number).poison = [=, this, begun = 0](TileId, Step at) mutable {
      if (at == step && begun++ < long_ones) machine(number).next_kernel_delay = 900;
      return std::nullopt;
    };
  }
  for (int minute = 0; minute < 40 && node(0).gauges().step <= step; ++minute) run_for(60);
  EXPECT_THAT(events("set_aside"), IsEmpty());
  EXPECT_THAT(events("rollback"), IsEmpty());
}

TEST_P(Trial, AKernelThatIsLongOnEveryNodeIsWaitedFor) {
  begin(4);
  lengthen(100, [](TileId) { return true; });
  run_for(250);
  EXPECT_THAT(warnings(), Contains(HasSubstr("has not returned")));
  EXPECT_THAT(events("set_aside"), IsEmpty());
  EXPECT_THAT(events("rollback"), IsEmpty());
  for (Machine& machine : cluster().machines()) machine.poison = nullptr;
}

TEST_P(Trial, ATileThatIsLongOnASecondNodeBlamesNobody) {
  begin(4);
  const Step step = lengthen(120, [](TileId tile) { return tile == 5; });
  run_until_event("set_aside");
  run_until([&] { return cluster().alive().front()->gauges().step > step; });
  EXPECT_EQ(events("set_aside").size(), 1);
  EXPECT_THAT(events("sick"), IsEmpty());
  EXPECT_THAT(events("lost"), IsEmpty());
  EXPECT_EQ(cluster().alive().size(), 4);
}

TEST_P(Trial, APoisonTileStopsTheJobWithItsLastSaveOnDisk) {
  begin(4);
  poison(Ailment::kCrash, [&](TileId tile) { return tile == 7U * GetParam(); });
  expect_failure_and_resume();
}

TEST_P(Trial, SoDoesOneThatFirstCrashesInAReplay) {
  adjust_ = [](Scenario& scenario) { scenario.settings.set_save_every(30); };
  begin(8);
  const Step saved = node(0).gauges().step;
  run_until([&] { return node(0).gauges().step > saved + 15; });
  node(7).crash();
  run_until_event("rollback");
  run_until([&] { return node(0).gauges().step == saved + 8; });
  poison(Ailment::kCrash, [&](TileId tile) { return tile == 7U * GetParam(); });
  run_until_event("failed");
  run_until([&] { return cluster().alive().empty(); });
  EXPECT_THAT(events("fault"), ::testing::SizeIs(2));
  EXPECT_THAT(events("sick"), IsEmpty());
  EXPECT_THAT(events("checkpoint"), ::testing::SizeIs(1));
  resume();
}

TEST_P(Trial, SoDoesACrashOnEveryNodeAtOnce) {
  begin(4);
  poison(Ailment::kCrash, [](TileId) { return true; });
  expect_failure_and_resume();
}

TEST_P(Trial, AJobThatHangsOnEveryNodeCanStillBeSuspended) {
  begin(4);
  poison(Ailment::kHang, [](TileId) { return true; });
  run_for(10);
  wire::Request request;
  request.mutable_suspend();
  client().ask(request);
  run_until([&] { return cluster().alive().empty(); });
  EXPECT_THAT(events("checkpoint"), ::testing::SizeIs(1));
  EXPECT_THAT(events("released"), ::testing::SizeIs(4));
  resume();
}

TEST_P(Trial, NorIsItEatenIfNobodySuspendsIt) {
  begin(4);
  poison(Ailment::kHang, [](TileId) { return true; });
  for (int minute = 0; minute < 30; ++minute) run_for(60);
  EXPECT_THAT(events("set_aside"), IsEmpty());
  for (Process* process : cluster().alive()) process->crash();
  resume();
}

TEST_P(Trial, NewcomersThatAllCrashDoNotStopTheJob) {
  begin(3, 4);
  for (int number = 3; number < 7; ++number) {
    start(number);
    node(number).ail(Ailment::kCrash);
  }
  run_until([&] { return events("sick").size() == 4; });
  EXPECT_THAT(events("rollback"), IsEmpty());
}

TEST_P(Trial, ANewcomerThatHangsDoesNotHoldUpTheDrainThatNeedsIt) {
  begin(2, 1);
  start(2);
  run_until_event("joined");
  node(2).ail(Ailment::kHang);
  for (const int number : {0, 1}) node(number).demand_release(120);
  for (const Seconds began = cluster().now(); cluster().now() < began + 20;) {
    const Seconds last = cluster().now();
    run_until_event("step");
    ASSERT_LT(cluster().now() - last, 3.5) << "a superstep takes 1 s on one node";
  }
  node(2).crash();
  run_until([&] { return cluster().alive().empty(); });
  start(0);
}

TEST_P(Trial, NewcomersThatCrashedLongAgoDoNotMakeALossStopTheJob) {
  begin(4, 4);
  for (int number = 4; number < 8; ++number) {
    start(number);
    run_until_event("joined");
    store::replace_file(cluster().job_disk(), store::last_words_path(node(number).id()), "test",
                        "0\nthe process crashed\n");
    node(number).crash();
    run_until_event("lost");
  }
  node(1 + GetParam() % 3).crash();
  run_until_event("rollback");
  run_for(5);
  EXPECT_THAT(events("failed"), IsEmpty());
}

TEST_P(Trial, APauseOfTheWholeJobDoesNotDisarmTheTimeout) {
  begin(4);
  run_for(0.1 * GetParam());
  // A kernel's time is by the clock, so it takes in the pause.
  machine(1).next_kernel_delay = 200;
  run_for(1);
  for (Process* process : cluster().alive()) process->pause(200);
  run_for(210);
  node(2).ail(Ailment::kHang);
  run_for(100);
  EXPECT_THAT(events("set_aside"), ElementsAre("n2"));
  run_until([&] { return !events("sick").empty(); });
}

TEST_P(Trial, ANodeWhoseLongKernelReturnsIsNotCalledSickAsItWorksOn) {
  adjust_ = [](Scenario& scenario) { scenario.settings.set_save_every(20); };
  begin(4);
  run_for(6);
  machine(2).next_kernel_delay = 92;
  run_until_event("set_aside");
  run_for(60);
  EXPECT_TRUE(works(2));
  EXPECT_THAT(events("sick"), IsEmpty());
}

TEST_P(Trial, AHangIsFoundThoughEightNodesWereJustRetired) {
  constexpr int kSick = 8;
  begin(6, kSick);
  for (int number = 0; number < kSick && cluster().failure().empty(); ++number) {
    node(number).ail(Ailment::kCrash);
    run_until([&] { return machine(number).process == nullptr; });
    start(6 + number);
    run_until([&] { return works(6 + number); });
    run_until_event("saved");
    run_for(3);
  }
  require(events("sick").size() == kSick, "the first eight were not all retired");
  const Step step = node(kSick + 1).gauges().step;
  node(kSick + 2).ail(Ailment::kHang);
  run_for(200);
  require(node(kSick + 1).gauges().step > step + 3,
          "the job stood still: " + ::testing::PrintToString(warnings()));
  // As with a ninth that crashes, the bound is kept: it is named as lost, with the evidence.
  require(events("sick").size() == kSick, "more than eight were retired");
  require(std::ranges::count(events("lost"), machine(kSick + 2).name) == 1,
          "the ninth was not named");
}

TEST_P(Trial, NobodyWaitsForACoordinatorThatHasSetItselfAside) {
  adjust_ = [](Scenario& scenario) { scenario.settings.set_kernel_timeout_s(4); };
  prepare_ = [this] {
    machine(0).poison = [](TileId, Step) { return std::optional(Ailment::kHang); };
    if (GetParam() % 2 == 0) {  // The kernel is just as long on the other node.
      cluster().timeline().after(6, [this] { machine(1).next_kernel_delay = 12; });
    } else {  // The first is found sick and stays out, so it takes a third to make a save.
      // But the job must get on without that one, both before and after the first asks to return.
      const auto step = std::make_shared<Step>(0);
      for (const Seconds at : {12, 20, 30}) {
        cluster().timeline().after(at, [this, step] {
          const Step before = std::exchange(*step, works(1) ? node(1).gauges().step : 0);
          require(*step > before, "the job stood still: " + ::testing::PrintToString(warnings()));
        });
      }
      cluster().timeline().after(30, [this] { start(3); });
    }
    // A real node joins again once its kernel has returned, from the same process, so it does not
    // report its old self as dead. A simulated one would, unless it came from another machine.
    cluster().timeline().after(12, [this] {
      machine(2).name = machine(0).name;
      start(2);
    });
  };
  begin(2, 2);
  require(cluster().now() < 60, "the job stood still: " + ::testing::PrintToString(warnings()));
}

TEST_P(Trial, NorIfItWorkedAlone) {
  adjust_ = [](Scenario& scenario) { scenario.settings.set_kernel_timeout_s(4); };
  prepare_ = [this] {
    machine(0).poison = [](TileId, Step) { return std::optional(Ailment::kHang); };
    cluster().timeline().after(2, [this] { start(1); });
    cluster().timeline().after(12, [this] {
      machine(2).name = machine(0).name;
      start(2);
    });
  };
  begin(1, 2);
  run_until_event("saved");
  require(cluster().now() < 60, "the job stood still: " + ::testing::PrintToString(warnings()));
}

INSTANTIATE_TEST_SUITE_P(Seeds, Trial, ::testing::Range(0, 6));

class TrialExpectedToFail : public Trial {};
INSTANTIATE_TEST_SUITE_P(Seeds, TrialExpectedToFail, ::testing::Values(1));

TEST_P(TrialExpectedToFail, AJobGoesOnThoughMostOfItsNodesCrashAtOnce) {
  expect_to_fail("many-crashes-stop-the-job.md", "nodes have failed of late");
  begin(6);
  for (const int number : {1, 2, 3, 4}) node(number).ail(Ailment::kCrash);
  run_until_event("saved");
}

}  // namespace
}  // namespace bellows::sim
