// A save that has stopped getting on is given up, so that another can be made.

#include "timed_script.hpp"

namespace bellows::sim {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::Not;

class Standstill : public TimedScript {};
INSTANTIATE_TEST_SUITE_P(Seeds, Standstill, ::testing::Range(1, 3));

TEST_P(Standstill, ARepairThatTheCatalogNeverHearsOfDoesNotEndAllSaves) {
  begin(4);
  node(3).crash();
  run_until([&] { return is_taking_stock(); });
  run_until([&] { return !is_taking_stock(); });
  machine(0).garbles = [](wire::Message& message) {
    if (message.has_reports()) message.mutable_reports()->clear_inventories();
  };
  run_until_event("rollback");
  run_until_event("saved");
  EXPECT_THAT(warnings(), Contains(HasSubstr("has not listed tile")));
}

TEST_P(Standstill, ASaveThatIsOnlySlowIsLeftAlone) {
  begin_at({.kernel_s = 0.2, .crossing_s = 8, .tiles = 64, .is_timed = false}, 4, 0);
  const Seconds began = cluster().now();
  run_until_event("saved");
  EXPECT_GT(cluster().now() - began, 120);
  EXPECT_THAT(warnings(), Not(Contains(HasSubstr("a save failed"))));
}

}  // namespace
}  // namespace bellows::sim
