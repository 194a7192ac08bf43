// A field that has not changed is shared with the last save, and so is any damage to it.

#include "timed_script.hpp"

namespace bellows::sim {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

class DamagedCopy : public TimedScript {
 protected:
  static constexpr int kRock = 1;  ///< The field that seldom changes.

  /// Every copy is on its node's disk.
  void begin_spilling(Step save_every, Seconds crossing_s = 0.2) {
    adjust_ = [=](Scenario& scenario) {
      scenario.workload = Workload::without_reductions(16);
      *scenario.settings.mutable_schema() = scenario.workload.schema();
      scenario.settings.set_save_every(save_every);
      scenario.kernel_s.assign(16, 0.5);
      scenario.fabric.chunk_scale = crossing_s * scenario.fabric.link_bytes_per_s /
                                    static_cast<double>(scenario.workload.engine().packed_bytes(0));
      scenario.shelf_bytes = 0;
    };
    begin(4);
    run_for(0.1);
  }

  /// One that n1 owns, and whose other copy is on n0 alone.
  TileId tile_of_the_first_two() {
    TileId tile = 0;
    while (&owner_of(tile) != &node(1) || !holds(0, tile) || holds(2, tile) || holds(3, tile))
      ++tile;
    return tile;
  }

  /// In the newest save that n1 has of that tile.
  SharedBlob rock_of(TileId tile) { return node(1).copies().newest(tile).fields.at(kRock).blob; }

  void damage(const Blob& blob) {
    auto& scratch = node(1).scratch();
    for (int key = 0;; ++key) {
      const auto file = fmt::format("spill/{}-", key);
      scratch.set_failing(file);
      try {
        blob.fetch();
      } catch (const Error&) {
        scratch.set_failing(std::nullopt);
        scratch.damage(file, cluster().random());
        return cluster().tell(&sim::Watcher::on_fault,
                              Fault{FaultKind::kSpillDamage, {&machine(1)}});
      }
    }
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, DamagedCopy, ::testing::Range(1, 4));

TEST_P(DamagedCopy, TheNextSaveOutlivesTheOtherHolder) {
  begin_spilling(1);
  const TileId tile = first_tile_of(1);
  damage(*rock_of(tile));
  run_until_event("saved");
  second_holder_of(tile).crash();
  run_until_event("rollback");
  EXPECT_EQ(restored_from(), wire::Restore::MEMORY);
  EXPECT_THAT(warnings(), Contains(HasSubstr("truncated or damaged")));
  EXPECT_THAT(events("sick"), IsEmpty());
}

TEST_P(DamagedCopy, SoItDoesIfTheKeepersCopyIsTheOne) {
  begin_spilling(1);
  TileId tile = 0;
  while (&owner_of(tile) == &node(1) || !holds(1, tile)) ++tile;
  damage(*rock_of(tile));
  run_until_event("saved");
  owner_of(tile).crash();
  run_until_event("rollback");
  EXPECT_EQ(restored_from(), wire::Restore::MEMORY);
}

// It has been read back by then, and the scrubber meets it in the older save.
TEST_P(DamagedCopy, OrIfItIsFoundWhileThatSaveIsUnderWay) {
  begin_spilling(1, 15);
  const TileId tile = tile_of_the_first_two();
  const auto rock = rock_of(tile);
  run_for(8);
  ASSERT_EQ(rock_of(tile), rock);
  damage(*rock);
  run_until_event("saved");
  ASSERT_THAT(warnings(), Contains(HasSubstr("bad copy")));
  node(0).crash();
  run_until_event("rollback");
  EXPECT_EQ(restored_from(), wire::Restore::MEMORY);
}

TEST_P(DamagedCopy, ASaveThatLeaversWaitForDoesNotCountItEither) {
  begin_spilling(1);
  damage(*rock_of(tile_of_the_first_two()));
  reclaim(2, 4);
  run_until_event("saved");
  require(!warnings().empty(), "a save counted a damaged copy");
}

TEST_P(DamagedCopy, ALeaverWithTimeLeftWaitsForTheSaveThatMendsIt) {
  begin_spilling(100'000);
  // Its word that it has nothing left to do is slow to come.
  machine(0).garbles = [](wire::Message& message) {
    if (!message.has_reports()) return;
    for (auto& report : *message.mutable_reports()->mutable_reports()) report.clear_idle();
  };
  reclaim(3, 4);
  run_until_event("switch");
  wire::Request request;
  request.mutable_checkpoint();
  client().ask(request);
  run_until_event("checkpoint");
  run_for(3);
  damage(*rock_of(tile_of_the_first_two()));
  run_until_event("warning");
  ASSERT_THAT(warnings().back(), HasSubstr("bad copy"));
  machine(0).garbles = nullptr;
  time_until_gone(3, 4);
  run_for(1);
  EXPECT_THAT(events("released"), Contains("n3"));
  EXPECT_THAT(events("exposed"), IsEmpty());
}

TEST_P(DamagedCopy, ManyOnOneNodeDoNotHoldUpAReleaseOntoOneNode) {
  adjust_ = [](Scenario& scenario) {
    scenario.settings.set_save_every(50);
    scenario.shelf_bytes = 0;
  };
  begin(4);
  run_for(1);
  for (int file = 0; file < 100; ++file) node(1).scratch().damage("spill/", cluster().random());
  cluster().tell(&sim::Watcher::on_fault, Fault{FaultKind::kSpillDamage, {&machine(1)}});
  reclaim(1, 4);
  run_for(120);
  require(events("released").size() == 3, "the leavers are late");
}

}  // namespace
}  // namespace bellows::sim
