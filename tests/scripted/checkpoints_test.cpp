// Checkpoints while one node's mount is sick, while the disk is small, and while nodes come and go.

#include "store/checkpoint/checkpoints.hpp"
#include "script.hpp"

namespace bellows::sim {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

struct Checkpoints : Script {
  void ask_for_checkpoint() {
    wire::Request request;
    request.mutable_checkpoint();
    client().ask(request);
  }

  void checkpoint() {
    const auto before = events("checkpoint").size();
    ask_for_checkpoint();
    run_until([&] { return !client().waiting() && events("checkpoint").size() > before; });
    run_for(1);
  }

  /// The steps of those on disk, newest first. Each must verify.
  std::vector<Step> on_disk() {
    const store::Checkpoints folder(std::make_shared<Volume::Mount>(cluster().job_volume(), 0));
    std::vector<Step> steps;
    for (const auto& manifest : folder.list().manifests) {
      const auto reader = folder.open(manifest.name());
      for (int tile = 0; tile < manifest.writer_of_tile_size(); ++tile) reader->read(tile);
      steps.push_back(manifest.cursor().step());
    }
    return steps;
  }

  void sicken(int number, MountHealth::Kind kind) {
    machine(number).mount = {.kind = kind, .hangs_until = kind == MountHealth::kHangs ? 1e5 : 0};
  }

  /// The first to be started coordinates.
  void restart(int nodes) {
    for (Process* process : cluster().alive()) process->crash();
    start(0);
    run_for(3);
    for (int number = 1; number < nodes; ++number) start(number);
  }

