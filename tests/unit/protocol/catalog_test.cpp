#include "protocol/copies/catalog.hpp"

#include <gmock/gmock.h>

#include <algorithm>
#include <set>

namespace bellows::protocol {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using Tiles = std::vector<TileId>;
using enum Cover;

constexpr Cut kCut{.step = 8, .id = 1};

bool everyone(NodeId /*node*/) {
  return true;
}

wire::Inventory holds(NodeId node, const Tiles& tiles, std::uint64_t revision = 1, Cut cut = kCut) {
  wire::Inventory inventory;
  inventory.set_node(node);
  inventory.set_revision(revision);
  *inventory.add_saves() = make_holding(cut, tiles);
  return inventory;
}

/// Of three tiles. The nodes are numbered from 1.
Catalog catalog_of(const std::vector<Tiles>& held) {
  Catalog catalog(3);
  for (NodeId node = 1; node <= held.size(); ++node) catalog.hear(holds(node, held[node - 1]));
  return catalog;
}

TEST(Catalog, CoverIsThatOfTheWorstHeldTile) {
  struct Row {
    const char* story;
    std::vector<Tiles> held;
    std::set<NodeId> gone;
    Cover cover;
    Cover without_first;
  };
  const std::vector<Row> rows{
      {"nobody has spoken", {}, {}, kNone, kTwo},
      {"one node", {{0, 1, 2}}, {}, kOne, kNone},
      {"a tile is missing", {{0, 1}, {0, 1}}, {}, kNone, kOne},
      {"a ring", {{0, 1}, {1, 2}, {0, 2}}, {}, kTwo, kOne},
      {"a ring after a loss", {{0, 1}, {1, 2}, {0, 2}}, {3}, kOne, kNone},
      {"a keeper lacks one of a leaver's tiles", {{0, 1}, {0, 1, 2}, {0, 2}}, {}, kTwo, kOne},
      {"the keepers have them all", {{0, 1}, {0, 1, 2}, {0, 1, 2}}, {}, kTwo, kTwo},
      {"two leavers cannot vouch for each other", {{0}, {0}, {0, 1, 2}, {1, 2}}, {2}, kTwo, kOne},
      {"another tile is exposed", {{0}, {0, 1, 2}, {0, 1}}, {}, kOne, kTwo},
      {"a node that holds nothing", {{}, {0, 1, 2}}, {}, kOne, kTwo},
  };
  for (const Row& row : rows) {
    const Catalog catalog = catalog_of(row.held);
    const auto counts = [&](NodeId node) { return !row.gone.contains(node); };
    EXPECT_EQ(catalog.cover(kCut), catalog.cover(kCut, everyone)) << row.story;
    EXPECT_EQ(catalog.cover(kCut, counts), row.cover) << row.story;
    EXPECT_EQ(catalog.cover_without(1, kCut, counts), row.without_first) << row.story;
    EXPECT_EQ(catalog.cover_without(1, kCut), catalog.cover_without(1, kCut, everyone))
        << row.story;
  }
}

TEST(Catalog, BelievesOnlyANodesLatestWord) {
  Catalog catalog = catalog_of({{0, 1, 2}, {0, 1, 2}});
  catalog.hear(holds(2, {0, 1}, 3));
  catalog.hear(holds(2, {0, 1, 2}, 2));
  EXPECT_EQ(catalog.cover(kCut, everyone), kOne);
}

TEST(Catalog, CountsARepeatedWordOnce) {
  Catalog catalog = catalog_of({{0, 1, 2}});
  catalog.hear(holds(1, {0, 1, 2}));
  EXPECT_EQ(catalog.cover(kCut, everyone), kOne);
}

TEST(Catalog, KeepsTwoAttemptsAtOneStepApart) {
  Catalog catalog = catalog_of({{0, 1, 2}, {0, 1, 2}});
  const Cut again{.step = kCut.step, .id = 2};
  catalog.hear(holds(2, {0, 1, 2}, 2, again));
  EXPECT_EQ(catalog.cover(again, everyone), kOne);
  EXPECT_THAT(catalog.cuts_on(2), ElementsAre(kCut, again));
  catalog.forget_all_but(std::array{again});
  EXPECT_THAT(catalog.cuts_on(2), ElementsAre(again));
}

TEST(Catalog, StockReplacesAllThatWasKnownOfANode) {
  Catalog catalog = catalog_of({{0, 1, 2}, {0, 1, 2}});
  catalog.take_stock(holds(2, {0}, 2, {.step = 9, .id = 2}));
  EXPECT_EQ(catalog.cover(kCut), kOne);
}

TEST(Catalog, ATallySpeaksForAllButThoseWhoHaveSpoken) {
  wire::Layout ring;
  for (std::uint32_t index = 0; index < 3; ++index) {
    ring.add_nodes(index + 1);
    ring.add_owners(index);
    ring.add_keepers((index + 1) % 3);
  }
  Catalog catalog(3);
  catalog.hear_tally(kCut, ring, false);
  EXPECT_EQ(catalog.cover(kCut), kOne);
  catalog.hear_tally(kCut, ring, true);
  EXPECT_EQ(catalog.cover(kCut), kTwo);
  // It has found its copy of tile 0 damaged, and that news overtakes a tally.
  catalog.hear(holds(2, {1}));
  catalog.hear_tally(kCut, ring, true);
  EXPECT_THAT(catalog.holders(kCut)[0], ElementsAre(1));
}

TEST(Catalog, AnOwnerThatIsItsOwnKeeperCountsOnce) {
  wire::Layout alone;
  alone.add_nodes(1);
  alone.add_owners(0);
  alone.add_keepers(0);
  Catalog catalog(1);
  catalog.hear_tally(kCut, alone, true);
  EXPECT_EQ(catalog.cover(kCut), kOne);
}

TEST(Catalog, LeavesOutUnreadableCopies) {
  Catalog catalog = catalog_of({{0, 1, 2}});
  auto inventory = holds(2, {0, 1, 2});
  inventory.mutable_saves(0)->add_unreadable(1);
  catalog.hear(inventory);
  EXPECT_THAT(catalog.holders(kCut),
              ElementsAre(ElementsAre(1, 2), ElementsAre(1), ElementsAre(1, 2)));
}

TEST(Catalog, ForgetsTheCopiesOfNodesThatHaveGone) {
  Catalog catalog = catalog_of({{0, 1, 2}, {0, 1, 2}});
  catalog.forget_all_but([](NodeId node) { return node == 1; });
  EXPECT_EQ(catalog.cover(kCut, everyone), kOne);
  EXPECT_FALSE(catalog.has_heard(2));
}

TEST(Catalog, CanBeHandedToASuccessor) {
  const Catalog catalog = catalog_of({{0, 1}, {1, 2}, {0, 2}});
  Catalog successors(3);
  for (const auto& inventory : catalog.inventories()) successors.hear(inventory);
  EXPECT_EQ(successors.holders(kCut), catalog.holders(kCut));
}

TEST(Catalog, ASuccessorGoesOnHearingTheTally) {
  wire::Layout layout;
  for (const NodeId node : {1, 2}) layout.add_nodes(node);
  for (const std::uint32_t owner : {0, 0, 1}) {
    layout.add_owners(owner);
    layout.add_keepers(1 - owner);
  }
  Catalog catalog(3);
  catalog.hear_tally(kCut, layout, false);
  Catalog successors(3);
  for (const auto& inventory : catalog.inventories()) successors.hear(inventory);
  EXPECT_EQ(successors.cover(kCut), kOne);
  successors.hear_tally(kCut, layout, true);
  EXPECT_EQ(successors.cover(kCut), kTwo);
}

TEST(Holding, CarriesAnySetOfTilesAsRuns) {
  for (unsigned set = 0; set < 256; ++set) {
    Tiles tiles;
    for (TileId tile = 0; tile < 8; ++tile) {
      if ((set >> tile & 1U) != 0) tiles.push_back(tile);
    }
    EXPECT_EQ(tiles_of(make_holding(kCut, tiles), 8), tiles);
  }
  EXPECT_THAT(make_holding(kCut, Tiles{5, 6, 7, 20}).runs(), ElementsAre(5, 3, 12, 1));
}

TEST(Holding, NamesNoTileThatTheJobLacks) {
  wire::Holding holding;
  for (const std::uint32_t run : {2U, UINT32_MAX, UINT32_MAX, 4U, 1U}) holding.add_runs(run);
  EXPECT_THAT(tiles_of(holding, 4), ElementsAre(2, 3));
  EXPECT_THAT(tiles_of(holding, 2), IsEmpty());
}

}  // namespace
}  // namespace bellows::protocol
