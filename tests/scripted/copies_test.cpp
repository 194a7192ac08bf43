// Saved copies are what they are said to be: readable, and as far apart as the job is. Whatever
// keeps them from being made is named, and they take no node over its memory.

#include <set>

#include "script.hpp"

namespace bellows::sim {
namespace {

using ::testing::Contains;
using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;

class UnreadableCopy : public Script {
 protected:
  /// Every copy is on its node's disk, and no second save is made.
  void begin_spilling() {
    adjust_ = [](Scenario& scenario) {
      scenario.shelf_bytes = 0;
      scenario.settings.set_save_every(100'000);
    };
    begin(4);
    run_for(1 + 0.37 * GetParam());
  }

  void expect_rollback_from_memory() {
    run_until_event("rollback");
    EXPECT_EQ(restored_from(), wire::Restore::MEMORY);
    run_for(10);
    EXPECT_THAT(events("lost"), ElementsAre("n3"));
    EXPECT_THAT(events("sick"), IsEmpty());
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, UnreadableCopy, ::testing::Range(1, 5));

TEST_P(UnreadableCopy, ItsOtherHolderServesAndItsNodeStays) {
  begin_spilling();
  // One file fails, of a tile that n1 shares with a node that lives.
  const auto& layout = cluster().record().layout();
  TileId tile = 0;
  while (layout.nodes(layout.owners(tile)) != node(1).id() ||
         layout.nodes(layout.keepers(tile)) == node(3).id())
    ++tile;
  const auto kept = protocol::cut_of(node(1).copies().inventory().saves(0));
  const auto& copy = *node(1).copies().find(kept, tile);
  const auto spoils_it = [&](const std::string& file) {
    node(1).scratch().set_failing(file);
    try {
      for (const auto& field : copy.fields) field.blob->fetch();
      return false;
    } catch (const Error&) {
      return true;
    }
  };
  int key = 0;
  while (!spoils_it(fmt::format("spill/{}-", key))) ++key;
  node(3).crash();
  expect_rollback_from_memory();
}

TEST_P(UnreadableCopy, AJobThatMustStopWritesItsSaveFromTheOtherHolders) {
  begin_spilling();
  node(1).scratch().set_failing("spill");
  cluster().tell(&sim::Watcher::on_fault, Fault{FaultKind::kSpillDamage, {&machine(1)}});
  for (int number = 0; number < 4; ++number)
    machine(number).poison = [](TileId, Step) { return Ailment::kHang; };
  run_for(2);
  wire::Request request;
  request.mutable_suspend();
  client().ask(request);
  run_until([&] { return cluster().alive().empty(); });
  for (int number = 0; number < 4; ++number) {
    machine(number).poison = nullptr;
    start(number);
  }
  run_until_event("rollback");
  EXPECT_EQ(restored_from(), wire::Restore::CHECKPOINT);
}

TEST_P(UnreadableCopy, TheOnlyOneIsWaitedFor) {
  begin_spilling();
  node(1).scratch().set_failing("spill");
  cluster().timeline().after(20, [&disk = node(1).scratch()] { disk.set_failing(std::nullopt); });
  node(3).crash();
  expect_rollback_from_memory();
}

class Spread : public Script {
 protected:
  wire::JobStatus status() {
    if (!std::exchange(is_listening_, true)) cluster().add(listener_);
    listener_.heard.reset();
    wire::Request request;
    request.mutable_status()->set_with_layout(true);
    client().ask(request);
    run_until([&] { return listener_.heard.has_value(); });
    return listener_.heard.value_or(wire::JobStatus());
  }

  /// Whether the loss of one host, or one rack, would take every copy of a tile.
  static bool rests_on_one(const wire::JobStatus& status,
                           const std::string& (wire::NodeInfo::*place)() const) {
    return std::ranges::any_of(status.holders(), [&](const auto& holders) {
      std::set<std::string> places;
      for (const auto node : holders.nodes()) places.insert((status.nodes(node).info().*place)());
      return places.size() < 2;
    });
  }

 private:
  struct Listener : sim::Watcher {
    void on_reply(const wire::Request& asked, const wire::Reply& reply, Seconds) override {
      if (asked.has_status()) heard = reply.status();
    }
    std::optional<wire::JobStatus> heard;
  };
  Listener listener_;
  bool is_listening_ = false;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Spread, ::testing::Range(1, 5));

TEST_P(Spread, AGrowBeyondOneHostIsFollowedByASaveAndIsExposedUntilThen) {
  adjust_ = [](Scenario& scenario) {
    for (auto& machine : scenario.machines) machine.host /= 2;
    scenario.settings.set_save_every(100'000);
  };
  begin(2, 2);
  run_for(2);
  start(2);
  start(3);
  run_until_event("switch");
  const Seconds until = cluster().now() + 30;
  auto seen = status();
  for (; rests_on_one(seen, &wire::NodeInfo::host) && cluster().now() < until; seen = status())
    ASSERT_TRUE(seen.exposed());
  EXPECT_FALSE(rests_on_one(seen, &wire::NodeInfo::host));
}

TEST_P(Spread, ADrainsSaveIsNeverInOneRack) {
  begin(6, 0, 2);
  for (const int number : {1, 3, 5}) node(number).demand_release(120);
  while (cluster().alive().size() > 3 && cluster().failure().empty())
    ASSERT_FALSE(rests_on_one(status(), &wire::NodeInfo::rack));
}

TEST_P(Spread, ARackThatIsTooSmallToKeepTheOtherIsWarnedOf) {
  begin(8, 0, 7);
  run_for(5);
  EXPECT_THAT(warnings(), Contains(HasSubstr("saved twice in one rack")).Times(1));
}

class Stuck : public Script {
 protected:
  int victim() const { return GetParam() % 4; }

  /// Of five nodes the victim goes, the last is released on time, and saves go on.
  void expect_only_victim_lost() {
    node(4).demand_release(120);
    const Seconds asked_at = cluster().now();
    run_until([&] { return machine(4).process == nullptr; });
    EXPECT_LT(cluster().now() - asked_at, 100);
    run_until_event("saved");
    EXPECT_THAT(events("released"), ElementsAre("n4"));
    EXPECT_THAT(events("lost"), ::testing::AllOf(Not(IsEmpty()), Each(machine(victim()).name)));
  }

  void lose_chunks(Network::ChunkLoss loss) {
    cluster().network().lose_chunks(machine(victim()).port, loss);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Stuck, ::testing::Range(1, 5));

TEST_P(Stuck, ANodeWhoseCopyingHangsIsNamed) {
  begin(5);
  node(victim()).hang_tasks(GetParam() % 2 == 0 ? protocol::Pool::kCopy : protocol::Pool::kPin);
  expect_only_victim_lost();
  EXPECT_THAT(events("sick"), ElementsAre(machine(victim()).name));
}

TEST_P(Stuck, ARecoveryDoesNotWaitForACopyThread) {
  begin(5);
  node(victim()).hang_tasks(protocol::Pool::kCopy);
  node(4).crash();
  run_for(10);
  EXPECT_THAT(events("rollback"), Not(IsEmpty()));
  node(victim()).hang_tasks(std::nullopt);
}

TEST_P(Stuck, APauseOfTheWholeJobBlamesNoTask) {
  adjust_ = [](Scenario& scenario) { scenario.copy_s = 0.2; };
  begin(4);
  run_until([&] { return node(1).gauges().transfers > 0; });
  for (Process* process : cluster().alive()) process->pause(100);
  run_for(130);
  EXPECT_THAT(events("sick"), IsEmpty());
  EXPECT_THAT(events("lost"), IsEmpty());
}

class LostChunks : public Stuck {};
INSTANTIATE_TEST_SUITE_P(Seeds, LostChunks, ::testing::Range(1, 5));

TEST_P(LostChunks, ANodeThatGetsNoneCostsOnlyItself) {
  begin(5);
  lose_chunks(Network::ChunkLoss::kInward);
  expect_only_victim_lost();
  lose_chunks(Network::ChunkLoss::kNone);
}

TEST_P(LostChunks, SoDoesOneWhoseOwnNeverArrive) {
  begin(5);
  lose_chunks(Network::ChunkLoss::kOutward);
  expect_only_victim_lost();
  lose_chunks(Network::ChunkLoss::kNone);
}

TEST_P(LostChunks, AlsoIfItNeverNotices) {
  begin(5);
  lose_chunks(Network::ChunkLoss::kOutwardUnnoticed);
  run_until_event("lost");
  EXPECT_THAT(events("lost"), ElementsAre(machine(victim()).name));
  lose_chunks(Network::ChunkLoss::kNone);
}

class UnloggedSave : public Script {};
INSTANTIATE_TEST_SUITE_P(Seeds, UnloggedSave, ::testing::Range(1, 5));

// The history has supersteps and no save, so the successor has only the copies to go by.
TEST_P(UnloggedSave, ASickSuccessorWithItsOnlyCopiesStaysUntilItIsWritten) {
  checks_last_copy_ = true;
  adjust_ = [](Scenario& scenario) {
    scenario.fabric.chunk_scale *= 4;
    scenario.settings.set_save_every(100'000);
  };
  begin(1, 3);
  start(1);
  run_until_event("switch");
  fill_disk(200);
  run_until([&] { return node(1).gauges().saved_step > 1; });
  start(2);
  start(3);
  node(1).ail(Ailment::kHang);
  run_for(2);
  node(0).crash();
  run_for(250);
}

class SickCoordinator : public Script {};
INSTANTIATE_TEST_SUITE_P(Seeds, SickCoordinator, ::testing::Range(1, 5));

TEST_P(SickCoordinator, WithTheOnlyCopiesAndABadMountItLetsAnotherPublishThem) {
  checks_last_copy_ = true;
  begin(2, 2);
  run_for(0.37 * GetParam());
  machine(0).mount.kind = MountHealth::kFlipsWrites;
  node(0).ail(Ailment::kCrash);
  node(1).crash();
  start(2);
  start(3);
  run_for(200);
  EXPECT_THAT(events("checkpoint"), Not(IsEmpty()));
  machine(0).mount = {};
  if (cluster().alive().empty()) {
    start(2);
    start(3);
  }
}

TEST_P(SickCoordinator, ThatCannotWriteHoldsUpNoSuspension) {
  begin(3, 2);
  machine(0).mount.kind = MountHealth::kFailsWrites;
  for (const int number : {1, 2}) node(number).demand_release(120);
  run_for(10);
  start(3);
  start(4);
  const auto steps = events("step").size();
  run_for(40);
  require(!events("suspended").empty() || events("step").size() > steps, "the job stood still");
  machine(0).mount = {};
  if (cluster().alive().empty()) {
    for (const int number : {3, 4}) start(number);
  }
}

TEST_P(SickCoordinator, LetsALeaverPublishTheLastCheckpoint) {
  checks_last_copy_ = true;
  adjust_ = [](Scenario& scenario) { scenario.part_s = 3; };
  begin(3);
  cluster().scenario().workload.end_soon();
  run_until([&] { return cluster().job_disk().list("checkpoints").size() > 0; });
  machine(0).mount.kind = static_cast<MountHealth::Kind>(GetParam());
  for (const int number : {1, 2}) node(number).demand_release(120);
  run_for(80);
  EXPECT_TRUE(cluster().finished());
  EXPECT_THAT(events("rollback"), IsEmpty());
  machine(0).mount = {};
}

TEST_P(SickCoordinator, ThatIsKeptForItsCopiesLetsALeaverPublishThem) {
  checks_last_copy_ = true;
  begin(3, 1);
  run_for(0.37 * GetParam());
  machine(0).mount.kind = MountHealth::kFlipsWrites;
  node(0).ail(Ailment::kCrash);
  node(1).crash();
  node(2).demand_release(120);
  run_for(100);
  EXPECT_THAT(events("released"), ::testing::Contains("n2"));
  machine(0).mount = {};
  start(3);
}

TEST_P(SickCoordinator, WhoseCopyingHangsTooStillHandsOverTheOnlyCopies) {
  checks_last_copy_ = true;
  begin(2, 2);
  run_for(0.37 * GetParam());
  node(1).crash();
  run_until_event("rollback");
  machine(0).mount.kind = MountHealth::kFlipsWrites;
  node(0).hang_tasks(protocol::Pool::kCopy);
  start(2);
  start(3);
  run_for(200);
  EXPECT_EQ(machine(0).process, nullptr);
  EXPECT_THAT(events("checkpoint"), Not(IsEmpty()));
  machine(0).mount = {};
}

TEST_P(SickCoordinator, IsNotKeptForARepairThatItsOwnThreadHoldsUp) {
  checks_last_copy_ = true;
  begin(4, 1);
  node(0).hang_tasks(protocol::Pool::kCopy);
  node(1 + GetParam() % 3).crash();
  start(4);  // While it is being seeded, no save runs out of patience.
  run_for(60);
  EXPECT_EQ(machine(0).process, nullptr);
}

TEST_P(SickCoordinator, WhoseMountHangsWaitsForNoDeputyThatWaitsForIt) {
  begin(2);
  run_for(0.37 * GetParam());
  machine(0).mount = {.kind = MountHealth::kHangs, .hangs_until_healed = true};
  fill_disk(20);
  cluster().scenario().workload.end_soon();
  run_for(100);
  EXPECT_TRUE(cluster().finished());
  machine(0).mount = {};
}

class HungMounts : public Script {
 protected:
  void hang_mount(int number) {
    machine(number).mount = {.kind = MountHealth::kHangs, .hangs_until_healed = true};
  }
  void expect_to_finish() {
    cluster().scenario().workload.end_soon();
    run_for(200);
    EXPECT_TRUE(cluster().finished());
    for (Machine& machine : cluster().machines()) machine.mount = {};
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, HungMounts, ::testing::Range(1, 4));

TEST_P(HungMounts, OnMostNodesDoNotKeepTheJobFromEnding) {
  begin(3);
  hang_mount(1);
  hang_mount(2);
  expect_to_finish();
}

TEST_P(HungMounts, AreFoundThoughAFullDiskHasKeptEveryPartFromBeingWritten) {
  adjust_ = [](Scenario& scenario) { scenario.settings.set_checkpoint_every_s(10); };
  begin(5);
  hang_mount(0);
  hang_mount(1);
  fill_disk(40);
  for (int minute = 0; minute < 7; ++minute) run_for(60);
  EXPECT_THAT(events("sick"), Contains("n0"));
  expect_to_finish();
}

TEST_P(HungMounts, KeepNoPartThatOnlyFoundTheDiskFull) {
  begin(2);
  hang_mount(1);
  fill_disk(20);
  expect_to_finish();
}

class SavedStep : public Script {};
INSTANTIATE_TEST_SUITE_P(Seeds, SavedStep, ::testing::Range(1, 5));

TEST_P(SavedStep, IsNotShownByACoordinatorThatWakesToFindItselfDeposed) {
  checks_last_copy_ = true;
  begin(2);
  node(0).pause(8 * kTimeout);
  wire::Request request;
  request.mutable_status();
  client().ask(request);
  run_for(10 * kTimeout);
}

// A job says so if one fault could take both copies of a saved tile.
class NearCopies : public Spread {
 protected:
  /// Of nine nodes, the first few are not preemptible.
  void begin_with_stable(int stable) {
    prepare_ = [=, this] {
      for (int number = 0; number < 9; ++number)
        machine(number).spec.preemptible = number >= stable;
    };
    begin(9);
    run_for(1);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, NearCopies, ::testing::Range(1, 3));

TEST_P(NearCopies, ARepairThatGivesUpRacksSaysSo) {
  adjust_ = [](Scenario& scenario) { scenario.settings.set_save_every(1000); };
  begin(10, 0, 8);
  ASSERT_EQ(cluster().record().layout().separation(), wire::RACKS_APART);
  node(9).crash();
  run_until_event("repaired");
  ASSERT_EQ(cluster().record().layout().separation(), wire::SAME_RACK);
  run_for(0.5);
  require(!warnings().empty(), "both copies lie in one rack, with no warning");
}

TEST_P(NearCopies, ASaveThatAPreemptionCouldTakeIsExposed) {
  adjust_ = [](Scenario& scenario) {
    const auto& engine = scenario.workload.engine();
    scenario.memory_bytes = scenario.shelf_bytes =
        engine.live_bytes(0) * engine.tiling().tile_count() / 3;
  };
  begin_with_stable(1);
  ASSERT_TRUE(cluster().record().layout().is_preemptible());
  EXPECT_TRUE(status().exposed());
  EXPECT_THAT(warnings(), ::testing::Contains(::testing::HasSubstr("only on preemptible nodes")));
}

TEST_P(NearCopies, OneWithACopyOnAStableNodeIsNot) {
  begin_with_stable(4);
  ASSERT_FALSE(cluster().record().layout().is_preemptible());
  EXPECT_FALSE(status().exposed());
  EXPECT_THAT(warnings(), ::testing::IsEmpty());
}

class NoScratch : public Script {};
INSTANTIATE_TEST_SUITE_P(Seeds, NoScratch, ::testing::Range(1, 5));

TEST_P(NoScratch, AShrinkThatWouldOverrunMemorySuspendsTheJob) {
  adjust_ = [](Scenario& scenario) {
    const auto& engine = scenario.workload.engine();
    const auto tiles = engine.tiling().tile_count();
    // Two nodes could hold the live tiles, but only half of the copies that they have.
    scenario.memory_bytes = scenario.shelf_bytes =
        engine.live_bytes(0) * tiles / 2 * 5 / 4 + engine.packed_bytes(0) * tiles / 8;
    scenario.settings.set_save_every(100'000);
  };
  begin(8);
  run_for(2);
  for (Process* process : cluster().alive()) process->scratch().set_full(true);
  for (int number = 2; number < 8; ++number) node(number).demand_release(120);
  const Seconds asked_at = cluster().now();
  const Step step = node(0).gauges().step;
  const Scenario& scenario = cluster().scenario();
  std::uint64_t peak = 0;
  run_until([&] {
    if (machine(0).process == nullptr || cluster().alive().size() <= 2) return true;
    const auto tiles = node(0).gauges().tiles;
    peak = std::max(peak, tiles * scenario.workload.engine().live_bytes(0) * 5 / 4 +
                              node(0).shelf().bytes_in_memory());
    return false;
  });
  EXPECT_LE(peak, scenario.memory_bytes);
  EXPECT_LT(cluster().now() - asked_at, 100);
  run_until([&] { return cluster().alive().empty(); });
  EXPECT_THAT(cluster().record().outcome(), HasSubstr("no room for more tiles"));
  for (int number = 0; number < 8; ++number) start(number);
  run_until_event("rollback");
  EXPECT_GE(restored_step(), step);
}

}  // namespace
}  // namespace bellows::sim
