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

wire::Tally saving(std::uint64_t id, wire::SaveLevel level, std::uint64_t digest = 0) {
  wire::Tally tally;
  tally.mutable_save()->set_id(id);
  tally.mutable_save()->set_level(level);
  tally.mutable_save()->set_digest(digest);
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

TEST(Tally, PutsASaveAtItsLowestLevelAndSumsItsDigest) {
  const auto sum = combined(saving(7, wire::SAVE_WHOLE, UINT64_MAX),
                            saving(7, wire::SAVE_PINNED, 3), saving(7, wire::SAVE_SAFE, 4));
  EXPECT_EQ(sum.save().id(), 7);
  EXPECT_EQ(sum.save().level(), wire::SAVE_PINNED);
  EXPECT_EQ(sum.save().digest(), 6);
}

TEST(Tally, SaysNothingOfASaveThatOneHasNotHeardOf) {
  const auto whole = saving(7, wire::SAVE_WHOLE);
  for (const auto& behind : {saving(6, wire::SAVE_WHOLE), wire::Tally{}}) {
    EXPECT_EQ(combined(behind, whole, whole).save().id(), 0);
    EXPECT_EQ(combined(whole, behind, whole).save().id(), 0);
    EXPECT_EQ(combined(whole, whole, behind).save().id(), 0);
  }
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
  EXPECT_TRUE(differs(saving(7, wire::SAVE_SAFE), saving(7, wire::SAVE_PINNED)));
  EXPECT_FALSE(differs({}, stepped(5, 0))) << "starting the next superstep is no news";
  EXPECT_FALSE(differs(stepped(5, 0), stepped(5, 0)));
}

}  // namespace
}  // namespace bellows::protocol
