// Snapshots that a loss interrupts. The script's own check compares each with a serial run's.

#include <map>

#include "script.hpp"
#include "store/disk/files.hpp"
#include "store/history/history_reader.hpp"

namespace bellows::sim {
namespace {

struct Snapshots : Script {
  /// The hidden folders.
  Names unfinished() {
    Names names = cluster().job_disk().list("snapshots");
    std::erase_if(names, [](const auto& name) { return !name.starts_with('.'); });
    return names;
  }

  void set_mounts(const MountHealth& health) {
    for (Machine& machine : cluster().machines()) machine.mount = health;
  }

  /// How often a snapshot is reported if the history fails when it is published, and its
  /// coordinator dies so much later.
  auto reports_after_death(Seconds delay, bool is_ledger_away = false) {
    adjust_ = [](Scenario& scenario) {
      scenario.workload.snapshot_every(15);
      scenario.settings.set_save_every(10);
    };
    begin(3);
    const std::string file = "snapshots/000000000015.h5";
    cluster().job_volume()->set_failing("events");
    if (is_ledger_away) take_ledger_away(20);
    run_until([&] { return cluster().job_disk().size(file).has_value(); });
    run_for(delay);
    node(0).crash();
    cluster().job_volume()->set_failing(std::nullopt);
    run_until([&] { return cluster().job_disk().size("snapshots/000000000030.h5").has_value(); });
    return std::ranges::count(cluster().whole_history(), file, &wire::Event::file);
  }

  void hold_one_up() {
    adjust_ = [](Scenario& scenario) { scenario.workload.snapshot_every(25); };
    begin(3);
    set_mounts({.kind = MountHealth::kFailsWrites, .paths = "draft"});
    run_until([&] { return is_one_unfinished(); });
    run_for(5);
  }

  /// Returns so long after the job has first said so. It puts up with that for 120 s.
  void refuse_parts_for(Seconds time, MountHealth::Kind how = MountHealth::kFailsWrites) {
    adjust_ = [](Scenario& scenario) {
      scenario.workload.snapshot_every(5);
      for (Seconds& each : scenario.kernel_s) each *= 4;
    };
    begin(3);
    set_mounts({.kind = how, .paths = "snapshots"});
    run_until([&] {
      return std::ranges::any_of(warnings(), [](const std::string& why) {
        return why.starts_with("a snapshot cannot be written");
      });
    });
    run_for(time);
  }

  void hold_one_up_until_a_later_save() {
    hold_one_up();
    const Step step = std::stoull(unfinished().at(0).substr(1));
    run_until([&] { return store::summarise(cluster().job_disk()).saved > step; });
  }

