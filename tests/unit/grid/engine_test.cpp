#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <set>
#include <thread>

#include "programs/gauntlet.hpp"
#include "reference/plain.hpp"
#include "support/programs.hpp"

namespace bellows::grid {
namespace {

struct Case {
  gauntlet::Options options;
  std::shared_ptr<const Engine> engine;
};

Index between(Index least, Index most) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange(least, most + 1));
}

/// From one tile to several along each dimension, of sizes that seldom divide the extent.
Case any_gauntlet() {
  gauntlet::Options options{.extent = {}, .depth = static_cast<int>(between(1, 3)), .steps = 14};
  Triple shape{1, 1, 1};
  for (Index d = 0, dimensions = between(1, 3); d < dimensions; ++d) {
    options.extent.push_back(between(options.depth, 15));
    shape[d] = between(2 * options.depth - 1, 9);
  }
  return {options, engine_of(gauntlet::make_program(options).definition(), shape)};
}

std::vector<PackedField> pack_all(const Engine& engine, const Tile& tile) {
  std::vector<PackedField> fields;
  for (std::uint32_t field = 0; field < engine.field_count(); ++field) {
    fields.push_back({tile.version(field), share(tile.pack(field))});
  }
  return fields;
}

void absorb_from(const Engine& engine, const SerialRun& run, TileId id, Tile& tile) {
  for (TileId other = 0; other < engine.tiling().tile_count(); ++other) {
    for (const Face& face : run.tile(other).faces()) {
      if (face.tile == id) tile.absorb(face);
    }
  }
}

std::shared_ptr<const Engine> small_gauntlet() {
  return engine_of(gauntlet::make_program({.extent = {12, 9}}).definition(), Triple{4, 4, 1});
}

RC_GTEST_PROP(Engine, AnyTilingMatchesPlainLoops, ()) {
  const auto [options, engine] = any_gauntlet();
  const SerialRun run = run_to_end(engine);
  const plain::Gauntlet expected = plain::gauntlet(options.extent, options.depth, 14);
  RC_ASSERT(cells_of<std::uint64_t>(*engine, run, 0) == expected.mix);
  RC_ASSERT(cells_of<double>(*engine, run, 2) == expected.wave);
  RC_ASSERT(cells_of<double>(*engine, run, 3) == expected.before);
}

RC_GTEST_PROP(Engine, AShadowFollowsItsOwnerFromASeed, ()) {
  const auto engine = any_gauntlet().engine;
  SerialRun run(engine);
  for (Index steps = between(0, 8); steps > 0; --steps) run.advance();
  const auto id = static_cast<TileId>(between(0, engine->tiling().tile_count() - 1));
  const auto shadow =
      engine->unpack(id, run.step(), pack_all(*engine, run.tile(id)), run.tile(id).pack_rim());
  while (!run.finished()) {
    RC_ASSERT(shadow->hash() == run.tile(id).hash());
    absorb_from(*engine, run, id, *shadow);
    shadow->compute(*run.decision().phase, run.decision().globals);
    run.advance();
  }
  for (std::uint32_t field = 0; field < engine->field_count(); ++field) {
    RC_ASSERT(shadow->pack(field) == run.tile(id).pack(field));
    RC_ASSERT(shadow->version(field) == run.tile(id).version(field));
  }
}

RC_GTEST_PROP(Engine, TilesRestoredWithoutRimsRebuildTheirHalos, ()) {
  const auto engine = any_gauntlet().engine;
  SerialRun run(engine);
  for (Index steps = between(0, 8); steps > 0; --steps) run.advance();
  std::vector<std::unique_ptr<Tile>> tiles;
  for (TileId id = 0; id < engine->tiling().tile_count(); ++id) {
    tiles.push_back(engine->unpack(id, run.step(), pack_all(*engine, run.tile(id)), {}));
  }
  for (; !run.finished(); run.advance()) {
    for (const auto& tile : tiles) {
      for (const Face& face : tile->faces()) tiles[face.tile]->absorb(face);
    }
    for (const auto& tile : tiles) tile->compute(*run.decision().phase, run.decision().globals);
  }
  for (TileId id = 0; id < tiles.size(); ++id) RC_ASSERT(tiles[id]->hash() == run.tile(id).hash());
}

RC_GTEST_PROP(Engine, EachSideWithANeighbourGetsOneFaceFromIt, ()) {
  const auto engine = any_gauntlet().engine;
  std::multiset<std::tuple<TileId, TileId, Side>> sent;
  std::multiset<std::tuple<TileId, TileId, Side>> expected;
  for (TileId id = 0; id < engine->tiling().tile_count(); ++id) {
    for (const Face& face : engine->start(id)->faces()) sent.emplace(id, face.tile, face.side);
    for (Side side = 0; side < engine->side_count(); ++side) {
      if (const auto from = engine->neighbour(id, side)) expected.emplace(*from, id, side);
    }
  }
  RC_ASSERT(sent == expected);
}