  /// The test's parameter picks the sickness, and whether it is the coordinator's.
  static MountHealth::Kind sickness(const std::vector<MountHealth::Kind>& kinds) {
    return kinds.at(GetParam() % kinds.size());
  }
  static int victim() { return GetParam() < 3 ? 0 : 2; }
  static std::string victims_name() { return "n" + std::to_string(victim()); }
  static MountHealth::Kind bad_writing() {
    return sickness({MountHealth::kFailsWrites, MountHealth::kFlipsWrites, MountHealth::kHangs});
  }
  static MountHealth::Kind bad_reading() {
    return sickness({MountHealth::kFailsReads, MountHealth::kFlipsReads, MountHealth::kHangs});
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Checkpoints, ::testing::Range(0, 6));

TEST_P(Checkpoints, ABadWriterIsRetiredAndItsPartIsWrittenByAnother) {
  begin(4);
  sicken(victim(), bad_writing());
  checkpoint();
  EXPECT_THAT(warnings(), Contains(HasSubstr("another node has written")));
  EXPECT_FALSE(on_disk().empty());
  run_until([&] { return machine(victim()).process == nullptr; });
  EXPECT_THAT(events("sick"), ElementsAre(victims_name()));
  EXPECT_THAT(events("rollback"), IsEmpty());
}

TEST_P(Checkpoints, SoIsOneThatTakesSmallFilesButNoPart) {
  begin(4);
  machine(1 + GetParam() % 3).mount = {.kind = MountHealth::kFailsWrites, .paths = "checkpoints/0"};
  for (int round = 0; round < 3; ++round) {
    EXPECT_THAT(events("sick"), IsEmpty());
    checkpoint();
    run_for(32);
  }
  EXPECT_THAT(events("sick"), ElementsAre("n" + std::to_string(1 + GetParam() % 3)));
  EXPECT_THAT(events("rollback"), IsEmpty());
}

TEST_P(Checkpoints, TheFinalStateIsWrittenDespiteABadWriter) {
  begin(4);
  sicken(victim(), bad_writing());
  cluster().scenario().workload.end_soon();
  run_until([&] { return cluster().finished(); });
  EXPECT_THAT(on_disk(), Contains(cluster().scenario().workload.run_serially().steps));
  EXPECT_THAT(warnings(), Contains(HasSubstr("another node has written")));
}

TEST_P(Checkpoints, ABadReaderIsRetiredAndCostsNoCheckpoint) {
  begin(4);
  checkpoint();
  checkpoint();
  const auto written = on_disk();
  sicken(victim(), bad_reading());
  restart(4);
  run_until_event("rollback");
  EXPECT_EQ(restored_step(), written.at(0));
  EXPECT_THAT(events("sick"), ElementsAre(victims_name()));
  EXPECT_EQ(on_disk(), written);
}

/// The parameter moves the hand-over about the moment when the next save replaces that cut.
struct LateExtra : Checkpoints {};
INSTANTIATE_TEST_SUITE_P(Seeds, LateExtra, ::testing::Range(4, 13));

TEST_P(LateExtra, ItDoesNotWaitForKeepersThatHaveDroppedTheCut) {
  adjust_ = [](Scenario& scenario) {
    scenario.settings.set_checkpoint_every_s(2);
    scenario.settings.set_save_every(1);
    scenario.disk_latency = 0.01 + 0.002 * GetParam();
  };
  begin(4);
  sicken(2, MountHealth::kHangs);
  const Seconds began = cluster().now();
  run_until([&] { return events("checkpoint").size() >= 3; });
  EXPECT_LT(cluster().now() - began, 60);
}

TEST_P(Checkpoints, ACoordinatorWhoseWholeMountHangsIsReplaced) {
  begin(4);
  sicken(0, MountHealth::kHangs);
  machine(0).mount.hangs_history = true;
  // In a recovery that needs the disk, whether or not there is a checkpoint on it.
  if (GetParam() >= 3) {
    for (const int number : {1, 2}) node(number).crash();
    start(1);
  }
  const Seconds began = cluster().now();
  run_until([&] { return machine(0).process == nullptr; });
  EXPECT_LT(cluster().now() - began, 8 * kTimeout);
  run_until_event("saved");
}

TEST_P(Checkpoints, ADamagedSaveThatMustGoByWayOfTheDiskIsGivenUp) {
  adjust_ = [](Scenario& scenario) {
    const auto& engine = scenario.workload.engine();
    scenario.memory_bytes = engine.live_bytes(0) * engine.tiling().tile_count() * 3 / 4;
    scenario.shelf_bytes = 0;
  };
  begin(2);
  run_until_event("saved");
  for (int times = 0; times < 20; ++times) node(0).scratch().damage("", cluster().random());
  cluster().tell(&sim::Watcher::on_fault, Fault{FaultKind::kSpillDamage, {&machine(0)}});
  node(1).crash();
  run_for(2);
  start(1);
  run_until_event("rollback");
}

TEST_P(Checkpoints, ASuccessorWhoseWholeMountHangsIsReplaced) {
  begin(4);
  sicken(1, MountHealth::kHangs);
  machine(1).mount.hangs_history = true;
  node(0).demand_release(120);
  run_until([&] { return machine(0).process == nullptr && machine(1).process == nullptr; });
  run_until_event("saved");
  EXPECT_THAT(events("rollback"), IsEmpty());
}

TEST_P(Checkpoints, ALoneBadReaderNeverStartsTheJobAgain) {
  begin(2);
  checkpoint();
  const auto written = on_disk();
  sicken(0, sickness({MountHealth::kFailsReads, MountHealth::kFlipsReads}));
  machine(0).mount.paths = "/part-";
  restart(1);
  run_until([&] { return cluster().alive().empty(); });
  EXPECT_THAT(events("rollback"), IsEmpty());
  EXPECT_THAT(cluster().record().outcome(), HasSubstr("no node can read its checkpoints"));
  start(1);
  run_until_event("rollback");
  EXPECT_EQ(restored_step(), written.at(0));
}

TEST_P(Checkpoints, ALoneNodeThatMisreadsOnAFullDiskDoesNotAdviseAFreshStart) {
  begin(2);
  checkpoint();
  sicken(0, MountHealth::kFlipsReads);
  machine(0).mount.paths = GetParam() % 2 == 0 ? "/part-" : "checkpoints/";
  fill_disk(100);
  restart(1);
  run_until([&] { return cluster().alive().empty(); });
  EXPECT_THAT(cluster().record().outcome(), HasSubstr("to test its own reading"));
  run_for(100);
  start(1);
  run_until_event("rollback");
  EXPECT_EQ(restored_from(), wire::Restore::CHECKPOINT);
}

TEST_P(Checkpoints, NorDoSeveral) {
  begin(2);
  checkpoint();
  for (const int number : {0, 1}) {
    sicken(number, MountHealth::kFlipsReads);
    machine(number).mount.paths = "checkpoints/";
  }
  fill_disk(100);
  restart(2);
  run_until([&] { return cluster().alive().empty(); });
  EXPECT_THAT(cluster().record().outcome(), HasSubstr("to test its own reading"));
  run_for(100);
  for (const int number : {0, 1}) machine(number).mount = {};
  start(1);
}

// It took the role from the sick node, and was then asked for.
TEST_P(Checkpoints, ACoordinatorThatIsLeavingIsTheLastDeputy) {
  adjust_ = [](Scenario& scenario) {
    scenario.workload = Workload(1);
    *scenario.settings.mutable_schema() = scenario.workload.schema();
    scenario.kernel_s.assign(1, 0.5);
  };
  begin(1, 1);
  start(1);
  run_for(5);
  fill_disk(30);
  sicken(0, MountHealth::kFailsWrites);
  node(0).ail(Ailment::kCrash);
  run_until([&] { return cluster().record().coordinator() == node(1).id(); });
  node(1).demand_release(120);
  run_for(70);
  EXPECT_THAT(cluster().alive(), ::testing::IsEmpty());
  machine(0).mount = {};
  start(1);
}

TEST_P(Checkpoints, ABadWriterIsNotReleasedAsHealthyIfTheJobIsSuspendedFirst) {
  adjust_ = [](Scenario& scenario) { scenario.fabric.chunk_scale *= 20; };
  begin(4);
  sicken(victim(), MountHealth::kFailsWrites);
  ask_for_checkpoint();
  run_until_event("sick");
  machine(victim()).mount = {};
  wire::Request request;
  request.mutable_suspend();
  client().ask(request);
  run_until_event("suspended");
  EXPECT_THAT(events("lost"), ElementsAre(victims_name()));
  run_until([&] { return cluster().alive().empty(); });
  start(1);
}

TEST_P(Checkpoints, NobodyIsBlamedForADiskThatFailsOrHangsForAll) {
  begin(4);
  for (int number = 0; number < 4; ++number) sicken(number, bad_writing());
  for (int number = 0; number < 4; ++number) machine(number).mount.hangs_until *= 1e-3;
  ask_for_checkpoint();
  run_for(110);
  EXPECT_FALSE(warnings().empty());
  for (int number = 0; number < 4; ++number) machine(number).mount = {};
  checkpoint();
  EXPECT_THAT(events("sick"), IsEmpty());
}

TEST_P(Checkpoints, TheyGoOnWithRoomForLittleMoreThanTwo) {
  begin(4);
  checkpoint();
  cluster().job_volume()->set_quota(cluster().job_volume()->bytes_of_checkpoints() * 21 / 10);
  for (int count = 0; count < 5; ++count) {
    const Step last = on_disk().at(0);
    checkpoint();
    EXPECT_THAT(on_disk(), ElementsAre(::testing::Gt(last), last));
  }
  EXPECT_THAT(warnings(), ElementsAre(HasSubstr("short of room")));
}

TEST_P(Checkpoints, OneThatIsUnderWayOutlastsALeaver) {
  begin(4);
  for (int number = 0; number < 4; ++number)
    machine(number).mount.hangs_until = cluster().now() + 150;
  const Step asked_at = node(0).gauges().step;
  ask_for_checkpoint();
  run_for(3);
  const Seconds demanded = cluster().now();
  node(victim()).demand_release(120);
  run_until([&] { return machine(victim()).process == nullptr; });
  EXPECT_LT(cluster().now() - demanded, 60);
  run_until_event("checkpoint");
  EXPECT_LE(on_disk().back(), asked_at + 4);
  EXPECT_THAT(events("sick"), IsEmpty());
}

TEST_P(Checkpoints, OneThatIsLateIsWarnedOf) {
  adjust_ = [](Scenario& scenario) { scenario.settings.set_checkpoint_every_s(20); };
  begin(4);
  run_for(100);
  EXPECT_THAT(warnings(), IsEmpty());
  EXPECT_GE(events("checkpoint").size(), 4);
  cluster().job_volume()->set_failing("checkpoints");
  run_for(40);
  cluster().job_volume()->set_failing(std::nullopt);
  EXPECT_THAT(warnings(), Contains(HasSubstr("a checkpoint is late")));
}

/// Knows which node was last told to write one tile of an owner's part of the checkpoint.
struct WriterOfPart : Watcher {
  void on_message(const wire::Message& sent) override {
    const auto& order = sent.order().checkpoint();
    if (order.name().empty()) return;
    if (std::exchange(name, order.name()) != order.name()) part = 0;
    writer = part;
    const auto& layout = order.owners();
    const auto is_of_part = [&](std::uint32_t owner) { return layout.nodes(owner) == part; };
    const auto tile = std::ranges::find_if(layout.owners(), is_of_part) - layout.owners().begin();
    // The first is the one that has come furthest.
    for (const auto& extra : order.extras()) {
      if (writer == part && std::ranges::count(extra.tiles(), tile) > 0) writer = extra.node();
    }
  }

