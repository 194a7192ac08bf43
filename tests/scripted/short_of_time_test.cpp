// Nodes that are told to end, and are then killed, have secured the save first.

#include <algorithm>
#include <map>

#include "promise_script.hpp"
#include "store/history/history_reader.hpp"

namespace bellows::sim {
namespace {

using ::testing::IsEmpty;

class ShortOfTime : public PromiseScript {
 protected:
  /// Of eight, without the coordinator. Some tile has both its copies on them.
  std::vector<int> four_with_fewest_last_copies() {
    std::map<int, std::vector<int>> by_count;
    for (unsigned set = 0; set < 256; set += 2) {
      std::vector<int> numbers;
      for (int number = 0; number < 8; ++number) {
        if ((set >> number & 1) != 0) numbers.push_back(number);
      }
      int count = 0;
      for (TileId tile = 0; tile < 64; ++tile)
        count += std::ranges::count_if(numbers, [&](int it) { return holds(it, tile); }) == 2;
      if (numbers.size() == 4 && count > 0) by_count[count] = numbers;
    }
    return by_count.begin()->second;
  }
  void kill_all() {
    for (Process* process : cluster().alive()) process->crash();
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, ShortOfTime, ::testing::Range(1, 4));

TEST_P(ShortOfTime, LeaversWhoseSeedsCannotArriveSendTheLastCopiesFirst) {
  constexpr Seconds kNotice = 40;
  adjust_ = [&](Scenario& scenario) {
    scenario.fabric.chunk_scale *= 120;  // A node's eight tiles take 48 s to cross its link.
    scenario.part_s = 200;
    scenario.settings.set_release_within_s(kNotice);
    scenario.settings.set_save_every(100'000);
  };
  begin(8);
  const Step promised = saved_step();
  const std::vector<int> leavers = four_with_fewest_last_copies();
  for (const int number : leavers) node(number).demand_release(kNotice);
  run_for(kNotice);
  ASSERT_THAT(events("released"), IsEmpty());
  ASSERT_THAT(events("checkpoint"), IsEmpty());
  for (const int number : leavers) node(number).crash();
  expect_to_go_on_from(promised);
  EXPECT_EQ(restored_from(), wire::Restore::MEMORY);
  cluster().scenario().part_s = 0.1;
}

TEST_P(ShortOfTime, AJobThatIsToldToEndDoesNotAwaitALongSuperstepWithItsSaveUnwritten) {
  adjust_ = [](Scenario& scenario) {
    for (Seconds& kernel_s : scenario.kernel_s) kernel_s *= 100;
    scenario.settings.set_save_every(1);
    scenario.part_s = 8;
  };
  begin(3);
  run_until_event("step");
  run_for(5);
  const Step promised = saved_step();
  for (Process* process : cluster().alive()) process->demand_release(120);
  run_for(30);
  kill_all();
  for (const int number : {0, 1, 2}) start(number);
  expect_to_go_on_from(promised);
}

TEST_P(ShortOfTime, ACoordinatorWithNoLedgerHasTheSaveWrittenOnceAllAreToldToEnd) {
  begin(4);
  take_ledger_away(32);
  if (GetParam() == 3) node(2).pause(40);
  run_for(1);
  for (Process* process : cluster().alive()) process->demand_release(120);
  run_for(30);
  const Step promised = saved_step();
  kill_all();
  run_for(2);
  for (const int number : {0, 1, 2}) start(number);
  expect_to_go_on_from(promised);
}

TEST_P(ShortOfTime, NodesWithNoCoordinatorAndNoLedgerWriteTheSaveUnasked) {
  begin(3 + GetParam());
  run_until_event("saved");
  run_for(0.3);
  const Step promised = saved_step();
  take_ledger_away(31);
  node(0).crash();
  for (Process* process : cluster().alive()) process->demand_release(120);
  run_for(30);
  kill_all();
  run_for(2);
  for (const int number : {0, 1, 2}) start(number);
  expect_to_go_on_from(promised);
  EXPECT_EQ(restored_from(), wire::Restore::CHECKPOINT);
}

TEST_P(ShortOfTime, TheyWriteASaveThatWasReportedBeforeTheyHeardToKeepIt) {
  adjust_ = [](Scenario& scenario) { scenario.disk_latency = 0.2; };
  begin(4);
  const auto reported = [&] { return store::summarise(cluster().job_disk()).saved.value_or(0); };
  run_until([&, before = reported()] { return reported() > before; });
  const Step promised = reported();
  take_ledger_away(31);
  node(0).crash();
  for (Process* process : cluster().alive()) process->demand_release(120);
  run_for(30);
  kill_all();
  run_for(2);
  for (const int number : {0, 1, 2}) start(number);
  expect_to_go_on_from(promised);
}

}  // namespace
}  // namespace bellows::sim
