// Edges, staggered and wide fields, one-sided halos, exact bounds and limits on tiles.

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <cmath>

#include "grid/check/check_mode.hpp"
#include "support/programs.hpp"

namespace bellows::grid {
namespace {

enum Rule : std::uint8_t { kOutside, kMirror, kFlip, kExtend, kOwn, kRules };
constexpr double kOutsideValue = 0.5;

/// One field of any layout, which a stencil over its whole halo rewrites.
struct Case {
  Grid grid;
  Triple tile{1, 1, 1};
  FieldOptions<double> options{.outside = kOutsideValue};
  Index width = 1;
  Halo halo{.below = {}, .above = {}};
  std::array<Rule, 6> rules{};

  Box points() const {
    Box box;
    for (std::size_t d = 0; d < grid.extent.size(); ++d)
      box.upper[d] = grid.extent[d] + options.staggered[d];
    return box;
  }

  /// Periodic copies of a point begin alike, so that they stay alike.
  double first_value(Triple at, Index m) const {
    for (std::size_t d = 0; d < grid.extent.size(); ++d)
      at[d] = grid.periodic[d] ? at[d] % grid.extent[d] : at[d];
    return static_cast<double>((at[0] * 31 + at[1] * 57 + at[2] * 101 + m * 13) % 97);
  }

