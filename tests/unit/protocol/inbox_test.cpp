#include "protocol/work/tiles/inbox.hpp"

#include <gmock/gmock.h>

#include "programs/gauntlet.hpp"
#include "support/programs.hpp"

namespace bellows::protocol {
namespace {

using ::testing::Each;
using ::testing::Field;
using ::testing::IsEmpty;
using ::testing::SizeIs;

class InboxTest : public ::testing::Test {
 protected:
  /// All that a tile is given by its neighbours, in the name of that step.
  std::vector<grid::Face> faces_for(TileId tile, Step step) const {
    std::vector<grid::Face> faces;
    for (grid::Side side = 0; side < engine_->side_count(); ++side) {
      if (engine_->neighbour(tile, side)) faces.push_back({tile, side, step, share(Bytes())});
    }
    return faces;
  }

  void fill(TileId tile, Step step) {
    for (const auto& face : faces_for(tile, step)) inbox_.add(face);
  }

  // It has a fixed edge, so its tiles have fewer neighbours than sides.
  const std::shared_ptr<const grid::Engine> engine_ =
      grid::engine_of(gauntlet::make_program({}).definition(), {{10, 10, 10}});
  Inbox inbox_{*engine_};
};

TEST_F(InboxTest, IsCompleteWithTheLastFaceHoweverOftenTheOthersCame) {
  auto faces = faces_for(0, 3);
  ASSERT_LT(faces.size(), engine_->side_count());
  const auto last = faces.back();
  faces.pop_back();
  for (const auto& face : faces) {
    EXPECT_FALSE(inbox_.add(face));
    EXPECT_FALSE(inbox_.add(face));
  }
  EXPECT_FALSE(inbox_.is_complete(0, 3));
  EXPECT_TRUE(inbox_.add(last));
  EXPECT_TRUE(inbox_.is_complete(0, 3));
  EXPECT_FALSE(inbox_.is_complete(0, 4));
  EXPECT_FALSE(inbox_.is_complete(1, 3));
}

TEST_F(InboxTest, TakingAStepDropsOlderOnesOfThatTileAlone) {
  for (const Step step : {2, 3, 4}) fill(1, step);
  fill(0, 2);
  fill(2, 2);
  const auto taken = inbox_.take(1, 3);
  EXPECT_THAT(taken, SizeIs(faces_for(1, 3).size()));
  EXPECT_THAT(taken, Each(Field(&grid::Face::step, 3)));
  EXPECT_THAT(inbox_.peek_from(1, 0), Each(Field(&grid::Face::step, 4)));
  EXPECT_TRUE(inbox_.is_complete(1, 4));
  EXPECT_TRUE(inbox_.is_complete(0, 2));
  EXPECT_TRUE(inbox_.is_complete(2, 2));
}

TEST_F(InboxTest, PeekingLeavesTheFacesWhereTheyAre) {
  for (const Step step : {2, 3, 4}) fill(0, step);
  fill(1, 3);
  EXPECT_THAT(inbox_.peek_from(0, 3), SizeIs(2 * faces_for(0, 3).size()));
  EXPECT_TRUE(inbox_.is_complete(0, 3));
}

TEST_F(InboxTest, PrunesEachTileToItsOwnStep) {
  fill(0, 2);
  fill(1, 2);
  inbox_.prune([](TileId tile) -> Step { return tile == 0 ? 3 : 2; });
  EXPECT_THAT(inbox_.peek_from(0, 0), IsEmpty());
  EXPECT_TRUE(inbox_.is_complete(1, 2));
}

}  // namespace
}  // namespace bellows::protocol
