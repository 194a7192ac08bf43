// The job does not look again at what has changed since it decided. Both bugs are still open.

#include "timed_script.hpp"

namespace bellows::sim {
namespace {

class LateNews : public TimedScript {};
INSTANTIATE_TEST_SUITE_P(Seeds, LateNews, ::testing::Values(1));

TEST_P(LateNews, NodesThatJoinBeforeAJobHasStoppedForWantOfThemKeepItGoing) {
  expect_to_fail("newcomers-are-sent-away-as-not-fitting.md", "suspended beside newcomers");
  begin_at({.kernel_s = 0.5, .is_timed = false}, 4, 4);
  reclaim(0, 4);
  run_for(1);
  for (int number = 4; number < 8; ++number) join(number);
  ASSERT_THAT(events("suspended"), ::testing::IsEmpty());
  run_for(120);
  require(events("suspended").empty(), "the job was suspended beside newcomers");
}

TEST_P(LateNews, ARepairThatGivesUpRacksSaysSo) {
  expect_to_fail("a-repair-gives-up-racks-in-silence.md", "no warning");
  adjust_ = [](Scenario& scenario) { scenario.settings.set_save_every(1000); };
  begin(10, 0, 8);
  ASSERT_EQ(cluster().record().layout().separation(), wire::RACKS_APART);
  node(9).crash();
  run_until_event("repaired");
  ASSERT_EQ(cluster().record().layout().separation(), wire::SAME_RACK);
  run_for(0.5);
  require(!warnings().empty(), "both copies lie in one rack, with no warning");
}

}  // namespace
}  // namespace bellows::sim
