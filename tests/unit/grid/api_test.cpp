#include "support/programs.hpp"

namespace bellows::grid {
namespace {

using testing::ElementsAre;

constexpr Triple kPairs{2, 2, 2};

TEST(Api, CellsThatWritesLeavesAloneAreZero) {
  Program program({.extent = {4}});
  const auto u = program.field<int>("u");
  program.start(
      [=](auto& tile) { tile.for_each([&](Index i, Index, Index) { tile.write(u)(i) = 9; }); });
  program.phase("p").writes(u).kernel([=](auto& tile) {
    const Index first = tile.box().lower[0];
    tile.write(u)(first) = tile.read(u)(first) + 1;
  });
  const auto engine = engine_of(repeated(program, 3), kPairs);
  EXPECT_THAT(cells_of<int>(*engine, run_to_end(engine), u.id), ElementsAre(12, 0, 12, 0));
  EXPECT_EQ(engine->side_count(), 0U);
  EXPECT_EQ(engine->live_bytes(0), engine->packed_bytes(0));
}

TEST(Api, AHaloMayBeDeeperThanAGridWithFixedEdges) {
  Program program({.extent = {2}});
  const auto u = program.field<int>("u", {.outside = 5});
  program.phase("p").reads(u, {.depth = 3}).updates(u).kernel([=](auto& tile) {
    tile.write(u)(0) += tile.read(u)(-3) + tile.read(u)(4);
  });
  const auto engine = engine_of(repeated(program, 2));
  EXPECT_THAT(cells_of<int>(*engine, run_to_end(engine), u.id), ElementsAre(20, 0));
}

TEST(Api, WritingAListReplacesItAndUpdatingKeepsIt) {
  Program program({.extent = {1}});
  const auto replaced = program.tile_list<char>("replaced");
  const auto kept = program.tile_list<char>("kept");
  program.phase("p").writes(replaced).updates(kept).kernel([=](auto& tile) {
    tile.write(replaced).push_back(tile.read(replaced).empty() ? 'a' : tile.read(replaced)[0] + 1);
    tile.write(kept).push_back(tile.write(replaced)[0]);
  });
  const SerialRun run = run_to_end(engine_of(repeated(program, 3)));
  EXPECT_EQ(run.tile(0).pack(replaced.id), "c");
  EXPECT_EQ(run.tile(0).pack(kept.id), "abc");
}

TEST(Api, ReductionsAreExactAcrossTilesAndComeBeforeTheDecisionsOutput) {
  Program<double> program({.extent = {3}}, 0.5);
  program.field<char>("unused");
  const auto total = program.sum<double>();
  const auto least = program.min<std::int64_t>();
  const auto peaks = program.max<double>(2);
  program.phase("p").reduces(total, least, peaks).kernel([=](auto& tile) {
    const Index i = tile.box().lower[0];
    tile.reduce(total, std::array{1e300, tile.globals(), -1e300}[i]);
    tile.reduce(least, 10 - i);
    tile.partial(peaks)[0] = -1.0 - static_cast<double>(i);
    tile.emit(std::to_string(i));
  });
  program.loop([=](auto& loop) {
    loop.run(Phase{0});
    loop.emit(fmt::format("{} {}\n{} {}\xff", loop.result(total), loop.result(least),
                          loop.result(peaks)[0], loop.result(peaks)[1]));
    return false;
  });
  EXPECT_THAT(run_to_end(engine_of(program.definition(), Triple{1, 1, 1})).decision().output,
              ElementsAre("0", "1", "2", "0.5 8", "-1 -inf?"));
}

TEST(Api, PaddingBytesDoNotReachTheDigest) {
  struct Padded {
    char tag;
    double value;
  };
  const auto digest_with = [](int padding) {
    const auto set = [=](Padded& padded) {
      std::memset(&padded, padding, sizeof padded);
      padded.tag = 1;
      padded.value = 2;
    };
    Program<Padded> program({.extent = {1}});
    const auto field = program.field<Padded>("field");
    const auto list = program.tile_list<Padded>("list");
    program.phase("p").updates(field, list).kernel([=](auto& tile) {
      set(tile.write(field)(0));
      tile.write(list).resize(1);
      set(tile.write(list)[0]);
    });
    program.loop([=](auto& loop) {
      loop.run(Phase{0});
      set(loop.globals());
      return false;
    });
    return run_to_end(engine_of(program.definition())).digest();
  };
  EXPECT_EQ(digest_with(0), digest_with(0x5a));
}

struct Misuse : testing::Test {
  template <class Kernel>
  auto running(Kernel kernel) {
    Program copy = program;
    copy.phase("p").reads(seen).kernel(kernel);
    return [definition = repeated(copy, 1)] { run_to_end(engine_of(definition)); };
  }

  Program<> program{{.extent = {4}}};
  Field<int> seen = program.field<int>("seen");
  Field<int> unseen = program.field<int>("unseen");
  Reduction<double> total = program.sum<double>();
};

TEST_F(Misuse, AKernelGetsOnlyWhatItsPhaseDeclared) {
  EXPECT_THAT(running([&](auto& tile) { tile.read(unseen); }), throws_error("'unseen'", "reads()"));
  EXPECT_THAT(running([&](auto& tile) { tile.write(seen); }), throws_error("'seen'", "writes()"));
  EXPECT_THAT(running([&](auto& tile) { tile.reduce(total, 1); }), throws_error("reduces()"));
  EXPECT_THAT(running([](auto& tile) { tile.read(Field<int>{}); }), throws_error("not declare"));
}

TEST_F(Misuse, OutputIsBounded) {
  EXPECT_THAT(running([](auto& tile) {
                while (true) tile.emit("");
              }),
              throws_error("24 MiB"));
}

TEST_F(Misuse, AnythingMayBeThrown) {
  EXPECT_THAT(running([](auto&) { throw 1; }), throws_error("tile 0", "not a std::exception"));
  EXPECT_THAT(running([](auto&) { throw std::runtime_error("a\nb"); }), throws_error("a b"));
}

TEST_F(Misuse, ADecisionGetsOnlyItsPhasesResults) {
  program.phase("p").kernel([](auto&) {});
  program.loop([&](auto& loop) {
    loop.run(Phase{0});
    return loop.result(total) <= 0;
  });
  EXPECT_THAT([&] { run_to_end(engine_of(program.definition())); },
              throws_error("after superstep 1", "no phase has made"));
}

}  // namespace
}  // namespace bellows::grid