  template <class Value>
  double stencil(const Triple& at, const Value& value) const {
    double sum = 0;
    const Box around{{-halo.below[0], -halo.below[1], -halo.below[2]},
                     {halo.above[0] + 1, halo.above[1] + 1, halo.above[2] + 1}};
    around.for_each([&](Index i, Index j, Index k) {
      if (!halo.corners && (i != 0) + (j != 0) + (k != 0) > 1) return;
      sum = sum / 2 + value(Triple{at[0] + i, at[1] + j, at[2] + k});
    });
    return sum;
  }
};

Case draw_case() {
  const auto flip = [] { return *rc::gen::element(false, true); };
  const auto below = [](int bound) { return *rc::gen::resize(100, rc::gen::inRange(0, bound)); };
  Case c{.width = 1 + below(3)};
  c.halo.corners = flip();
  c.options.width_last = flip();
  if (flip()) c.options.margin = Halo{.depth = 3};
  for (int d = 0, dimensions = 1 + below(3); d < dimensions; ++d) {
    c.grid.extent.push_back(4 + below(5));
    c.grid.periodic[d] = below(3) == 0;
    c.tile[d] = 3 + below(4);
    c.options.staggered[d] = flip();
    c.halo.below[d] = below(3);
    c.halo.above[d] = below(3);
  }
  for (Rule& rule : c.rules) rule = static_cast<Rule>(below(kRules));
  return c;
}

/// What any point holds, by rules that know nothing of tiles. The last dimension is filled last.
template <class Inside>
double value_at(const Case& c, Triple at, const Inside& inside, double step) {
  const Box points = c.points();
  for (int d = 2; d >= 0; --d) {
    if (at[d] >= 0 && at[d] < points.upper[d]) continue;
    const bool is_low = at[d] < 0;
    const Rule rule = c.rules[2 * d + !is_low];
    const Index nearest = is_low ? 0 : points.upper[d] - 1;
    if (c.grid.periodic[d]) {
      at[d] += is_low ? c.grid.extent[d] : -c.grid.extent[d];
      continue;
    }
    if (rule == kOutside) return kOutsideValue;
    const Index image = 2 * nearest - at[d] + (c.options.staggered[d] ? 0 : is_low ? -1 : 1);
    at[d] = rule == kMirror || rule == kFlip ? image : nearest;
    const double value = value_at(c, at, inside, step);
    return rule == kFlip ? -value : rule == kOwn ? value + step : value;
  }
  return inside(at);
}

std::vector<double> plain_loop(const Case& c, int steps, Index m) {
  const Box points = c.points();
  std::vector<double> now;
  points.for_each([&](Index i, Index j, Index k) { now.push_back(c.first_value({i, j, k}, m)); });
  const auto inside = [&](const Triple& at) {
    return now[at[0] + points.size(0) * (at[1] + points.size(1) * at[2])];
  };
  for (int step = 1; step <= steps; ++step) {
    std::vector<double> next;
    points.for_each([&](Index i, Index j, Index k) {
      next.push_back(
          c.stencil({i, j, k}, [&](Triple at) { return value_at(c, at, inside, step); }));
    });
    now = next;
  }
  return now;
}

void declare_edges(const Case& c, Program<>& program, ArrayField<double> u) {
  for (int side = 0; side < 6; ++side) {
    const Edges edge = kLowX << side;
    if (c.rules[side] == kMirror) program.mirror(u, edge);
    if (c.rules[side] == kFlip) program.mirror(u, edge, -1);
    if (c.rules[side] == kExtend) program.extend(u, edge);
    if (c.rules[side] != kOwn) continue;
    program.edge(u, edge, [=](auto& tile, const Box& ghosts, Edges which) {
      ASSERT_EQ(which, edge);
      const auto v = tile.write(u);
      ghosts.for_each([&](Index i, Index j, Index k) {
        Triple from{i, j, k};
        from[side / 2] = side % 2 == 0 ? 0 : v.box().upper[side / 2] - 1;
        for (Index m = 0; m < v.width(); ++m)
          v(i, j, k, m) = v(from[0], from[1], from[2], m) + static_cast<double>(tile.step());
      });
    });
  }
}

std::shared_ptr<const Definition> program_of(const Case& c, int steps) {
  Program<> program(c.grid);
  const auto u = program.field<double>("u", c.width, c.options);
  declare_edges(c, program, u);
  program.start([=](auto& tile) {
    const auto v = tile.write(u);
    v.box().for_each([&](Index i, Index j, Index k) {
      for (Index m = 0; m < c.width; ++m) v(i, j, k, m) = c.first_value({i, j, k}, m);
    });
  });
  program.phase("p").reads(u, c.halo).overwrites(u).kernel([=](auto& tile) {
    const auto in = tile.read(u);
    const auto out = tile.write(u);
    out.box().for_each([&](Index i, Index j, Index k) {
      for (Index m = 0; m < c.width; ++m)
        out(i, j, k, m) =
            c.stencil({i, j, k}, [&](Triple at) { return in(at[0], at[1], at[2], m); });
    });
  });
  return repeated(program, steps);
}

RC_GTEST_PROP(Layouts, EveryTilingEqualsAPlainLoop, ()) {
  constexpr int kSteps = 3;
  const Case c = draw_case();
  const auto definition = with_checks(program_of(c, kSteps));
  const wire::Schema schema = describe(*definition, c.tile);
  const auto engine = make_engine(definition, schema);
  const SerialRun run = run_to_end(engine);
  for (Index m = 0; m < c.width; ++m) {
    const std::vector<double> expected = plain_loop(c, kSteps, m);
    for (TileId id = 0; id < engine->tiling().tile_count(); ++id) {
      const Bytes packed = run.tile(id).pack(0);
      const Box box = box_of(engine->tiling(), schema.fields(0), id);
      RC_ASSERT(packed.size() == engine->packed_bytes(id));
      Index cell = 0;
      box.for_each([&](Index i, Index j, Index k) {
        const Index at = c.options.width_last ? m * box.cells() + cell : cell * c.width + m;
        double value = 0;
        std::memcpy(&value, packed.data() + at * sizeof value, sizeof value);
        RC_ASSERT(value == expected[i + c.points().size(0) * (j + c.points().size(1) * k)]);
        ++cell;
      });
    }
  }
}

TEST(Layouts, AnArrayHasExactlyItsBoundsOnUnevenTilesAndInChecks) {
  Program<> program({.extent = {11, 7}});
  const auto u = program.field<float>("u", {.staggered = {true}, .margin = Halo{.depth = 2}});
  const auto v = program.field<float>("v");
  int calls = 0;
  program.phase("p").reads({u, v}, {.depth = 1}).updates(u).kernel([&](auto& tile) {
    const Box& box = tile.box();
    const auto array = tile.write(u);
    const Box bounds{{box.lower[0] - 2, box.lower[1] - 2, 0},
                     {box.upper[0] + 3, box.upper[1] + 2, 1}};
    EXPECT_EQ(array.bounds(), bounds);
    float* next = array.array();
    bounds.for_each([&](Index i, Index j, Index) {
      EXPECT_EQ(array.at(i, j), next);
      *next++ = 1;  // As a kernel does that uses its ghost cells for scratch.
    });
    ++calls;
  });
  run_to_end(engine_of(with_checks(repeated(program, 2)), Triple{4, 4, 1}));
  EXPECT_GT(calls, 12);
}

TEST(Layouts, ChecksKnowOfOneSidedHalosAndOfEdgeFunctions) {
  const auto checking = [](Index kernel_reads, Index edge_reads) {
    Program<> program({.extent = {8}});
    const auto u = program.field<double>("u");
    const auto w = program.field<double>("w");
    program.edge(u, kLowX,
                 [=](auto& tile, const Box&) { tile.write(u)(-1) = *tile.read(w).at(edge_reads); });
    program.phase("p")
        .reads(u, {.below = {1}, .above = {0}})
        .reads(w)
        .writes(u)
        .kernel([=](auto& tile) {
          tile.for_each([&](Index i, Index, Index) {
            tile.write(u)(i) = *tile.read(u).at(i + kernel_reads);
          });
        });
    return [definition = with_checks(repeated(program, 1))] {
      run_to_end(engine_of(definition, Triple{4, 1, 1}));
    };
  };
  EXPECT_NO_THROW(checking(-1, 0)());
  EXPECT_THAT(checking(1, 0), throws_error("'u' outside", "1 below and 0 above"));
  EXPECT_THAT(checking(-1, -1), throws_error("'w' outside"));
}

TEST(Layouts, TilesThatDifferOnAStaggeredPointStopTheJob) {
  // From that superstep on, or only in it, one tile forgets its last points.
  const auto forgetting = [](Step first, Step last, bool in_check_mode) {
    Program<> program({.extent = {9, 8}, .periodic = {false, true}});
    program.field<float>("calm", {.staggered = {true, true}});
    const auto u = program.field<double>("u", {.staggered = {false, true}});
    const auto set = [=](auto& tile) {
      const auto v = tile.write(u);
      const bool forgets = tile.step() >= first && tile.step() <= last && tile.box().contains(4, 1);
      (forgets ? tile.box() : v.box()).for_each([&](Index i, Index j, Index) {
        v(i, j) = static_cast<double>(1 + i + j + tile.step());
      });
    };
    program.start(set);
    program.phase("p").updates(u).kernel(set);
    const auto definition = repeated(program, 1000);
    return [=] {
      run_to_end(engine_of(in_check_mode ? with_checks(definition) : definition, Triple{3, 4, 1}));
    };
  };
  EXPECT_NO_THROW(forgetting(2000, 2000, true)());
  EXPECT_THAT(forgetting(0, 0, false), throws_error("staggered field 'u'"));
  EXPECT_THAT(forgetting(3, 3, false), throws_error("superstep 3", "staggered field 'u'"));
  EXPECT_THAT(forgetting(500, 1000, false), throws_error("staggered field 'u'"));
  EXPECT_THAT(forgetting(500, 500, false), throws_error("superstep 500", "staggered field 'u'"));
  EXPECT_THAT(forgetting(500, 500, true), throws_error("superstep 500", "staggered field 'u'"));
}

TEST(Layouts, TilesKeepToTheProgramsLimits) {
  Program<> program({.extent = {120, 100, 90}});
  program.field<double>("u");
  program.phase("p").kernel([](auto&) {});
  program.tiles({.least = {0, 0, 1000}, .most = {0, 9}, .multiple_of = {8}});
  for (const auto shape : {std::optional<Triple>(), {{20, 50, 4}}, {{1, 1, 1}}}) {
    const Tiling tiling = tiling_of(describe(*repeated(program, 1), shape));
    EXPECT_GT(tiling.counts()[0], 1);
    Index cells = 0;
    for (TileId id = 0; id < tiling.tile_count(); ++id) {
      const Box box{tiling.lower(id), tiling.upper(id)};
      EXPECT_TRUE(box.lower[0] % 8 == 0 && box.size(0) % 8 == 0 && box.size(0) > 0);
      EXPECT_TRUE(box.size(1) <= 9 && box.size(2) == 90);
      cells += box.cells();
    }
    EXPECT_EQ(cells, 120 * 100 * 90);
  }
}

TEST(Layouts, AnEdgeRuleThatCanNeverRunIsRefused) {
  const auto declaring = [](std::array<bool, 3> periodic, Edges edges, Halo halo = {.depth = 1}) {
    return [=] {
      Program<> program({.extent = {10, 10}, .periodic = periodic});
      const auto u = program.field<double>("u");
      program.extend(u, edges);
      program.phase("p").reads(u, halo).kernel([](auto&) {});
      describe(*repeated(program, 1));
    };
  };
  EXPECT_THAT(declaring({true}, kLowX), throws_error("'u'", "low x edge, which is periodic"));
  EXPECT_THAT(declaring({false, true}, kLowX | kHighY), throws_error("high y edge"));
  EXPECT_THAT(declaring({true, true}, kAllEdges), throws_error("periodic"));
  EXPECT_THAT(declaring({}, kEdgesZ), throws_error("no edge that the grid has"));
  EXPECT_THAT(declaring({}, 0), throws_error("no edge that the grid has"));
  EXPECT_THAT(declaring({}, kAllEdges, {.depth = 0}), throws_error("no phase reads"));
  EXPECT_THAT(declaring({}, kHighX, {.above = {0, 1}}), throws_error("no phase reads"));
  EXPECT_NO_THROW(declaring({true}, kAllEdges)());
  EXPECT_NO_THROW(declaring({true}, kEdgesX | kEdgesY)());
  EXPECT_NO_THROW(declaring({}, kEdgesX, {.above = {0, 1}})());
}

TEST(Layouts, WhatCannotBeIsRefused) {
  const auto declaring = [](auto declare) {
    return [=] {
      Program<> program({.extent = {10, 10}});
      const auto u = program.field<int>("u", {.margin = Halo{.depth = 1}});
      auto phase = program.phase("p");
      declare(program, phase, u);
      phase.kernel([](auto&) {});
      describe(*repeated(program, 1));
    };
  };
  using P = Program<>;
  EXPECT_THAT(declaring([](P&, auto& p, auto u) { p.reads(u, {.above = {0, 2}}); }),
              throws_error("margin of 'u'"));
  EXPECT_THAT(declaring([](P&, auto& p, auto u) { p.reads(u, {.below = {-2}}); }),
              throws_error("depth -2"));
  EXPECT_THAT(declaring([](P& p, auto&, auto u) { p.mirror(u, kLowX, -1); }),
              throws_error("mirror of 'u'"));
  EXPECT_THAT(declaring([](P& p, auto&, auto u) { p.mirror(u, kLowX), p.extend(u, kEdgesX); }),
              throws_error("two rules"));
  EXPECT_THAT(declaring([](P& p, auto&, auto) { p.field<int>("w", 0); }),
              throws_error("width of 0"));
  EXPECT_THAT(
      declaring([](P& p, auto&, auto) { p.field<int>("w", {.staggered = {false, false, true}}); }),
      throws_error("along z"));
  EXPECT_THAT(declaring([](P& p, auto& phase, auto u) {
                phase.swaps(u, p.field<int>("w", {.staggered = {true}}));
              }),
              throws_error("staggering"));
  EXPECT_THAT(declaring([](P& p, auto&, auto) { p.tiles({.multiple_of = {4}}); }),
              throws_error("multiple of 4"));
  EXPECT_THAT(declaring([](P& p, auto&, auto) { p.tiles({.least = {6}, .most = {8}}); }),
              throws_error("no cut"));
}

}  // namespace
}  // namespace bellows::grid
