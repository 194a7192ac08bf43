// A shared disk that fails just when it is needed most.

#include "script.hpp"
#include "store/checkpoint/checkpoints.hpp"

namespace bellows::sim {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;

struct FailingDisk : Script {
  /// Gives two checkpoints, the newer first.
  std::vector<wire::Manifest> begin_with_checkpoints() {
    begin(4);
    for (int taken = 0; taken < 2; ++taken) {
      wire::Request request;
      request.mutable_checkpoint();
      client().ask(request);
      run_until([&] { return !client().waiting(); });
      run_for(3);
    }
    return on_disk();
  }

  std::vector<wire::Manifest> on_disk() {
    const auto watcher = std::make_shared<Volume::Mount>(cluster().job_volume(), 0);
    return store::Checkpoints(watcher).list().manifests;
  }

  /// Restarts every node while such paths fail. Gives the step that the job goes on from.
  Step resume_while_failing(const std::string& path, Seconds lasts) {
    cluster().job_volume()->set_failing(path);
    cluster().timeline().after(lasts,
                               [this] { cluster().job_volume()->set_failing(std::nullopt); });
    for (Process* process : cluster().alive()) process->crash();
    for (int number = 0; number < 4; ++number) start(number);
    run_until_event("rollback");
    EXPECT_FALSE(events("warning").empty()) << "the recovery never met the failing disk";
    return restored_step();
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, FailingDisk, ::testing::Range(1, 4));

TEST_P(FailingDisk, TheJobWaitsUntilItCanListItsCheckpoints) {
  const auto written = begin_with_checkpoints();
  EXPECT_EQ(resume_while_failing("checkpoints", 200), written.at(0).cursor().step());
}

TEST_P(FailingDisk, ASuspensionOutlastsOneFailedCheckpoint) {
  begin(4);
  cluster().job_volume()->set_full(true);
  wire::Request request;
  request.mutable_suspend();
  client().ask(request);
  run_until([&] { return !client().waiting(); });
  run_for(0.8);
  cluster().job_volume()->set_full(false);
  run_until([&] { return cluster().alive().empty(); });
  for (int number = 0; number < 4; ++number) start(number);
}

TEST_P(FailingDisk, ADamagedManifestIsNamedBeforeItIsDeleted) {
  const auto written = begin_with_checkpoints();
  const auto path = cluster().job_volume()->damage(
      "checkpoints/" + written.at(0).name() + "/manifest", cluster().random());
  wire::Request request;
  request.mutable_checkpoint();
  client().ask(request);
  run_until_event("checkpoint");
  EXPECT_THAT(warnings(), ::testing::ElementsAre(::testing::HasSubstr(path.value())));
}

TEST_P(FailingDisk, ManifestsThatFailForAWhileAreNotPassedOver) {
  const auto written = begin_with_checkpoints();
  EXPECT_EQ(resume_while_failing("/manifest", 40), written.at(0).cursor().step());
}

TEST_P(FailingDisk, PartsThatFailForAWhileCondemnNothing) {
  const auto written = begin_with_checkpoints();
  EXPECT_EQ(resume_while_failing("/part-", 40), written.at(0).cursor().step());
  EXPECT_EQ(on_disk().size(), 2);
}

TEST_P(FailingDisk, PartsThatKeepFailingArePassedOverButKept) {
  const auto written = begin_with_checkpoints();
  EXPECT_EQ(resume_while_failing(written.at(0).name() + "/part-", 1000),
            written.at(1).cursor().step());
  EXPECT_EQ(on_disk().size(), 2);
}

TEST_P(FailingDisk, AManifestThatKeepsFailingIsPassedOver) {
  const auto written = begin_with_checkpoints();
  EXPECT_EQ(resume_while_failing(written.at(0).name() + "/manifest", 1000),
            written.at(1).cursor().step());
}

TEST_P(FailingDisk, ALongJobWaitsToWriteItsFinalState) {
  begin(4);
  run_for(250);
  cluster().job_volume()->set_failing("checkpoints");
  cluster().scenario().workload.end_soon();
  run_for(20);
  cluster().job_volume()->set_failing(std::nullopt);
  run_until([&] { return cluster().finished(); });
  EXPECT_EQ(on_disk().size(), 1);
}

TEST_P(FailingDisk, AJobWhoseDiskStaysAwayKeepsItsResult) {
  begin(4);
  cluster().job_volume()->set_failing("checkpoints");
  cluster().scenario().workload.end_soon();
  for (int times = 0; times < 16; ++times) run_for(250);
  EXPECT_THAT(warnings(), Contains(HasSubstr("its final state cannot be written")));
  EXPECT_EQ(cluster().alive().size(), 4);
  EXPECT_FALSE(cluster().finished());
  cluster().job_volume()->set_failing(std::nullopt);
  run_until([&] { return cluster().finished(); });
  EXPECT_TRUE(on_disk().at(0).cursor().finished());
  EXPECT_THAT(events("rollback"), ::testing::IsEmpty());
}

TEST_P(FailingDisk, ANewcomerThatCannotReadTheHistoryDoesNotBelieveAWipedLedger) {
  begin(3, 1);
  cluster().job_volume()->set_failing("events");
  cluster().ledger().wipe();
  start(3);
  run_for(5 * kTimeout);
  cluster().job_volume()->set_failing(std::nullopt);
  run_until([&] { return works(3); });
  EXPECT_THAT(events("rollback"), ::testing::IsEmpty());
}

// The check of saves fails this if the job goes back behind that save.
TEST_P(FailingDisk, ASaveThatOnlyTheHistoryKnowsOfIsNotLost) {
  begin(2);
  run_until_event("saved");
  cluster().job_volume()->set_failing("events");
  node(0).crash();
  run_for(5 * kTimeout);
  cluster().job_volume()->set_failing(std::nullopt);
  run_until_event("rollback");
}

}  // namespace
}  // namespace bellows::sim