  std::string name;
  NodeId part = 0;
  NodeId writer = 0;
};

/// Nodes are lost more often than the store can write one. The parameter picks who is struck.
struct LastCheckpoint : Checkpoints {
  void begin_on_a_slow_store(int nodes = loses_coordinators() ? 9 : 16) {
    adjust_ = [](Scenario& scenario) {
      scenario.settings.set_failure_timeout_s(15);
      scenario.part_s = 12;
    };
    begin(nodes);
  }

  static bool loses_coordinators() { return GetParam() % 2 == 1; }

  Process& victim_of(int loss) {
    const auto alive = cluster().alive();
    Process& coordinator = Script::coordinator();
    if (!loses_coordinators()) return *alive.back();
    if (GetParam() < 4) return loss % 2 == 0 ? coordinator : *alive.back();
    return loss < 2 ? coordinator : *alive[alive.size() / 2];
  }

  void lose_nodes_until(wire::JobState state) {
    const auto has_ended = [&] { return cluster().record().state() == state; };
    const int losses = loses_coordinators() ? 6 : 10;
    for (int loss = 0; loss < losses && !has_ended(); ++loss) {
      run_for(9);
      if (has_ended() || !cluster().failure().empty()) break;
      victim_of(loss).crash();
    }
    require(has_ended(), "it has not ended, with a loss every 9 s, where a checkpoint takes 12");
  }