  bool is_one_unfinished() {
    return std::ranges::any_of(cluster().job_disk().list("snapshots"), [&](const auto& name) {
      return name.starts_with('.') && cluster().job_disk().size("snapshots/" + name + "/manifest");
    });
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Snapshots, ::testing::Range(1, 7));

/// A successor has yet to hear which parts are written, when the leavers that wrote them are due.
TEST_P(Snapshots, AHandoverAmongDrainedLeaversRepeatsNoSuperstep) {
  adjust_ = [](Scenario& scenario) {
    scenario.workload.snapshot_every(1);
    scenario.part_s = 0.3 * GetParam();
  };
  begin(12);
  for (int first = 0; first < 9; first += 3) {
    const Machine& leader = coordinator().machine();
    std::vector<Process*> leavers{leader.process};
    for (Process* other : cluster().alive()) {
      if (other != leader.process && leavers.size() < 3) leavers.push_back(other);
    }
    for (Process* leaver : leavers) leaver->demand_release(120);
    run_until([&] { return std::ranges::none_of(leavers, &Process::alive); });
  }
  EXPECT_THAT(events("rollback"), ::testing::IsEmpty());
}

TEST_P(Snapshots, ACoordinatorThatMisreadsAManifestNeitherSpoilsNorLosesOne) {
  adjust_ = [](Scenario& scenario) { scenario.workload.snapshot_every(2); };
  begin(4);
  run_for(GetParam());
  for (Machine& machine : cluster().machines()) machine.mount.slowdown = 10;
  run_until([&] { return is_one_unfinished(); });
  run_until_event("saved");
  run_until([&] { return is_one_unfinished(); });
  machine(0).mount = {.kind = MountHealth::kFlipsReads};
  node(3).crash();
  run_for(GetParam() % 2 == 0 ? 3 : 30);
  for (Machine& machine : cluster().machines()) machine.mount = {};
  run_until_event("snapshot");
  EXPECT_THAT(events("snapshot_lost"), ::testing::IsEmpty());
}

TEST_P(Snapshots, NodesThatMisreadOnAFullDiskGiveNoneUp) {
  adjust_ = [](Scenario& scenario) { scenario.workload.snapshot_every(2); };
  begin(4);
  run_for(GetParam());
  for (Machine& machine : cluster().machines()) machine.mount.slowdown = 10;
  run_until([&] { return is_one_unfinished(); });
  run_until_event("saved");
  run_until([&] { return is_one_unfinished(); });
  for (Machine& machine : cluster().machines()) machine.mount = {.kind = MountHealth::kFlipsReads};
  fill_disk(30);
  node(3).crash();
  run_for(30);
  for (Machine& machine : cluster().machines()) machine.mount = {};
  run_until_event("snapshot");
  EXPECT_THAT(events("snapshot_lost"), ::testing::IsEmpty());
}

TEST_P(Snapshots, ACoordinatorWhoseMountHangsHandsOverThoughTheJobWaitsForThem) {
  adjust_ = [](Scenario& scenario) { scenario.workload.snapshot_every(2); };
  begin(4);
  run_for(0.37 * GetParam());
  const Seconds began = cluster().now();
  machine(0).mount = {.kind = MountHealth::kHangs, .hangs_until = 1e5, .hangs_history = true};
  run_until([&] { return cluster().record().term() > 1; });
  EXPECT_LT(cluster().now() - began, 40);
  run_until([&] { return machine(0).process == nullptr; });
  EXPECT_THAT(events("snapshot_lost"), ::testing::IsEmpty());
}

TEST_P(Snapshots, AWriterThatWasPassedOverCannotSpoilThePublishedFile) {
  adjust_ = [](Scenario& scenario) { scenario.workload.snapshot_every(20); };
  begin(4);
  set_mounts({.kind = MountHealth::kFailsWrites, .paths = "draft"});
  machine(0).mount = {};
  run_until([&] { return !warnings().empty(); });
  const std::string folder = "snapshots/" + unfinished().at(0);
  const auto late =
      cluster().job_disk().patch(folder + '/' + cluster().job_disk().list(folder).at(0));
  run_until_event("snapshot");
  set_mounts({});
  late->write_at(100, "garbled");
}

TEST_P(Snapshots, NoneIsGivenUpForALeaver) {
  adjust_ = [](Scenario& scenario) { scenario.workload.snapshot_every(2); };
  begin(4);
  set_mounts({.kind = MountHealth::kFailsWrites, .paths = "snapshots"});
  run_for(GetParam());
  node(GetParam() % 3).demand_release(60);
  run_for(GetParam() % 2 == 0 ? 25 : 80);
  set_mounts({});
  run_until([&] { return machine(GetParam() % 3).process == nullptr; });
  run_until_event("snapshot");
}

TEST_P(Snapshots, NoneVanishesIfANodeIsLostWhileAnotherIsDueBack) {
  adjust_ = [](Scenario& scenario) { scenario.workload.snapshot_every(6); };
  begin(5);
  set_mounts({.kind = MountHealth::kFailsWrites, .paths = "snapshots"});
  run_until([&] { return !unfinished().empty(); });
  node(1).demand_release(40);
  run_for(10 + GetParam());
  node(3).crash();
  run_until_event("rollback");
  set_mounts({});
  run_until_event("snapshot");
}

TEST_P(Snapshots, AJobThatStopsPublishesNoSuperstepWithoutAllItsSeries) {
  adjust_ = [](Scenario& scenario) {
    scenario.workload.snapshot_every(4 + GetParam());  // Some are of the step of a save.
    scenario.workload.snapshot_in_two_series();
  };
  begin(3);
  run_until([&] { return unfinished().empty(); });
  run_until([&] { return unfinished().size() == 2; });
  set_mounts({.kind = MountHealth::kFailsWrites, .paths = unfinished().at(GetParam() % 2)});
  run_until([&] { return cluster().alive().empty(); });
  set_mounts({});
  for (const int number : {0, 1, 2}) start(number);
  run_until_event("snapshot");
}

TEST_P(Snapshots, OneWhosePartsAreRemovedIsTakenAgainByAReplay) {
  adjust_ = [](Scenario& scenario) {
    scenario.workload.snapshot_every(25);
    scenario.settings.set_save_every(20);
  };
  begin(3);
  run_until([&] { return is_one_unfinished(); });
  run_for(0.004 * (GetParam() - 1));
  cluster().job_disk().remove("snapshots/" + unfinished().at(0));
  run_until_event("snapshot");
}

TEST_P(Snapshots, OneThatIsOwedAtTheStepOfAnAmendmentOutlivesALoss) {
  adjust_ = [](Scenario& scenario) { scenario.workload.snapshot_every(1); };
  begin(3);
  set_mounts({.kind = MountHealth::kFailsWrites, .paths = "draft"});
  wire::Request request;
  request.mutable_suspend();
  client().ask(request);
  run_until([&] { return cluster().alive().empty(); });
  const Step step = store::summarise(cluster().job_disk()).checkpoint;
  cluster().scenario().settings.set_amendments(1);
  cluster().scenario().settings.set_amended_step(step);
  for (const int number : {0, 1, 2}) start(number);
  run_until([&] { return store::summarise(cluster().job_disk()).saved > step; });
  node(GetParam() % 3).crash();
  run_until_event("rollback");
  set_mounts({});
  run_until_event("snapshot");
}

TEST_P(Snapshots, OneIsReportedThoughItsCoordinatorDiesWhileTheHistoryFails) {
  EXPECT_EQ(reports_after_death(0.3 * GetParam()), 1);
}

TEST_P(Snapshots, OneIsReportedThoughTheLedgerIsAwayToo) {
  EXPECT_EQ(reports_after_death(1, true), 1);
}

TEST_P(Snapshots, OneIsReportedThoughItsCoordinatorDiesAsItIsPublished) {
  EXPECT_EQ(reports_after_death(0.008 * (GetParam() - 1), GetParam() % 2 == 0), 1);
}

TEST_P(Snapshots, OneWhosePartsAreRemovedAfterALaterSaveIsStillWritten) {
  hold_one_up_until_a_later_save();
  cluster().job_disk().remove("snapshots/" + unfinished().at(0));
  set_mounts({});
  run_for(10);
}

TEST_P(Snapshots, SoIsOneWhosePartRots) {
  hold_one_up_until_a_later_save();
  const std::string folder = "snapshots/" + unfinished().at(0);
  cluster()
      .job_disk()
      .patch(folder + '/' + cluster().job_disk().list(folder).back())
      ->write_at(0, "rot");
  set_mounts({});
  run_for(10);
  EXPECT_THAT(warnings(), ::testing::Contains(::testing::HasSubstr("are being written again")));
}

TEST_P(Snapshots, OneWhosePartsAreRemovedAsAnOwnerDiesIsStillWritten) {
  hold_one_up();
  cluster().job_disk().remove("snapshots/" + unfinished().at(0));
  node(GetParam() == 1 ? 2 : GetParam() % 3).crash();
  set_mounts({});
  run_for(20);
}

TEST_P(Snapshots, AFaultOfTheSiteThatKeepsComingBackRetiresNobody) {
  adjust_ = [](Scenario& scenario) {
    scenario.workload.snapshot_every(25);
    for (Seconds& each : scenario.kernel_s) each *= 4;
  };
  begin(4);
  for (int round = 0; round < 5; ++round) {
    set_mounts({.kind = MountHealth::kFailsWrites, .paths = "snapshots/.0"});
    run_until([&] { return cluster().alive().front()->gauges().step >= 25U * (round + 1); });
    // It ends for one node after another.
    for (int nth = 0; nth < 4; ++nth) {
      run_for(2);
      machine((GetParam() + nth) % 4).mount = {};
    }
    run_for(5);
  }
  EXPECT_THAT(events("sick"), ::testing::IsEmpty());
}

TEST_P(Snapshots, AFileThatTheDiskRefusesPutsNoMoreThanThreeMinutesAtRisk) {
  adjust_ = [](Scenario& scenario) {
    scenario.workload.snapshot_every(3);
    for (Seconds& each : scenario.kernel_s) each *= 4;
    scenario.settings.clear_save_every();
    scenario.settings.set_save_budget_percent(1e-9);
  };
  begin(3);
  const Seconds saved_at = cluster().now();
  run_for(95 + 12 * GetParam());
  set_mounts({.kind = MountHealth::kFailsWrites, .paths = "draft"});
  run_until([&] { return events("saved").size() > 1; });
  EXPECT_LT(cluster().now() - saved_at, 182);
  set_mounts({});
}

TEST_P(Snapshots, AFileThatTheDiskRefusesHoldsUpNoLeaver) {
  hold_one_up();
  const Seconds asked_at = cluster().now();
  node(GetParam() % 3).demand_release(120);
  run_until([&] { return machine(GetParam() % 3).process == nullptr; });
  EXPECT_LT(cluster().now() - asked_at, 15);
  set_mounts({});
}

TEST_P(Snapshots, ADraftThatIsSpoiltAfterItsSharesWereWrittenIsNotPublished) {
  adjust_ = [](Scenario& scenario) { scenario.workload.snapshot_every(25); };
  begin(3);
  std::string draft;
  Bytes laid_out;
  run_until([&] {
    if (!is_one_unfinished()) return false;
    const std::string folder = "snapshots/" + unfinished().at(0);
    draft = folder + '/' + cluster().job_disk().list(folder).at(0);
    if (draft.find("draft") == std::string::npos) return false;
    const Bytes bytes = store::read_file(cluster().job_disk(), draft).value();
    if (laid_out.empty()) laid_out = bytes;
    return bytes != laid_out;
  });
  const auto size = cluster().job_disk().size(draft).value();
  cluster().job_disk().patch(draft)->write_at(GetParam() % 2 == 0 ? 0 : size - 3, "rot");
  run_until_event("snapshot");
  EXPECT_THAT(warnings(), ::testing::Contains(::testing::HasSubstr("does not read back")));
}

TEST_P(Snapshots, AJobDoesNotStopWhileATryThatWillSucceedIsUnderWay) {
  refuse_parts_for(117 + 0.4 * GetParam());
  set_mounts({.slowdown = 10});
  run_until_event("snapshot");
  set_mounts({});
  EXPECT_THAT(events("rollback"), ::testing::IsEmpty());
}

TEST_P(Snapshots, NorForAMishapOnceTheDiskHasTakenWhatItLongRefused) {
  refuse_parts_for(110);
  set_mounts(
      {.kind = MountHealth::kFailsWrites, .paths = GetParam() % 2 == 0 ? "draft" : "manifest"});
  run_for(15 + GetParam());
  set_mounts({});
  run_until_event("snapshot");
  EXPECT_THAT(events("rollback"), ::testing::IsEmpty());
}

TEST_P(Snapshots, NorForOneSickMountOnceAFullDiskHasRoom) {
  refuse_parts_for(117 + 0.4 * GetParam(), MountHealth::kFindsNoRoom);
  set_mounts({.slowdown = 10});
  machine(1 + GetParam() % 2).mount = {.kind = MountHealth::kFailsWrites};
  run_until_event("snapshot");
  set_mounts({});
  EXPECT_THAT(events("rollback"), ::testing::IsEmpty());
}

TEST_P(Snapshots, ButItStopsIfTheTriesGoOnFailing) {
  refuse_parts_for(119);
  EXPECT_EQ(cluster().record().state(), wire::RUNNING);
  run_for(6);
  EXPECT_NE(cluster().record().state(), wire::RUNNING);
  run_until([&] { return cluster().alive().empty(); });
  set_mounts({});
  start(0);
}

TEST_P(Snapshots, OneWhosePartsAreRemovedAfterALaterSaveOutlivesAnOwner) {
  hold_one_up_until_a_later_save();
  cluster().job_disk().remove("snapshots/" + unfinished().at(0));
  node((GetParam() + 1) % 3).crash();
  set_mounts({});
  run_for(20);
  EXPECT_THAT(events("snapshot_lost"), ::testing::IsEmpty());
}

TEST_P(Snapshots, SoDoesOneWhosePartsAreRemovedAfterTheRecovery) {
  hold_one_up_until_a_later_save();
  const std::string folder = "snapshots/" + unfinished().at(0);
  node(GetParam() % 3).crash();
  run_until_event("repaired");
  run_for(3);
  cluster().job_disk().remove(folder);
  set_mounts({});
  run_for(20);
  EXPECT_THAT(events("snapshot_lost"), ::testing::IsEmpty());
}

TEST_P(Snapshots, AndOneWhosePartsAreRemovedAfterAnOwnerWasReleased) {
  hold_one_up();
  const std::string folder = "snapshots/" + unfinished().at(0);
  node(GetParam() % 3).demand_release(120);
  run_until([&] { return machine(GetParam() % 3).process == nullptr; });
  cluster().job_disk().remove(folder);
  set_mounts({});
  run_for(20);
  EXPECT_THAT(events("snapshot_lost"), ::testing::IsEmpty());
}

using SnapshotsExpectedToFail = Snapshots;
INSTANTIATE_TEST_SUITE_P(Seeds, SnapshotsExpectedToFail, ::testing::Values(1));

/// A server of NFS 4 holds up changes to a file that a dead machine has read, until its lease ends.
TEST_P(SnapshotsExpectedToFail, TheyGoOnWhileTheMovieWaitsForALease) {
  expect_to_fail("snapshots-wait-for-an-nfs-lease.md", "three snapshots took");
  adjust_ = [](Scenario& scenario) { scenario.workload.snapshot_every(10); };
  begin(3);
  run_until_event("snapshot");
  run_for(1);
  const Seconds began = cluster().now();
  set_mounts({.kind = MountHealth::kHangs, .paths = "movie", .hangs_until = began + 90});
  for (int more = 0; more < 3; ++more) run_until_event("snapshot");
  const Seconds took = cluster().now() - began;
  require(took < 30, fmt::format("three snapshots took {:.0f} s", took));
}

/// The usual check at the end allows no snapshot to be given up, so the test makes its own.
struct DestroyedSnapshot : Snapshots {
  void TearDown() override { EXPECT_EQ(cluster().failure(), ""); }
};
INSTANTIATE_TEST_SUITE_P(Seeds, DestroyedSnapshot, ::testing::Values(1));

TEST_P(DestroyedSnapshot, IsNamedIfItIsGivenUpAndCostsNothingElse) {
  hold_one_up_until_a_later_save();
  cluster().job_disk().remove("snapshots/" + unfinished().at(0));
  node(2).crash();
  set_mounts({});
  run_for(20);
  cluster().scenario().workload.end_soon();
  run_until([&] { return cluster().finished() && cluster().alive().empty(); });

  const Answer expected = cluster().scenario().workload.run_serially();
  std::map<std::string, Names> reports;
  Names digests;
  for (const wire::Event& event : cluster().whole_history()) {
    if (event.event().starts_with("snapshot")) reports[event.file()].push_back(event.event());
    if (event.event() == "finished") digests.push_back(event.digest());
  }
  EXPECT_EQ(digests, Names{expected.digest});
  for (const auto& [path, bytes] : expected.snapshots) {
    if (path == "snapshots/000000000025.h5" && !cluster().job_disk().size(path)) {
      EXPECT_EQ(reports[path], Names{"snapshot_lost"});
      continue;
    }
    EXPECT_EQ(reports[path], Names{"snapshot"}) << path;
    EXPECT_EQ(store::read_file(cluster().job_disk(), path), bytes) << path;
  }
}

}  // namespace
}  // namespace bellows::sim
