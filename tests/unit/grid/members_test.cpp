#include "grid/members.hpp"

#include <cmath>

#include "support/time_loop.hpp"
#include "wire/output.hpp"

namespace bellows::grid::loop_tests {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;

/// Of very unlike sizes, so that a sum's bits tell its order.
float uneven(Index member, Index place) {
  const auto draw = static_cast<std::uint64_t>(member * 7919 + place + 1) * 0x9E3779B97F4A7C15;
  return std::ldexp(static_cast<float>(draw >> 40) - 0x1p23F, static_cast<int>(draw >> 20 & 15));
}

/// Three grids of 6 by 4, each in four tiles. A cell of `u` is 100 * member + i + 10 * j.
class Members : public TimeLoop {
 protected:
  Members() {
    program.members(3);
    program.start([this](auto& tile) {
      tile.for_each([&](Index i, Index j, Index) { tile.write(u)(i, j) += 100 * tile.member(); });
    });
  }

  void run_once(const std::function<void(Loop<Globals>&)>& body) {
    Job(engine([&](auto& loop) { return body(loop), false; })).finish();
  }

  std::shared_ptr<const Engine> summing() {
    return engine([sum = program.sum_over_members(u)](auto& loop) { return loop.run(sum), false; });
  }
};

TEST_F(Members, HaveNoHaloBetweenThemAndNoNeighboursUnlessAFieldIsSummed) {
  const Phase shift =
      program.phase("shift").reads(u, {.depth = 1}).writes(u).kernel([this](auto& tile) {
        tile.for_each(
            [&](Index i, Index j, Index) { tile.write(u)(i, j) = tile.read(u)(i, j - 1); });
      });
  run_once([&](auto& loop) {
    EXPECT_EQ(loop.run(shift).member(1).read(u, 2, 0), 0);
    EXPECT_EQ(loop.member(1).read(u, 2, 2), 112);
  });
  const auto engine = engine_of(program.definition(), Triple{3, 2, 1});
  ASSERT_EQ(engine->tiling().tile_count(), 12U);
  for (TileId tile = 0; tile < 12; ++tile) {
    for (Side side = 0; side < engine->side_count(); ++side)
      EXPECT_EQ(engine->neighbour(tile, side).value_or(tile) / 4, tile / 4);
  }
}

TEST_F(Members, AreReducedOneByOneAndAllTogether) {
  program.per_member(total);
  const auto ends = program.per_member(program.min<double>(2));
  const Phase bound = program.phase("bound").reads(u).reduces(ends).kernel([=, this](auto& tile) {
    const auto first = static_cast<double>(*tile.read(u).data());
    tile.partial(ends)[0] = first;
    tile.partial(ends)[1] = -first;
  });
  run_once([&](auto& loop) {
    loop.run(measure).run(bound);
    EXPECT_EQ(loop.result(total), 3 * 420 + 24 * 300);
    EXPECT_EQ(loop.member(0).result(total), 420);
    EXPECT_EQ(loop.member(2).result(total), 420 + 24 * 200);
    EXPECT_EQ(loop.result(ends)[1], -223);
    EXPECT_EQ(loop.member(1).result(ends)[0], 100);
    EXPECT_EQ(loop.member(1).result(ends)[1], -123);
  });
}

TEST_F(Members, AreGatheredAndScatteredOneByOneOrAllTogether) {
  run_once([&](auto& loop) {
    const std::vector<std::int64_t> all = loop.gather(u);
    ASSERT_EQ(all.size(), 72U);
    EXPECT_EQ(all[23], 35);
    EXPECT_EQ(all[24], 100);
    EXPECT_EQ(all[71], 235);
    const std::vector<std::int64_t> last = loop.member(2).gather(u);
    EXPECT_EQ(last, std::vector(all.begin() + 48, all.end()));
    loop.member(0).scatter(u, last);
    EXPECT_EQ(loop.member(0).gather(u), last);
    EXPECT_EQ(loop.member(1).read(u, 0, 0), 100);
    loop.scatter(u, std::vector<std::int64_t>(24, 7));
    EXPECT_THAT(loop.gather(u), Each(7));
  });
}

TEST_F(Members, RefuseWhatWouldLeaveOpenWhichIsMeant) {
  EXPECT_THAT([&] { run_once([&](auto& loop) { loop.read(u, 0, 0); }); },
              throws_error("of which member"));
  EXPECT_THAT([&] { run_once([&](auto& loop) { loop.run(measure).member(0).result(total); }); },
              throws_error("per_member()"));
  for (const Index member : {-1, 3}) {
    EXPECT_THAT([&] { run_once([&](auto& loop) { loop.member(member).gather(u); }); },
                throws_error("has only 3"));
    EXPECT_THAT([&] { run_once([&](auto& loop) { loop.member(member).snapshot(u); }); },
                throws_error("has only 3"));
  }
  program.members(0);
  EXPECT_THAT([&] { run_once([](auto&) {}); }, throws_error("has 0 members"));
}

TEST_F(Members, AreNamedWhenAKernelFails) {
  const Phase fail = program.phase("fail").kernel([](auto& tile) {
    if (tile.member() == 2) throw std::runtime_error("no");
  });
  EXPECT_THAT([&] { run_once([&](auto& loop) { loop.run(fail); }); },
              throws_error("on tile 8 of member 2 in superstep 1"));
}

TEST_F(Members, ASumOverOneTakesASuperstepAndChangesNothing) {
  program.members(1);
  const auto engine = summing();
  const SerialRun run = run_to_end(engine);
  EXPECT_EQ(run.step(), 1U);
  EXPECT_EQ(cells_of<std::int64_t>(*engine, run, u.id).back(), 35);
}

TEST_F(Members, CannotSumCellsThatAreNoNumbers) {
  program.sum_over_members(program.field<Globals>("pairs"));
  EXPECT_THAT([&] { run_once([](auto&) {}); }, throws_error("'pairs' cannot be summed"));
}

/// Every tile is replaced by a copy before every round, and takes its halos in both ways.
TEST_F(Members, ASumLastsThroughCopiesOfTheTiles) {
  Job job(summing());
  while (job.decision.phase) {
    for (TileId id = 0; id < job.tiles.size(); ++id) {
      std::vector<PackedField> fields;
      for (std::uint32_t field = 0; field < job.engine->field_count(); ++field)
        fields.push_back({job.tiles[id]->version(field), share(job.tiles[id]->pack(field))});
      const auto copy = [&] { return job.engine->unpack(id, job.step, fields, {}); };
      job.tiles[id] = copy();
      const auto in_place = copy();
      for (Side side = 0; side < job.engine->side_count(); ++side) {
        const auto neighbour = job.engine->neighbour(id, side);
        if (!neighbour) continue;
        in_place->fill_halo(side, *job.tiles[*neighbour]);
        const Bytes given = *job.tiles[*neighbour]->face(job.engine->side_count() - 1 - side).cells;
        EXPECT_EQ(in_place->halo(side).cells->substr(8), given.empty() ? "" : given.substr(8));
      }
    }
    job.advance();
  }
  for (const TileId tile : {3, 7, 11}) {
    EXPECT_EQ(detail::from_bytes<std::int64_t>(job.tiles[tile]->pack(u.id)), 3 * 23 + 300);
    EXPECT_EQ(job.tiles[tile]->list_bytes(), 0U);
  }
}

TEST_F(Members, ASumIsNotCutShortByALimitOrByAnotherProgram) {
  program.stop_after(3);
  Job job(summing());
  job.advance();
  program.loop([this](auto& loop) { return loop.run(Phase{2}), false; });
  auto changed = std::make_shared<Definition>(*program.definition());
  changed->phases[2].summed = kNoId;
  EXPECT_THROW(engine_of(changed)->take_over(1, job.decision.globals, job.decision.trail), Error);
  job.finish();
  EXPECT_EQ(detail::from_bytes<std::int64_t>(job.tiles[0]->pack(u.id)), 300);
}

TEST(SumOverMembers, AddsFromTheFirstToTheLastWhateverTheTilesAndTheLayout) {
  for (const Index members : {1, 2, 3, 11}) {
    for (const Triple tile : {Triple{2, 3, 2}, Triple{7, 5, 4}, Triple{4, 2, 4}}) {
      for (const bool width_last : {false, true}) {
        Program program({.extent = {7, 5, 4}});
        const auto v = program.field<float>(
            "v", 3, {.staggered = {false, true}, .margin = Halo{}, .width_last = width_last});
        const Phase sum = program.sum_over_members(v);
        program.members(members);
        program.start([=](auto& tile) {
          const auto out = tile.write(v);
          out.box().for_each([&](Index i, Index j, Index k) {
            for (Index m = 0; m < 3; ++m)
              out(i, j, k, m) = uneven(tile.member(), i + 7 * (j + 6 * (k + 4 * m)));
          });
        });
        std::vector<float> before, after;
        program.loop([&](auto& loop) {
          before = loop.gather(v);
          after = loop.run(sum).gather(v);
          return false;
        });
        run_to_end(engine_of(program.definition(), tile));
        const std::size_t size = before.size() / members;
        ASSERT_EQ(size, 7U * 6 * 4 * 3);
        for (std::size_t at = size; at < before.size(); ++at) before[at % size] += before[at];
        for (std::size_t at = 0; at < after.size(); ++at)
          ASSERT_EQ(after[at], before[at % size]) << members << " " << at;
      }
    }
  }
}

TEST(SumOverMembers, IsRefusedForATileThatNoFaceCouldCarry) {
  Program program({.extent = {1 << 14, 1 << 14}});
  program.members(2);
  program.sum_over_members(program.field<double>("v"));
  program.loop([](auto&) { return false; });
  EXPECT_THAT([&] { describe(*program.definition(), Triple{1 << 14, 1 << 14, 1}); },
              throws_error("use smaller tiles"));
}

TEST(DefaultTiles, AreSharedOutAmongTheMembers) {
  const auto tiles_of = [](Index members) {
    Program program({.extent = {64, 64}});
    program.members(members);
    program.phase("step").updates(program.field<double>("v")).kernel([](auto&) {});
    return engine_of(repeated(program, 1))->tiling().tiles_per_member();
  };
  EXPECT_EQ(tiles_of(8), 16U);
  EXPECT_EQ(tiles_of(500), 1U);
}

TEST_F(TimeLoop, RecordsValuesAmongItsLinesAndNoLineAsAValue) {
  Job job(engine([&](auto& loop) {
    loop.run(add).record("half", 0.5);
    loop.emit(wire::line_of_value("forged", 1).substr(0, 2));
    return false;
  }));
  job.finish();
  std::vector<std::string> kinds;
  for (const std::string& line : job.output) kinds.push_back(wire::event_of(line).event());
  EXPECT_THAT(kinds, ElementsAre("value", "output", "output"));
  EXPECT_EQ(wire::event_of(job.output[0]).value(), 0.5);
  EXPECT_THAT([&] { Job(engine([](auto& loop) { return loop.record("a\tb", 1), false; })); },
              throws_error("one line of UTF-8"));
}

TEST_F(TimeLoop, RefusesLabelsThatNoFileCouldCarry) {
  const auto refuses = [&](const auto& declare, const char* why) {
    Program<Globals> other = program;
    declare(other);
    EXPECT_THAT([&] { describe(*repeated(other, 1)); }, throws_error(why));
  };
  refuses([](auto& p) { p.coordinates({.spacing = {1, 0}}); }, "along y the spacing is 0");
  refuses([](auto& p) { p.coordinates({.origin = {NAN}}); }, "must be finite");
  refuses([](auto& p) { p.coordinates({.units = "m\n"}); }, "one line");
  refuses([](auto& p) { p.template field<float>("v", 2, {.components = {"a"}}); }, "but 1 names");
  refuses([](auto& p) { p.template field<float>("v", 2, {.components = {"a", "a"}}); },
          "two components");
  refuses([](auto& p) { p.template field<float>("v", {.components = {"a"}}); }, "no width");
  refuses([](auto& p) { p.template field<float>("x", {.units = "m"}); }, "an axis of that name");
}

}  // namespace
}  // namespace bellows::grid::loop_tests
