#include "grid/transit.hpp"

#include <fmt/format.h>

#include "grid/check/check_mode.hpp"
#include "grid/slip.hpp"
#include "support/time_loop.hpp"

namespace bellows::grid::loop_tests {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

/// The grid is 6 by 4, in four tiles.
class Transit : public TimeLoop {
 protected:
  std::shared_ptr<const Engine> once(Phase phase) {
    return engine([=](auto& loop) { return loop.run(phase), false; });
  }

  /// Each tile sends two numbers that tell which it is.
  Phase send_to(Triple cell, Halo reach = {}) {
    return program.phase(fmt::format("to {}", fmt::join(cell, " ")))
        .sends(items, reach)
        .kernel([=, this](auto& tile) {
          const Index name = 100 * tile.box().lower[1] + 10 * tile.box().lower[0];
          for (const Index nth : {2, 1}) tile.send(items, cell, name + nth);
        });
  }

  std::string breach_in(Phase phase) {
    try {
      Job(once(phase)).finish();
    } catch (const Error& error) {
      EXPECT_EQ(kind_of(error), wire::Fault::BREACH);
      return error.what();
    }
    return "";
  }

  TileList<Index> items = program.tile_list<Index>("items");
};

TEST_F(Transit, ItemsArriveByWhereTheirSendersLieAndThenAsTheyWereSent) {
  const Phase phase = send_to({3, 1, 0});
  std::vector<Index> gathered;
  Job job(engine([&](auto& loop) { return gathered = loop.run(phase).gather(items), false; }));
  job.finish();
  EXPECT_THAT(gathered, ElementsAre(2, 1, 32, 31, 202, 201, 232, 231));
  EXPECT_EQ(job.tiles[1]->list_bytes(), 8 * sizeof(Index));
}

TEST_F(Transit, GhostCellsAreAddedToTheirOwnersAndDroppedBeyondAnEdge) {
  const Phase phase = program.phase("ones").accumulates(u).kernel([this](auto& tile) {
    const auto out = tile.write(u);
    out.bounds().for_each([&](Index i, Index j, Index) { out(i, j) += 1; });
  });
  const auto engine = once(phase);
  EXPECT_EQ(cells_of<std::int64_t>(*engine, run_to_end(engine), u.id),
            (std::vector<std::int64_t>{1, 1, 2, 2, 1, 1, 2, 2, 4, 4, 2, 2,
                                       2, 2, 4, 4, 2, 2, 1, 1, 2, 2, 1, 1}));
}

TEST_F(Transit, LastsThroughACopyAndThroughHalosThatWereFilledInPlace) {
  Job job(once(send_to({3, 1, 0})));
  job.advance();
  const auto copy_of = [&](TileId id) {
    std::vector<PackedField> fields;
    for (std::uint32_t field = 0; field < job.engine->field_count(); ++field)
      fields.push_back({job.tiles[id]->version(field), share(job.tiles[id]->pack(field))});
    return job.engine->unpack(id, 1, fields, {});
  };
  const auto in_place = copy_of(1);
  const auto shadow = copy_of(1);
  for (Side side = 0; side < job.engine->side_count(); ++side) {
    const std::optional<TileId> neighbour = job.engine->neighbour(1, side);
    if (!neighbour) continue;
    in_place->fill_halo(side, *copy_of(*neighbour));
    in_place->absorb_in_place(SideSet{1} << side);
    shadow->absorb(in_place->halo(side));
  }
  const Decision delivery = job.decision;
  job.finish();
  for (const auto& tile : {in_place.get(), shadow.get()}) {
    tile->compute(delivery.phase.value(), delivery.globals);
    EXPECT_EQ(tile->hash(), job.tiles[1]->hash());
    EXPECT_EQ(tile->list_bytes(), 8 * sizeof(Index));
  }
}

TEST_F(Transit, IsNotCutShortByALimitOnSupersteps) {
  program.stop_after(1);
  const Phase phase = send_to({3, 1, 0});
  const SerialRun run = run_to_end(engine([=](auto& loop) { return loop.run(phase), true; }));
  EXPECT_EQ(run.step(), 2U);
  EXPECT_EQ(run.tile(1).list_bytes(), 8 * sizeof(Index));
}

TEST_F(Transit, IsTakenOverOnlyByAProgramThatDeliversIt) {
  const Phase phase = send_to({3, 1, 0});
  program.phase("other").accumulates(u).kernel([](auto&) {});
  Job job(once(phase));
  job.advance();
  auto changed = std::make_shared<Definition>(*program.definition());
  changed->phases[phase.id].handovers.clear();
  EXPECT_THAT([&] { engine_of(changed)->take_over(1, job.decision.globals, job.decision.trail); },
              throws_error("still in transit"));
  job.amend(once(phase));
  job.finish();
  EXPECT_EQ(job.tiles[1]->list_bytes(), 8 * sizeof(Index));
}

TEST_F(Transit, AnItemThatCannotBeDeliveredBlamesNoNode) {
  EXPECT_THAT(breach_in(send_to({4, 0, 0})),
              HasSubstr("'items' to the cell (4, 0, 0), too far from the tile's 0 to 2 along x"));
  EXPECT_THAT(breach_in(send_to({0, -1, 0})), HasSubstr("beyond the grid's edge along y"));
  EXPECT_THAT(breach_in(send_to({0, 0, 1})), HasSubstr("beyond the grid's edge along z"));
  EXPECT_THAT(
      breach_in(program.phase("sly").kernel([this](auto& tile) { tile.send(items, {}, 0); })),
      HasSubstr("add sends()"));
}

TEST_F(Transit, AListThatIsSentMayOutgrowTheLimitOnOthers) {
  constexpr std::size_t kBytes = 65 << 20;
  Job job(once(program.phase("hoard").updates(items).sends(items).kernel([this](auto& tile) {
    if (tile.box().contains(0, 0)) tile.write(items).resize(kBytes / sizeof(Index));
  })));
  job.finish();
  EXPECT_EQ(job.tiles[0]->list_bytes(), kBytes);
}

TEST_F(Transit, IsRefusedWhereItCannotWork) {
  struct Pair {
    float a, b;
  };
  const auto pairs = program.field<Pair>("pairs");
  const auto v = program.field<std::int64_t>("v");
  program.loop([](auto&) { return false; });
  const auto with = [&](const auto& declare) {
    return [=, copy = program] {
      auto changed = copy;
      auto builder = changed.phase("bad");
      declare(builder);
      builder.kernel([](auto&) {});
      engine_of(changed.definition(), Triple{3, 2, 1});
    };
  };
  EXPECT_THAT(with([&](auto& phase) { phase.sends(items, {.depth = 3}); }),
              throws_error("only 2 across along y"));
  EXPECT_THAT(with([&](auto& phase) { phase.sends(items, {.depth = -1}); }),
              throws_error("depth of -1"));
  EXPECT_THAT(with([&](auto& phase) { phase.sends(items).sends(items); }), throws_error("twice"));
  EXPECT_THAT(with([&](auto& phase) { phase.sends(items).any_box(); }),
              throws_error("needs whole tiles"));
  EXPECT_THAT(with([&](auto& phase) { phase.sends(TileList<int>{}); }), throws_error("no list"));
  EXPECT_THAT(with([&](auto& phase) { phase.accumulates(pairs); }), throws_error("not numbers"));
  EXPECT_THAT(with([&](auto& phase) { phase.accumulates(u).swaps(u, v); }), throws_error("swaps"));
  EXPECT_THAT(with([&](auto& phase) { phase.accumulates(u).updates(u); }),
              throws_error("begins as zeros"));
}

TEST_F(Transit, CheckModeFindsADepositBeyondTheGhostCellsAndAnItemThatDiffers) {
  Index calls = 0;
  const auto checked = [&](Phase phase) {
    program.loop([=](auto& loop) { return loop.run(phase), false; });
    return [definition = program.definition()] {
      run_to_end(engine_of(with_checks(definition, {}), Triple{3, 2, 1}));
    };
  };
  const auto v = program.field<double>("v", {.margin = Halo{.depth = 2}});
  const Phase wide = program.phase("wide").accumulates(v).kernel(
      [=](auto& tile) { *tile.write(v).at(tile.box().upper[0] + 1, tile.box().lower[1]) += 1; });
  EXPECT_THAT(checked(wide), throws_error("give accumulates() a greater .depth"));
  const Phase impure = program.phase("impure").sends(items).kernel(
      [&](auto& tile) { tile.send(items, tile.box().lower, ++calls); });
  EXPECT_THAT(checked(impure), throws_error("impure", "in transit"));
}

TEST_F(Transit, ADamagedParcelIsRefusedOrStaysWithinTheTile) {
  const Phase phase = program.phase("both").sends(items).accumulates(u).kernel(
      [this](auto& tile) { tile.send(items, {3, 1, 0}, 7); });
  const auto engine = once(phase);
  int refusals = 0;
  for (std::size_t at = 0, bytes = 1; at < bytes; ++at) {
    for (const char flip : {'\x01', '\x80'}) {
      Job job(engine);
      job.advance();
      try {
        for (const auto& tile : job.tiles) {
          for (Face face : tile->faces()) {
            Bytes cells = *face.cells;
            bytes = std::max(bytes, cells.size());
            if (at < cells.size()) cells[at] ^= flip;
            face.cells = share(std::move(cells));
            job.tiles[face.tile]->absorb(face);
          }
        }
        job.tiles[1]->compute(job.decision.phase.value(), job.decision.globals);
        EXPECT_LE(job.tiles[1]->list_bytes(), 4 * bytes);
      } catch (const Error& error) {
        EXPECT_THAT(error.what(), HasSubstr("is damaged"));
        ++refusals;
      }
    }
  }
  EXPECT_GT(refusals, 0);
}

}  // namespace
}  // namespace bellows::grid::loop_tests
