#include "grid/coarse.hpp"

#include <numeric>

#include "grid/selection.hpp"
#include "grid/slip.hpp"
#include "support/time_loop.hpp"

namespace bellows::grid::loop_tests {
namespace {

using ::testing::ElementsAre;

class CoarseFields : public TimeLoop {
 protected:
  std::string refusal(const std::function<void(Definition&)>& spoil) {
    program.loop([](auto&) { return false; });
    Definition spoilt = *program.definition();
    spoil(spoilt);
    try {
      describe(spoilt);
    } catch (const Error& error) {
      return error.what();
    }
    return "";
  }

  Field<std::int64_t> half = program.field<std::int64_t>("half", {.coarsen = {2, 2}});
  Phase average = program.phase("average").reads(u).writes(half).kernel([this](auto& tile) {
    tile.for_each(
        [&](Index i, Index j, Index) { tile.write(half)(i / 2, j / 2) += tile.read(u)(i, j); });
  });
};

TEST_F(CoarseFields, AreGatheredScatteredAndReadByTheirOwnIndices) {
  Job job(engine([this](auto& loop) {
    std::vector<std::int64_t> sums = loop.run(average).gather(half);
    EXPECT_THAT(sums, ElementsAre(22, 30, 38, 102, 110, 118));
    std::iota(sums.begin(), sums.end(), 1);
    loop.scatter(half, sums);
    loop.emit(std::to_string(loop.read(half, 1, 1)));
    return false;
  }));
  job.finish();
  EXPECT_EQ(job.engine->tiling().counts(), (Triple{3, 2, 1}));
  EXPECT_THAT(job.output, ElementsAre("5"));
}

TEST_F(CoarseFields, ListsAreGatheredInTheOrderOfTiles) {
  const auto corners = program.tile_list<Index>("corners");
  program.start([=](auto& tile) {
    if (tile.box().lower[0] > 0)
      tile.write(corners).push_back(tile.box().lower[0] + 10 * tile.box().lower[1]);
  });
  std::vector<Index> gathered;
  Job(engine([&](auto& loop) { return gathered = loop.gather(corners), false; })).finish();
  EXPECT_THAT(gathered, ElementsAre(2, 4, 22, 24));
}

TEST_F(CoarseFields, AScatterOfTheWrongSizeBlamesNoNode) {
  try {
    Job job(engine(
        [this](auto& loop) { return loop.scatter(half, std::vector<std::int64_t>(7)), false; }));
    ADD_FAILURE();
  } catch (const ProgramError& error) {
    EXPECT_TRUE(is_certain(error.kind()));
    EXPECT_THAT(error.what(), ::testing::HasSubstr("7 values to 'half', which has 6"));
  }
}

TEST_F(CoarseFields, MisuseIsRefusedWhenTheJobIsCreated) {
  using ::testing::HasSubstr;
  EXPECT_THAT(refusal([](Definition& it) { it.fields[1].coarsen[0] = 4; }),
              HasSubstr("'half' is coarsened by 4 along x"));
  EXPECT_THAT(refusal([](Definition& it) { it.fields[1].coarsen[1] = -2; }), HasSubstr("by -2"));
  EXPECT_THAT(refusal([](Definition& it) { it.fields[1].coarsen[2] = 2; }), HasSubstr("along z"));
  EXPECT_THAT(refusal([](Definition& it) { it.phases[2].swaps.emplace_back(0, 1); }),
              HasSubstr("coarsening"));
  EXPECT_THAT(refusal([](Definition& it) { it.phases[2].any_box = true; }), HasSubstr("any_box"));
  EXPECT_THAT(refusal([](Definition& it) {
                it.grid.periodic[1] = true;
                it.phases[2].uses.push_back({1, Access::kRead, {.depth = 3}});
              }),
              HasSubstr("'half' is 3 deep"));
}

TEST_F(CoarseFields, ASnapshotTakesTheCellsThatItsBoxTouches) {
  Job job(engine([this](auto& loop) {
    return loop.run(average).snapshot({.box = Box{{3, 1, 0}, {5, 3, 1}}}, half), false;
  }));
  job.finish();
  const Selection selection(describe(*program.definition(), Triple{3, 2, 1}),
                            job.decision.snapshots.at(0));
  EXPECT_EQ(selection.origin(0), (Triple{1, 0, 0}));
  EXPECT_EQ(selection.extent(0), (Triple{2, 2, 1}));
  EXPECT_EQ(selection.place(0, 5), (Box{{1, 1, 0}, {2, 2, 1}}));
  EXPECT_EQ(*selection.cut(0, 5, share(job.tiles[5]->pack(half.id))),
            detail::to_bytes(std::int64_t{118}));
}

TEST(CoarseTiling, HasTilesOfOneSizeWithRoomForEachHalo) {
  Program program({.extent = {256, 256, 256}});
  program.field<double>("fine", 3);
  const auto coarsest = program.field<double>("coarsest", {.coarsen = {16, 16, 16}});
  program.phase("step").reads(coarsest, {.below = {2, 1, 1}}).kernel([](auto&) {});
  const auto definition = repeated(program, 1);
  const Tiling chosen = tiling_of(describe(*definition));
  for (int d = 0; d < 3; ++d) EXPECT_EQ(chosen.thinnest(d), chosen.thickest(d));
  EXPECT_EQ(tiling_of(describe(*definition, Triple{1, 1, 1})).counts(), (Triple{8, 16, 16}));
}

TEST(Gathering, WorksForVeryManyTilesAndScattersInParts) {
  constexpr Index kTiles = 100'000;
  Program program({.extent = {2 * kTiles}});
  const auto coarse = program.field<Index>("coarse", {.coarsen = {2}});
  program.phase("none").kernel([](auto&) {});
  std::vector<Index> sent(kTiles);
  std::iota(sent.begin(), sent.end(), 5);
  std::vector<Index> got;
  program.loop(
      [&](auto& loop) { return loop.scatter(coarse, sent), got = loop.gather(coarse), false; });
  EXPECT_EQ(run_to_end(engine_of(program.definition(), Triple{2, 1, 1})).step(), 3);
  EXPECT_EQ(got, sent);
}

TEST_F(TimeLoop, ItsTrailStaysShortAndAnyEngineGoesOnFromIt) {
  const Body body = [this](auto& loop) {
    std::int64_t seen = 0;
    for (int round = 0; round < 300; ++round) {
      loop.globals().gain = seen % 5 + 1;
      seen = seen / 2 + loop.run(add).run(measure).result(total) + loop.gather(u)[round % 24];
    }
    return loop.emit(std::to_string(seen)), false;
  };
  Job steady(engine(body));
  Job restless(engine(body));
  Job amended(engine(body));
  while (steady.decision.phase) {
    if (steady.step % 37 == 0) restless.engine = engine(body);
    if (steady.step % 41 == 0) amended.amend(engine(body));
    for (Job* job : {&steady, &restless, &amended}) job->advance();
    ASSERT_LT(steady.decision.trail.size(), 700);
    ASSERT_EQ(restless.decision.trail, steady.decision.trail);
  }
  EXPECT_EQ(amended.output, steady.output);
  EXPECT_GT(steady.decision.chapters->chain_bytes(), 300 * 24 * 8);
}

TEST(Chapters, AreEnclosedInPartsAndKnownByTheirHash) {
  const auto first = std::make_shared<const Chapter>(nullptr, "one");
  Chapters chain = first;
  for (int more = 0; more < 300'000; ++more) chain = std::make_shared<const Chapter>(chain, "next");
  wire::Chapters rest = enclose(chain, first->id());
  EXPECT_EQ(rest.results_size(), 300'000);
  EXPECT_EQ(id_of(chapters_in(rest, first)), chain->id());
  EXPECT_EQ(chapters_in(rest), nullptr);
  rest.set_results(7, "spoilt");
  EXPECT_EQ(chapters_in(rest, first), nullptr);
}

}  // namespace
}  // namespace bellows::grid::loop_tests