  void resume() {
    run_until([&] { return cluster().alive().empty(); });
    for (int number = 0; number < 4; ++number) start(number);
  }

  WriterOfPart aim;
};
INSTANTIATE_TEST_SUITE_P(Seeds, LastCheckpoint, ::testing::Values(0, 1, 2, 3, 5, 7));

TEST_P(LastCheckpoint, ItEndsWhateverNodesAreLost) {
  begin_on_a_slow_store();
  cluster().scenario().workload.end_soon();
  lose_nodes_until(wire::FINISHED);
  EXPECT_TRUE(cluster().finished());
}

TEST_P(LastCheckpoint, SoDoesThatOfASuspension) {
  begin_on_a_slow_store();
  wire::Request request;
  request.mutable_suspend();
  client().ask(request);
  lose_nodes_until(wire::SUSPENDED);
  resume();
}

TEST_P(LastCheckpoint, SoDoesThatOfAJobThatIsStoppedForAFault) {
  begin_on_a_slow_store();
  for (Machine& machine : cluster().machines())
    machine.poison = [step = node(0).gauges().step + 3](TileId tile, Step at) {
      return at == step && tile == 20 ? std::optional(Ailment::kCrash) : std::nullopt;
    };
  run_until([&] { return is_only_writing(); });
  lose_nodes_until(wire::FAILED);
  for (Machine& machine : cluster().machines()) machine.poison = nullptr;
  resume();
}

TEST_P(LastCheckpoint, ItEndsThoughEachWriterOfOnePartIsLostInTurn) {
  begin_on_a_slow_store(16);
  cluster().add(aim);
  cluster().scenario().workload.end_soon();
  const auto has_ended = [&] { return cluster().record().state() == wire::FINISHED; };
  for (int loss = 0; loss < 12; ++loss) {
    run_for(9);
    if (has_ended() || !cluster().failure().empty()) break;
    if (aim.part == 0) aim.writer = aim.part = cluster().alive().back()->id();
    cluster().process(aim.writer).crash();
  }
  require(has_ended(), "it has not ended, with a loss every 9 s, where a part takes 12");
}

TEST_P(Checkpoints, TheyEndWhateverNodesAreLost) {
  constexpr Seconds kEvery = 60;
  adjust_ = [](Scenario& scenario) {
    scenario.settings.set_checkpoint_every_s(kEvery);
    scenario.settings.set_failure_timeout_s(15);
    scenario.part_s = kEvery / 3 / 6;
    scenario.parts_take_turns = true;
  };
  begin(6);
  run_until_event("checkpoint");
  Seconds last = cluster().now();
  Seconds next_loss = last;
  for (auto count = events("checkpoint").size(); count < 6 && cluster().failure().empty();) {
    run_for(0.5);
    if (events("checkpoint").size() > count) last = cluster().now();
    count = events("checkpoint").size();
    ASSERT_LT(cluster().now() - last, 2 * kEvery);
    if (cluster().now() < next_loss) continue;
    next_loss = cluster().now() + 9 + GetParam();
    auto alive = cluster().alive();
    Process* victim = GetParam() % 2 == 0 ? &coordinator() : cluster().random().pick(alive);
    victim->crash();
    run_for(1);
    for (int number = 0; number < 6; ++number) start(number);
  }
  EXPECT_FALSE(on_disk().empty());
}

TEST_P(Checkpoints, NobodyIsBlamedForAStoreThatIsSlowForAllWhoWrite) {
  begin(4, 2);
  cluster().scenario().part_s = 15 * kTimeout;
  ask_for_checkpoint();
  run_for(2 * kTimeout + GetParam());
  start(4);
  start(5);
  run_until_event("checkpoint");
  EXPECT_THAT(events("sick"), IsEmpty());
}

TEST_P(Checkpoints, ANodeWhoseMountMendsDoesNotWaitForASlowDeputy) {
  begin(4);
  cluster().network().set_chunk_scale(cluster().scenario().fabric.chunk_scale * 200);
  sicken(2, MountHealth::kFailsWrites);
  wire::Request request;
  request.mutable_suspend();
  client().ask(request);
  run_for(3);
  machine(2).mount = {};
  run_for(5);
  EXPECT_THAT(events("checkpoint"), ::testing::SizeIs(1));
  cluster().network().set_chunk_scale(cluster().scenario().fabric.chunk_scale);
  run_until([&] { return cluster().alive().empty(); });
  start(0);
}

TEST_P(Checkpoints, NobodyIsBlamedForFindingNoRoom) {
  adjust_ = [](Scenario& scenario) { scenario.settings.set_checkpoint_every_s(4); };
  begin(4);
  sicken(victim(), MountHealth::kFindsNoRoom);
  run_for(100);
  machine(victim()).mount = {};
  EXPECT_THAT(events("sick"), IsEmpty());
}

TEST_P(Checkpoints, ACleanUpThatHangsDoesNotStopThem) {
  adjust_ = [](Scenario& scenario) { scenario.settings.set_checkpoint_every_s(4); };
  begin(4);
  run_until_event("checkpoint");
  node(0).hang_tasks(protocol::Pool::kCleanUp);
  fill_disk(10);
  run_for(10);
  const auto before = events("checkpoint").size();
  run_for(90);
  EXPECT_GT(events("checkpoint").size(), before);
  if (machine(0).process != nullptr) node(0).hang_tasks(std::nullopt);
}

/// A newcomer is started and an old node is asked for, over and over.
TEST_P(Checkpoints, TheyEndWhateverNodesComeAndGo) {
  constexpr Seconds kEvery = 15;
  adjust_ = [](Scenario& scenario) {
    scenario.settings.set_checkpoint_every_s(kEvery);
    scenario.fabric.chunk_scale *= 1 + 4 * GetParam();
    scenario.part_s = kEvery / 3 / 6;
    scenario.parts_take_turns = true;
  };
  begin(4, 2);
  run_until_event("checkpoint");
  Seconds last = cluster().now();
  for (int turn = 0; turn < 40 && cluster().failure().empty(); ++turn) {
    auto alive = cluster().alive();
    if (alive.size() == 6) cluster().random().pick(alive)->demand_release(120);
    start(turn % 6);
    for (int second = 0; second < 3; ++second) {
      const auto before = events("checkpoint").size();
      run_for(1);
      if (events("checkpoint").size() > before) last = cluster().now();
      // All its nodes may have been asked for. Until it has resumed, the job is wholly on disk.
      const auto state = cluster().record().state();
      if (state == wire::SUSPENDED || state == wire::STARTING) last += 1;
      ASSERT_LT(cluster().now() - last, 2 * kEvery);
    }
  }
  // The last of its nodes may have been asked for, and the job is still to finish.
  run_until([&] {
    return cluster().alive().empty() ||
           std::ranges::none_of(cluster().record().members(), &wire::Member::has_deadline);
  });
  if (cluster().alive().empty()) {
    EXPECT_TRUE(std::ranges::all_of(cluster().record().members(), [](const wire::Member& member) {
      return member.has_deadline() || !member.working();
    }));
  }
  start(0);
}

TEST_P(Checkpoints, NoSaveIsCalledLateWhileTheLastCheckpointIsWritten) {
  adjust_ = [](Scenario& scenario) {
    scenario.part_s = 50;
    scenario.fabric.chunk_scale *= 10;
  };
  begin(3);
  run_for(0.4 * GetParam());
  cluster().scenario().workload.end_soon();
  run_until_event("finished");
  EXPECT_THAT(warnings(), ::testing::Not(Contains(HasSubstr("a save is late"))));
}

// The disk is far quicker than the links, and the loss comes with the report.
TEST_P(Checkpoints, OneLossDoesNotGoBackBehindOne) {
  adjust_ = [](Scenario& scenario) {
    scenario.settings.set_save_every(1000);
    scenario.fabric.chunk_scale *= 10;
  };
  begin(3);
  run_for(20);
  const Step before = node(0).gauges().step;
  wire::Request request;
  request.mutable_checkpoint();
  client().ask(request);
  run_until_event("checkpoint");
  node(GetParam() % 3).crash();
  run_until_event("rollback");
  EXPECT_EQ(restored_from(), wire::Restore::MEMORY);
  EXPECT_GE(restored_step(), before);
}

TEST_P(Checkpoints, OneIsNotHeldForLongByASaveThatCrawls) {
  adjust_ = [](Scenario& scenario) {
    scenario.settings.set_save_every(1000);
    scenario.fabric.chunk_scale *= 100;
  };
  begin(3);
  run_for(5);
  const Seconds asked_at = cluster().now();
  wire::Request request;
  request.mutable_checkpoint();
  client().ask(request);
  run_until_event("checkpoint");
  EXPECT_LT(cluster().now() - asked_at, 40);
}

// The first finds out that the links have grown thin.
TEST_P(Checkpoints, OnlyTheFirstWaitsForASaveThatCrawls) {
  adjust_ = [](Scenario& scenario) {
    scenario.settings.set_save_every(100'000);
    scenario.settings.set_checkpoint_every_s(0);
  };
  begin(3);
  run_for(5);
  cluster().network().set_chunk_scale(cluster().scenario().fabric.chunk_scale * 200);
  const auto time_one = [&] {
    const Seconds asked_at = cluster().now();
    ask_for_checkpoint();
    run_until([&] { return !client().waiting(); });
    return cluster().now() - asked_at;
  };
  EXPECT_THAT(time_one(), ::testing::AllOf(::testing::Gt(30), ::testing::Lt(40)));
  EXPECT_LT(time_one(), 10);
  EXPECT_LT(time_one(), 10);
  cluster().network().set_chunk_scale(cluster().scenario().fabric.chunk_scale);
  // The old save is still whole, which shows only if those checkpoints cannot be read.
  cluster().job_volume()->set_failing("checkpoints");
  node(GetParam() % 3).crash();
  run_until_event("rollback");
  EXPECT_EQ(restored_from(), wire::Restore::MEMORY);
  cluster().job_volume()->set_failing(std::nullopt);
}

TEST_P(Checkpoints, APowerCutDoesNotTakeOneOutOfTheHistory) {
  adjust_ = [](Scenario& scenario) { scenario.settings.set_save_every(1000); };
  begin(3);
  run_for(5);
  ask_for_checkpoint();
  run_until([&] { return !client().waiting(); });
  for (Process* process : cluster().alive()) process->cut_power();
  cluster().job_volume()->cut_server_power(cluster().random());
  const auto is_it = [](const wire::Event& event) { return event.event() == "checkpoint"; };
  EXPECT_EQ(std::ranges::count_if(cluster().whole_history(), is_it), 1);
  for (const int number : {0, 1, 2}) start(number);
  run_until_event("rollback");
}

}  // namespace
}  // namespace bellows::sim
