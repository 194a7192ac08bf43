// A job that stops does not give its save away, nor a checkpoint for one that it has not read.

#include "script.hpp"
#include "store/checkpoint/checkpoints.hpp"

namespace bellows::sim {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

struct Stops : Script {
  Stops() { checks_last_copy_ = true; }

  void ask_for_checkpoint() {
    wire::Request request;
    request.mutable_checkpoint();
    client().ask(request);
    run_until([&] { return !client().waiting(); });
  }

  wire::Manifest checkpoint() {
    ask_for_checkpoint();
    run_for(3);
    return on_disk().at(0);
  }

  void suspend() {
    wire::Request request;
    request.mutable_suspend();
    client().ask(request);
    run_until_all_have_gone();
  }

  std::vector<wire::Manifest> on_disk() {
    const auto watcher = std::make_shared<Volume::Mount>(cluster().job_volume(), 0);
    return store::Checkpoints(watcher).list().manifests;
  }

  Step newest_on_disk() { return on_disk().empty() ? 0 : on_disk().front().cursor().step(); }

  Step last(const std::string& kind) {
    Step step = 0;
    for (const auto& event : cluster().whole_history()) {
      if (event.event() == kind) step = event.step();
    }
    return step;
  }

  void damage(const wire::Manifest& checkpoint) {
    ASSERT_TRUE(cluster().job_volume()->damage("checkpoints/" + checkpoint.name() + "/part-",
                                               cluster().random()));
  }

  void poison_a_tile() {
    for (Machine& machine : cluster().machines()) {
      machine.poison = [step = cluster().alive().front()->gauges().step + 3](TileId tile, Step at) {
        return at == step && tile == 7 ? std::optional(Ailment::kCrash) : std::nullopt;
      };
    }
  }

  void run_until_all_have_gone() {
    run_until([&] { return cluster().alive().empty(); });
  }

  void start_all() {
    for (Machine& machine : cluster().machines()) machine.poison = nullptr;
    for (int number = 0; number < 4; ++number) start(number);
  }

