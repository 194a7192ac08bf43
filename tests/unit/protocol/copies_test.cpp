#include "protocol/work/save/copies.hpp"

#include <gmock/gmock.h>

#include "base/hash.hpp"
#include "support/fake_disk.hpp"

namespace bellows::protocol {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using Use = Copies::Use;

class CopiesTest : public ::testing::Test {
 protected:
  static Cut cut(Step step) { return {step, step + 1}; }

  void list(Cut kept, std::optional<Cut> other = {}, Use use = Use::kSave) {
    std::vector<Copies::Listed> listed{{kept, Use::kKept}};
    if (other && *other != kept) listed.push_back({*other, use});
    copies_.keep_only(listed);
  }

  void SetUp() override { list(cut(4), cut(8)); }

  void seal(Step step) {
    wire::Cursor cursor;
    cursor.set_step(step);
    cursor.set_globals("globals");
    copies_.set_cursor(cut(step), cursor);
  }

  void add(Step step, TileId tile, Copies::Standing standing = Copies::Standing::kPlain) {
    const Bytes bytes(100, 'a');
    copies_.add(cut(step),
                {tile, step, {{step, shelf_.put(Buffer::copy_of(bytes), hash_bytes(bytes))}}},
                standing);
  }

  std::vector<Step> steps_held() const {
    std::vector<Step> steps;
    const auto inventory = copies_.inventory();
    for (const auto& save : inventory.saves()) steps.push_back(save.step());
    return steps;
  }

  store::Shelf shelf_{std::make_shared<testing::FakeDisk>(), 0};  // Everything spills.
  Copies copies_;
};

TEST_F(CopiesTest, KeepsTheOldSaveBesideTheNewAndFreesTheRest) {
  for (const Step step : {0, 4, 8}) {
    list(cut(0), cut(step));
    add(step, 1);
  }
  EXPECT_THAT(steps_held(), ElementsAre(0, 8));
  EXPECT_TRUE(copies_.inventory().has_kept_step());
  copies_.keep_only({});
  EXPECT_THAT(steps_held(), IsEmpty());
  EXPECT_FALSE(copies_.inventory().has_kept_step());
  shelf_.sweep();
  EXPECT_EQ(shelf_.bytes_on_disk(), 0);
}

TEST_F(CopiesTest, ListsOnlyWhatItHolds) {
  for (const TileId tile : {5, 1, 3}) add(4, tile);
  copies_.remove(cut(4), 3);
  copies_.remove(cut(9), 1);
  EXPECT_EQ(copies_.find(cut(4), 3), nullptr);
  ASSERT_THAT(steps_held(), ElementsAre(4));
  EXPECT_THAT(tiles_of(copies_.inventory().saves(0), 9), ElementsAre(1, 5));
  EXPECT_FALSE(copies_.inventory().saves(0).has_cursor());

  seal(4);
  EXPECT_EQ(copies_.inventory().saves(0).cursor().globals(), "globals");
}

TEST_F(CopiesTest, DropsAnEarlierAttemptAtTheSameStep) {
  add(8, 1);
  list(cut(4), Cut{8, 77});
  EXPECT_EQ(copies_.find(cut(8), 1), nullptr);
}

TEST_F(CopiesTest, OffersTheCatalogOnlyCopiesThatAJobCouldGoOnFrom) {
  add(8, 1);
  add(8, 2);
  EXPECT_THAT(copies_.usable(cut(8)).runs(), IsEmpty());
  list(cut(4), cut(8), Use::kUnchecked);
  seal(8);
  EXPECT_THAT(copies_.usable(cut(8)).runs(), IsEmpty());
  const auto before = copies_.revision();
  list(cut(4), cut(8));
  EXPECT_GT(copies_.revision(), before);
  copies_.set_unreadable(cut(8), 1, true);
  EXPECT_THAT(tiles_of(copies_.usable(cut(8)), 9), ElementsAre(2));
}

TEST_F(CopiesTest, OffersNoRecoveryACutThatIsOnlyBeingWritten) {
  for (const TileId tile : {1, 2}) add(4, tile);
  seal(4);
  list(cut(8), cut(4), Use::kCheckpoint);
  copies_.keep_only(cut(4), {2});
  EXPECT_THAT(steps_held(), IsEmpty());
  EXPECT_THAT(tiles_of(copies_.inventory().for_disk(0), 9), ElementsAre(2));
  EXPECT_EQ(copies_.losses(cut(4)), 0);
  EXPECT_THAT(copies_.newest(2).fields, IsEmpty());
}

TEST_F(CopiesTest, BuildsOnNoCopyOfAnUncheckedShadow) {
  list(cut(4), cut(8), Use::kUnchecked);
  add(4, 1);
  add(8, 1);
  EXPECT_EQ(copies_.newest(1).step, 4);
}

TEST_F(CopiesTest, FindsEachTilesNewestCopy) {
  add(4, 1);
  add(4, 2);
  add(8, 1);
  EXPECT_EQ(copies_.newest(1).step, 8);
  EXPECT_EQ(copies_.newest(2).step, 4);
  EXPECT_THAT(copies_.newest(3).fields, IsEmpty());
}

TEST_F(CopiesTest, BuildsOnNoDistrustedCopyButKeepsItForARecovery) {
  add(4, 1);
  list(cut(4));
  copies_.distrust();
  list(cut(4), cut(8));
  EXPECT_THAT(copies_.newest(1).fields, IsEmpty());
  EXPECT_NE(copies_.find(cut(4), 1), nullptr);
  add(8, 1);
  EXPECT_EQ(copies_.newest(1).step, 8);
}

TEST_F(CopiesTest, DamageTaintsASaveWhoseCopiesAreStillOnTheirWay) {
  add(4, 1);
  copies_.distrust("a bad file");
  add(8, 1);
  list(cut(8), cut(12));
  EXPECT_THAT(copies_.newest(1).fields, IsEmpty());
  EXPECT_EQ(copies_.damage(cut(8)), "a bad file");
  add(12, 1);
  EXPECT_EQ(copies_.damage(cut(12)), "");
}

TEST_F(CopiesTest, AnUnprovenCopyCountsFromTheSwitchAndOutlivesNoRollbackBeforeThat) {
  for (const bool switches : {false, true}) {
    list(cut(4));
    list(cut(4), cut(8), Use::kUnchecked);
    seal(8);
    add(8, 1);
    add(8, 2, Copies::Standing::kUnproven);
    const auto listed = [&] { return tiles_of(*copies_.inventory().saves().rbegin(), 3); };
    EXPECT_THAT(listed(), ElementsAre(1));
    if (switches) list(cut(4), cut(8));
    copies_.begin_era();
    EXPECT_EQ(listed().size(), switches ? 2 : 1);
    EXPECT_EQ(copies_.find(cut(8), 2) != nullptr, switches);
  }
}

TEST_F(CopiesTest, AReserveCountsOnlyInARecoveryAndFromThenOn) {
  seal(8);
  add(8, 1, Copies::Standing::kReserve);
  EXPECT_THAT(tiles_of(copies_.usable(cut(8)), 3), IsEmpty());
  EXPECT_THAT(tiles_of(*copies_.inventory().saves().rbegin(), 3), ElementsAre(1));
  copies_.begin_era();
  EXPECT_THAT(tiles_of(copies_.usable(cut(8)), 3), ElementsAre(1));
}

}  // namespace
}  // namespace bellows::protocol
