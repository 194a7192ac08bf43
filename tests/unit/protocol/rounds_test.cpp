#include "protocol/work/tiles/rounds.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <numeric>
#include <random>

namespace bellows::protocol {
namespace {

constexpr Step kFrom = 10;

/// Owners whose votes arrive in any order, and some twice. Owner n's first tile is n.
class Owners {
 public:
  explicit Owners(std::size_t count) : tiles_(count), boxes_(count), random_(count) {
    std::iota(tiles_.begin(), tiles_.end(), 0);
    for (std::size_t rank = 0; rank < count; ++rank) rounds_.emplace_back(tiles_, rank, kFrom);
  }

  /// Each emits a line, so a total shows whose votes it has, and how often.
  static Vote vote_of(TileId tile) { return {.course = 7, .partial = {tile, {}, {"here"}}}; }

  /// Gives each owner's total. One for which `own` gives nothing abstains.
  template <class Own>
  std::vector<std::optional<Vote>> vote(Step step, Own own) {
    std::vector<std::optional<Vote>> totals(tiles_.size());
    for (const TileId tile : tiles_) {
      if (const std::optional<Vote> vote = own(tile)) {
        rounds_[tile].begin(step, *vote);
        totals[tile] = rounds_[tile].count(boxes_[tile], on_their_way_);
      } else {
        std::ranges::copy(rounds_[tile].abstain(step, 7), std::back_inserter(on_their_way_));
      }
    }
    while (!on_their_way_.empty()) {
      std::swap(on_their_way_[random_() % on_their_way_.size()], on_their_way_.back());
      const grid::Face face = on_their_way_.back();
      if (random_() % 4 != 0) on_their_way_.pop_back();
      boxes_[face.tile].add(face);
      if (auto total = rounds_[face.tile].count(boxes_[face.tile], on_their_way_)) {
        EXPECT_FALSE(totals[face.tile].has_value());
        totals[face.tile] = std::move(total);
      }
    }
    return totals;
  }

 private:
  std::vector<TileId> tiles_;
  std::vector<BallotBox> boxes_;
  std::vector<Rounds> rounds_;
  std::vector<grid::Face> on_their_way_;
  std::minstd_rand random_;
};

class RoundsOf : public ::testing::TestWithParam<TileId> {};
INSTANTIATE_TEST_SUITE_P(Owners, RoundsOf, ::testing::Values(1, 2, 3, 4, 5, 7, 8, 12, 31, 32, 33));

TEST_P(RoundsOf, EveryOwnerGetsEveryVoteOnce) {
  Owners owners(GetParam());
  for (Step step = kFrom + 1; step < kFrom + 4; ++step) {
    for (const auto& total : owners.vote(step, Owners::vote_of)) {
      ASSERT_TRUE(total.has_value());
      EXPECT_EQ(total->partial.lines().size(), GetParam());
      EXPECT_FALSE(total->stops || total->is_withheld || total->has_diverged);
    }
  }
}

TEST_P(RoundsOf, AllHearOfAnyOneThatStopsOrHasGoneAnotherWay) {
  Owners owners(GetParam());
  for (TileId odd = 0; odd < GetParam(); ++odd) {
    const auto own = [&](TileId tile) {
      return tile == odd ? Vote{.course = 9, .stops = true} : Owners::vote_of(tile);
    };
    for (const auto& total : owners.vote(kFrom + 1 + odd, own)) {
      ASSERT_TRUE(total.has_value());
      EXPECT_TRUE(total->stops);
      EXPECT_EQ(total->has_diverged, GetParam() > 1);
    }
  }
}

TEST_P(RoundsOf, OneThatAbstainsKeepsNobodyWaiting) {
  for (TileId absent = 0; absent < GetParam(); ++absent) {
    const auto totals = Owners(GetParam()).vote(kFrom + 1, [&](TileId tile) {
      return tile == absent ? std::nullopt : std::optional(Owners::vote_of(tile));
    });
    for (TileId tile = 0; tile < GetParam(); ++tile) {
      if (tile == absent) continue;
      ASSERT_TRUE(totals[tile].has_value());
      EXPECT_TRUE(totals[tile]->is_withheld);
      EXPECT_FALSE(totals[tile]->has_diverged);
    }
  }
}

TEST(Rounds, NeighboursInRankMeet) {
  std::vector<TileId> tiles(32);
  std::iota(tiles.begin(), tiles.end(), 0);
  for (TileId rank = 1; rank < tiles.size(); ++rank) {
    const auto votes = Rounds(tiles, rank, kFrom).abstain(kFrom + 1, 7);
    EXPECT_EQ(std::ranges::count(votes, rank - 1, &grid::Face::tile), 1);
  }
}

TEST(BallotBox, TellsAClosingVoteFromTheNextStretchsFirst) {
  const std::vector<TileId> tiles{0, 1};
  BallotBox box;
  box.add(Rounds(tiles, 1, kFrom).abstain(15, 7).front());
  EXPECT_TRUE(box.has(kFrom, 15, 1));
  EXPECT_FALSE(box.has(14, 15, 1));
}

}  // namespace
}  // namespace bellows::protocol