TEST(Engine, ServesManyThreadsAtOnce) {
  const auto engine = small_gauntlet();
  std::vector<std::string> digests(4);
  std::vector<std::jthread> threads;
  for (std::string& digest : digests)
    threads.emplace_back([&] { digest = run_to_end(engine).digest(); });
  threads.clear();
  EXPECT_THAT(digests, testing::Each(run_to_end(engine).digest()));
}

TEST(Engine, APhaseThatChangesNoHaloFieldSendsEmptyFaces) {
  SerialRun run(small_gauntlet());
  constexpr std::uint32_t kSurvey = 2;
  while (run.decision().phase != kSurvey) run.advance();
  run.advance();
  for (const Face& face : run.tile(0).faces()) EXPECT_EQ(*face.cells, "");
  EXPECT_LT(run.tile(0).version(0), run.step());
  EXPECT_EQ(run.tile(0).version(1), 0U);
  EXPECT_EQ(run.tile(0).version(4), run.step());
}

TEST(Engine, TheHashIsNeverStale) {
  const auto engine = small_gauntlet();
  for (SerialRun run(engine); !run.finished(); run.advance()) {
    const auto copy = engine->unpack(4, run.step(), pack_all(*engine, run.tile(4)), {});
    ASSERT_EQ(run.tile(4).hash(), copy->hash());
  }
}

TEST(Engine, TheHashSeesEveryByte) {
  const auto engine = small_gauntlet();
  const SerialRun run = run_to_end(engine);
  const std::vector<PackedField> fields = pack_all(*engine, run.tile(4));
  for (std::size_t field = 0; field < fields.size(); ++field) {
    for (std::size_t byte = 0; byte < fields[field].bytes->size(); ++byte) {
      Bytes flipped = *fields[field].bytes;
      flipped[byte] ^= 1;
      std::vector<PackedField> changed = fields;
      changed[field].bytes = share(flipped);
      ASSERT_NE(engine->unpack(4, run.step(), changed, {})->hash(), run.tile(4).hash());
    }
  }
}

TEST(Engine, RefusesCopiesThatDoNotFit) {
  const auto engine = small_gauntlet();
  const SerialRun run = run_to_end(engine);
  const std::vector<PackedField> fields = pack_all(*engine, run.tile(0));
  const auto unpack = [&](std::vector<PackedField> copy, const Bytes& rim = {}) {
    return [=, &run] { engine->unpack(0, run.step(), copy, rim); };
  };
  EXPECT_THAT(unpack({fields.begin(), fields.end() - 1}), throws_error("5 fields, not 6"));
  EXPECT_THAT(unpack(fields, run.tile(0).pack_rim() + "x"), throws_error("rim"));
  for (std::size_t field = 0; field < fields.size(); ++field) {
    std::vector<PackedField> longer = fields;
    longer[field].bytes = share(*fields[field].bytes + "x");
    EXPECT_THAT(unpack(longer), throws_error("does not fit"));
  }
  EXPECT_THAT([&] { engine->start(9); }, throws_error("no tile 9"));
}

TEST(Engine, RefusesFacesThatDoNotFitAndNoticesOneMissing) {
  const auto engine = small_gauntlet();
  const Face face = engine->start(4)->faces().front();
  const auto tile = engine->start(face.tile);
  const auto absorb = [&](Face wrong) { return [&tile, wrong] { tile->absorb(wrong); }; };
  EXPECT_THAT(absorb({face.tile, face.side, 1, face.cells}), throws_error("step 1"));
  EXPECT_THAT(absorb({face.tile, 99, 0, face.cells}), throws_error("side 99"));
  EXPECT_THAT(absorb({face.tile, face.side, 0, share("abc")}), throws_error("does not fit"));
  EXPECT_THAT(absorb({face.tile, face.side, 0, share(*face.cells + "x")}), throws_error("not fit"));
  tile->absorb(face);
  EXPECT_THAT([&] { tile->compute(0, engine->first_decision().globals); },
              throws_error("halo missing"));
}

TEST(Engine, AKernelThatThrowsIsNamed) {
  const auto engine = engine_of(gauntlet::make_program({.throw_at = 1}).definition());
  EXPECT_THAT([&] { run_to_end(engine); },
              throws_error("phase 'mix'", "tile 0", "superstep 1", "told to throw"));
}

}  // namespace
}  // namespace bellows::grid