  void resume() {
    start_all();
    run_until_event("rollback");
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Stops, ::testing::Range(0, 4));

TEST_P(Stops, OneIsNotHeldUpByAWaitForNodes) {
  adjust_ = [](Scenario& scenario) {
    const auto& engine = scenario.workload.engine();
    scenario.memory_bytes = engine.live_bytes(0) * engine.tiling().tile_count() * 3 / 4;
  };
  begin(4);
  suspend();
  start(GetParam());
  run_for(5 * kTimeout);
  ASSERT_EQ(cluster().record().state(), wire::STARTING);
  suspend();
  EXPECT_EQ(cluster().record().state(), wire::SUSPENDED);
  resume();
}

// ---- While the disk is full.

TEST_P(Stops, OneForAFaultWaitsUntilItsSaveIsWritten) {
  begin(4);
  cluster().job_volume()->set_failing("checkpoints");
  poison_a_tile();
  for (int times = 0; times < 3; ++times) run_for(250);
  EXPECT_THAT(events("failed"), IsEmpty());
  EXPECT_THAT(warnings(), Contains(HasSubstr("its last save cannot be written")));
  cluster().job_volume()->set_failing(std::nullopt);
  run_until_all_have_gone();
  EXPECT_GE(newest_on_disk(), last("saved"));
  resume();
}

TEST_P(Stops, OneForSnapshotsLapsesIfTheDiskIsMendedFirst) {
  adjust_ = [](Scenario& scenario) { scenario.workload.snapshot_every(20); };
  begin(4);
  cluster().job_volume()->set_full(true);
  run_for(250);
  EXPECT_EQ(cluster().alive().size(), 4);
  cluster().job_volume()->set_full(false);
  run_until_event("snapshot");
  run_until_event("saved");
  EXPECT_THAT(events("suspended"), IsEmpty());
}

TEST_P(Stops, OneForSnapshotsAloneWritesItsSave) {
  adjust_ = [](Scenario& scenario) { scenario.workload.snapshot_every(20); };
  begin(4);
  cluster().job_volume()->set_failing("snapshots");
  run_until_all_have_gone();
  EXPECT_GE(newest_on_disk(), last("saved"));
  cluster().job_volume()->set_failing(std::nullopt);
  resume();
}

TEST_P(Stops, OneThatEveryNodeDiedInDoesNotEndTheNextRun) {
  begin(4);
  checkpoint();
  cluster().job_volume()->set_failing("checkpoints");
  poison_a_tile();
  run_until([&] { return is_only_writing(); });
  for (Process* process : cluster().alive()) process->crash();
  cluster().job_volume()->set_failing(std::nullopt);
  resume();
  EXPECT_THAT(events("failed"), IsEmpty());
}

TEST_P(Stops, AMomentWithoutRoomDoesNotCostLaterCheckpointsTheirSpare) {
  begin(4);
  cluster().job_volume()->set_quota(0);
  ask_for_checkpoint();
  cluster().job_volume()->set_quota(1 << 30);
  checkpoint();
  checkpoint();
  wire::Request request;
  request.mutable_checkpoint();
  client().ask(request);
  std::size_t fewest = 2;
  run_until([&] {
    fewest = std::min(fewest, on_disk().size());
    return !client().waiting();
  });
  EXPECT_EQ(fewest, 2);
}

TEST_P(Stops, NoRoomIsMadeOnTheStrengthOfACheckpointThatDoesNotReadBack) {
  begin(4);
  const auto older = checkpoint();
  const auto newer = checkpoint();
  if (GetParam() % 2 == 0) damage(newer);
  if (GetParam() % 2 == 1) cluster().job_volume()->set_failing(newer.name() + "/part-");
  cluster().job_volume()->set_quota(0);
  ask_for_checkpoint();
  EXPECT_EQ(on_disk().size(), 2);
  EXPECT_THAT(warnings(), Contains(HasSubstr(newer.name())));
  cluster().job_volume()->set_quota(1 << 30);
  cluster().job_volume()->set_failing(std::nullopt);
}

// ---- With checkpoints that are of no use.

TEST_P(Stops, WithNoCheckpointThatVerifiesTheUserDecides) {
  begin(4);
  checkpoint();
  suspend();
  const bool are_gone = GetParam() % 2 == 1;
  for (const auto& manifest : on_disk())
    are_gone ? cluster().job_disk().remove("checkpoints/" + manifest.name()) : damage(manifest);
  const auto bytes = cluster().job_volume()->bytes_of_checkpoints();
  for (int times = 0; times < 2; ++times) {
    start_all();
    run_until_all_have_gone();
    EXPECT_THAT(cluster().record().outcome(), HasSubstr("start-again"));
  }
  EXPECT_THAT(events("rollback"), IsEmpty());
  EXPECT_EQ(cluster().job_volume()->bytes_of_checkpoints(), bytes);
  cluster().job_disk().create("start-again")->sync();
  resume();
  checkpoint();
  EXPECT_FALSE(cluster().job_disk().size("start-again"));
}

TEST_P(Stops, OneDoesNotTrustACheckpointThatWasCondemnedInAnEarlierTerm) {
  begin(4);
  checkpoint();
  run_for(100);
  suspend();
  damage(on_disk().at(0));
  resume();
  run_until_event("saved");
  coordinator().crash();
  run_until_event("rollback");
  start_all();
  run_for(20);
  poison_a_tile();
  run_until_all_have_gone();
  EXPECT_GE(newest_on_disk(), last("saved"));
  EXPECT_EQ(last("failed"), newest_on_disk());
  resume();
}

TEST_P(Stops, ACheckpointOfAnotherTilingIsRefusedAndLeftAlone) {
  begin(4);
  suspend();
  const store::Checkpoints folder(std::make_shared<Volume::Mount>(cluster().job_volume(), 0));
  const auto written = on_disk().at(0);
  auto other = written;
  other.mutable_schema()->set_tiles(0, 2 * written.schema().tiles(0));
  folder.parts(written.name()).write_manifest(other, 0);
  start_all();
  run_until_all_have_gone();
  EXPECT_THAT(cluster().record().outcome(), HasSubstr("another grid, tiling or fields"));
  EXPECT_EQ(on_disk().size(), 1);
  folder.parts(written.name()).write_manifest(written, 0);
  resume();
}

// ---- With one bad mount.

TEST_P(Stops, AllNodesAreReclaimedInTimeThoughOneCannotWrite) {
  begin(4);
  const int sick = GetParam() < 2 ? 0 : 2;
  machine(sick).mount = {.kind = MountHealth::kFailsWrites};
  if (GetParam() % 2 == 0) machine(sick).mount = {.kind = MountHealth::kHangs, .hangs_until = 1e5};
  const Seconds demanded = cluster().now();
  for (Process* process : cluster().alive()) process->demand_release(120);
  run_until_event("suspended");
  EXPECT_LT(cluster().now() - demanded, 90);
  EXPECT_GE(newest_on_disk(), last("saved"));
  run_until_all_have_gone();
  machine(sick).mount = {};
  resume();
}

}  // namespace
}  // namespace bellows::sim
