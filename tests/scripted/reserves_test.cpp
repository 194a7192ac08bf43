// A node that has been put out keeps its saved copies within reach until the job has made new ones.

#include "script.hpp"
#include "store/history/history.hpp"

namespace bellows::sim {
namespace {

class Reserves : public Script {
 protected:
  Reserves() { checks_last_copy_ = true; }

  /// A repair takes seconds. `pair_` are the two holders of some tile, and the disk is full.
  void begin_with_pair() {
    adjust_ = [](Scenario& scenario) { scenario.fabric.chunk_scale *= 10; };
    begin(5);
    run_for(0.13 * GetParam());
    fill_disk(kFullFor);
    for (TileId tile = 0; pair_.size() < 2; ++tile) {
      pair_.clear();
      for (int number = 1; number < 5; ++number) {
        if (holds(number, tile)) pair_.push_back(number);
      }
    }
  }

  void put_out_first(Ailment ailment) {
    const NodeId sick = node(pair_[0]).id();
    node(pair_[0]).ail(ailment);
    run_until([&] { return cluster().member(sick) == nullptr; });
  }

  void expect_save_to_outlive_second() {
    const auto era = cluster().record().era();
    node(pair_[1]).cut_power();
    const NodeId dead =
        protocol::member_named(cluster().record(), machine(pair_[1]).name)->info().id();
    run_until([&] {
      const auto& record = cluster().record();
      return record.era() > era && record.has_restore() && cluster().member(dead) == nullptr;
    });
    EXPECT_EQ(restored_from(), wire::Restore::MEMORY);
  }

  bool is_gone(int number) { return machine(number).process == nullptr; }

  static constexpr Seconds kFullFor = 150;
  std::vector<int> pair_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Reserves, ::testing::Range(0, 4));

TEST_P(Reserves, ANodeThatIsRetiredJustAsItsPartnerDiesIsTakenBack) {
  begin_with_pair();
  put_out_first(Ailment::kCrash);
  expect_save_to_outlive_second();
  run_until([&] { return is_gone(pair_[0]); });
}

// Until its kernel returns, it could not join again.
TEST_P(Reserves, SoIsOneThatWasSetAside) {
  begin_with_pair();
  put_out_first(Ailment::kHang);
  expect_save_to_outlive_second();
}

TEST_P(Reserves, AndOneWhosePartnerDiesInTheRepair) {
  begin_with_pair();
  put_out_first(Ailment::kCrash);
  run_until([&] { return cluster().record().state() == wire::RUNNING; });
  expect_save_to_outlive_second();
}

TEST_P(Reserves, ItGoesOnceTheRepairHasEndedThoughItReachesNoLedger) {
  begin_with_pair();
  put_out_first(Ailment::kCrash);
  run_for(3);
  ++machine(pair_[0]).ledger_cuts;
  const Seconds since = cluster().now();
  run_until([&] { return is_gone(pair_[0]); });
  EXPECT_LT(cluster().now() - since, 30);
}

// With no coordinator, `cancel` ends the job in its folder alone.
TEST_P(Reserves, ItGoesIfTheJobIsEndedWithoutACoordinator) {
  begin_with_pair();
  cluster().job_volume()->set_full(false);
  put_out_first(Ailment::kCrash);
  run_for(0.5);
  for (int number = 0; number < 5; ++number) {
    if (number != pair_[0]) node(number).pause(60);
  }
  run_for(1);
  ASSERT_FALSE(is_gone(pair_[0]));
  wire::JobStatus status;
  status.set_term(cluster().record().term());
  status.set_state(wire::FAILED);
  const std::shared_ptr<store::Disk> disk(&cluster().job_disk(), [](auto*) {});
  store::open_history(disk, store::read_head(*disk).value())->write_final_status(status);
  run_for(10);
  EXPECT_TRUE(is_gone(pair_[0]));
  store::clear_final_status(*disk);
}

TEST_P(Reserves, ItKeepsItsDeadlineThoughItHearsNobody) {
  begin_with_pair();
  put_out_first(Ailment::kCrash);
  run_for(3);
  if (is_gone(pair_[0])) return;
  ++machine(pair_[0]).ledger_cuts;
  std::vector<int> others{0, 1, 2, 3, 4};
  std::erase(others, pair_[0]);
  cut({pair_[0]}, others, 200);
  node(pair_[0]).demand_release(120);
  run_for(120);
  EXPECT_TRUE(is_gone(pair_[0]));
}

TEST_P(Reserves, ANodeThatIsBackWithItsCopiesIsNotReleasedInTheRepair) {
  begin_with_pair();
  const NodeId put_out = node(pair_[0]).id();
  node(pair_[0]).pause(2 * kTimeout);
  run_until([&] {
    const auto* member = protocol::member_named(cluster().record(), machine(pair_[0]).name);
    return member != nullptr && member->info().id() != put_out;
  });
  require(cluster().record().state() == wire::RUNNING, "the recovery has yet to take stock");
  node(pair_[0]).demand_release(120);
  expect_save_to_outlive_second();
}

}  // namespace
}  // namespace bellows::sim
