#include "protocol/core/tally.hpp"

#include <gmock/gmock.h>

#include "grid/reduce/partial.hpp"

namespace bellows::protocol {
namespace {

/// Of a node that owns one tile, and has done `step`.
wire::Tally stepped(Step step, TileId tile) {
  wire::Tally tally;
  tally.mutable_step()->set_step(step);
  tally.mutable_step()->set_tiles(1);
  tally.mutable_step()->set_partial(grid::Partial(tile, {}, {std::to_string(tile)}).encode());
  return tally;
}

enum class Held : std::uint8_t { kByOwners, kByAll };

wire::Tally saving(std::uint64_t cut, Held held, std::uint64_t digest = 0) {
  wire::Tally tally;
  auto& goal = *tally.add_goals();
  goal.set_cut(cut);
  goal.set_owners_hold(true);
  goal.set_all_hold(held == Held::kByAll);
  goal.set_digest(digest);
  return tally;
}

template <class... Parts>
wire::Tally combined(const Parts&... parts) {
  return combine_tallies({&parts...});
}

TEST(Tally, MergesASuperstepTheSameInAnyTree) {
  const auto flat = combined(stepped(5, 0), stepped(5, 1), stepped(5, 2));
  const auto deep = combined(stepped(5, 2), combined(stepped(5, 1), stepped(5, 0)));
  EXPECT_EQ(flat.step().tiles(), 3);
  EXPECT_THAT(grid::Partial::decode(flat.step().partial())->lines(),
              ::testing::ElementsAre("0", "1", "2"));
  EXPECT_EQ(flat.step().SerializeAsString(), deep.step().SerializeAsString());
}

TEST(Tally, HasNoSuperstepUntilAllHaveDoneTheSameOne) {
  EXPECT_FALSE(combined(stepped(5, 0), stepped(4, 1)).has_step());
  EXPECT_FALSE(combined(stepped(0, 0), wire::Tally{}).has_step());
  EXPECT_FALSE(combined(wire::Tally{}, stepped(0, 0)).has_step());
}

TEST(Tally, PutsAGoalAsFarAsTheSlowestHasComeAndSumsItsDigest) {
  const auto sum = combined(saving(7, Held::kByAll, UINT64_MAX), saving(7, Held::kByOwners, 3),
                            saving(7, Held::kByAll, 4));
  ASSERT_EQ(sum.goals_size(), 1);
  EXPECT_EQ(sum.goals(0).cut(), 7);
  EXPECT_TRUE(sum.goals(0).owners_hold());
  EXPECT_FALSE(sum.goals(0).all_hold());
  EXPECT_EQ(sum.goals(0).digest(), 6);
}

TEST(Tally, SaysNothingOfAGoalThatOneHasNotHeardOf) {
  const auto whole = saving(7, Held::kByAll);
  auto revised = whole;
  revised.mutable_goals(0)->set_revision(1);
  for (const auto& other : {saving(6, Held::kByAll), revised, wire::Tally{}}) {
    EXPECT_TRUE(combined(other, whole, whole).goals().empty());
    EXPECT_TRUE(combined(whole, other, whole).goals().empty());
    EXPECT_TRUE(combined(whole, whole, other).goals().empty());
  }
}

TEST(Tally, SpeaksOfEachGoalByItself) {
  auto both = saving(6, Held::kByOwners);
  both.MergeFrom(saving(7, Held::kByAll));
  const auto sum = combined(both, saving(7, Held::kByAll));
  ASSERT_EQ(sum.goals_size(), 1);
  EXPECT_TRUE(sum.goals(0).all_hold());
}

TEST(Tally, KnowsOnlyTheLayoutsThatAllKnow) {
  wire::Tally ahead;
  wire::Tally behind;
  ahead.set_layout_known(4);
  behind.set_layout_known(3);
  EXPECT_EQ(combined(ahead, behind, ahead).layout_known(), 3);
}

TEST(Tally, DiffersOnlyInWhatAParentActsOn) {
  EXPECT_TRUE(differs(stepped(0, 0), {}));
  EXPECT_TRUE(differs(stepped(5, 0), stepped(4, 0)));
  EXPECT_TRUE(differs(saving(7, Held::kByAll), saving(7, Held::kByOwners)));
  EXPECT_FALSE(differs({}, stepped(5, 0))) << "starting the next superstep is no news";
  EXPECT_FALSE(differs(stepped(5, 0), stepped(5, 0)));
}

}  // namespace
}  // namespace bellows::protocol
