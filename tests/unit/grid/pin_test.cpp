#include <gtest/gtest.h>

#include <bellows/bellows.hpp>
#include <future>

#include "support/programs.hpp"

namespace bellows::grid {
namespace {

/// One tile, with a field for each way in which a kernel can change one, or not.
class Pins : public ::testing::Test {
 protected:
  enum Field : std::uint8_t { kOverwritten, kUpdated, kWithHalo, kStill, kCount };

  Pins() {
    Program program({.extent = {128, 128}});
    const auto overwritten = program.field<double>("overwritten");
    const auto updated = program.field<double>("updated");
    const auto with_halo = program.field<double>("with_halo");
    program.field<double>("still");
    const auto go = program.phase("go")
                        .reads(with_halo, {.depth = 1})
                        .writes(overwritten)
                        .updates(updated)
                        .writes(with_halo)
                        .kernel([=](auto& tile) {
                          const auto before = tile.read(with_halo);
                          tile.for_each([&](Index i, Index j, Index) {
                            tile.write(with_halo)(i, j) = before(i - 1, j) + 1;
                            tile.write(overwritten)(i, j) = before(i, j) + static_cast<double>(i);
                            tile.write(updated)(i, j) += static_cast<double>(j);
                          });
                        });
    program.loop([=](auto& loop) {
      loop.run(go);
      return true;
    });
    engine_ = engine_of(program.definition(), Triple{128, 128, 1});
    tile_ = engine_->start(0);
    compute(*tile_);
  }

  void compute(Tile& tile) const { tile.compute(0, engine_->first_decision().globals); }

  std::shared_ptr<const Engine> engine_;
  std::unique_ptr<Tile> tile_;
};

TEST_F(Pins, KeepTheirValuesWhileTheTileComputesOn) {
  std::vector<Bytes> before;
  std::vector<PinnedField> pins;
  for (std::uint32_t field = 0; field < kCount; ++field) {
    before.push_back(tile_->pack(field));
    pins.push_back(tile_->pin(field));
  }
  for (int step = 0; step < 3; ++step) compute(*tile_);
  for (std::uint32_t field = 0; field < kCount; ++field) {
    EXPECT_TRUE(pins[field].fetch().text() == before[field]) << field;
    EXPECT_EQ(tile_->pack(field) == before[field], field == kStill) << field;
  }
}

TEST_F(Pins, LeaveTheTileInItsOwnMemory) {
  const auto* const memory = tile_->memory()[kUpdated].data();
  const auto pin = tile_->pin(kUpdated);
  compute(*tile_);
  EXPECT_EQ(tile_->memory()[kUpdated].data(), memory);
  EXPECT_NE(pin.fetch().data(), memory);
}

TEST_F(Pins, CanBePackedWhileTheTileComputes) {
  for (int round = 0; round < 100; ++round) {
    const Bytes before = tile_->pack(kUpdated);
    auto packed =
        std::async(std::launch::async, [pin = tile_->pin(kUpdated)] { return pin.fetch(); });
    compute(*tile_);
    ASSERT_TRUE(packed.get().text() == before);
  }
}

TEST_F(Pins, ATileThatAdoptsThemComputesTheSame) {
  std::vector<FieldBuffer> fields;
  for (std::uint32_t field = 0; field < kCount; ++field)
    fields.push_back({tile_->version(field), tile_->pin(field).fetch()});
  const auto twin = engine_->adopt(0, tile_->step(), fields, {});
  EXPECT_EQ(twin->memory()[kStill].data(), fields[kStill].bytes.data());
  compute(*twin);
  compute(*tile_);
  EXPECT_EQ(twin->hash(), tile_->hash());
}

TEST(SlabHashes, AreThoseOfTheWholeFieldsWhateverTheirLayout) {
  Program program({.extent = {40, 50, 60}});
  const auto now = program.field<double>("now");
  const auto before = program.field<double>("before");
  const auto between = program.field<double>("between", {.staggered = {true, false, true}});
  const auto layers = program.field<double>("layers", 2, {.width_last = true});
  const auto scratch = program.field<double>("scratch");
  program.phase("go")
      .any_box()
      .reads(now, {.depth = 1})
      .updates(before, layers, scratch)
      .writes(between)
      .swaps(now, before)
      .discards(scratch)
      .kernel([=](auto& tile) {
        tile.for_each([&](Index i, Index j, Index k) {
          const double value = tile.read(now)(i, j, k - 1) + static_cast<double>(i + j * k);
          tile.write(before)(i, j, k) = tile.write(scratch)(i, j, k) = value;
          tile.write(between)(i, j, k) = 2 * value;
          tile.write(layers)(i, j, k, 1) += value;
        });
      });
  const auto engine = engine_of(repeated(program, 1), Triple{40, 50, 60});
  const auto in_slabs = engine->start(0);
  const auto afterwards = engine->start(0);
  for (int step = 0; step < 4; ++step) {
    if (step != 2) in_slabs->expect_hash();
    for (Tile* tile : {in_slabs.get(), afterwards.get()})
      tile->compute(0, engine->first_decision().globals);
    EXPECT_EQ(in_slabs->hash(), afterwards->hash()) << step;
  }
}

TEST(Discards, OnlyFieldsCanBeAndNotOneThatIsAccumulated) {
  Program program({.extent = {16}});
  const auto sum = program.field<double>("sum");
  program.phase("go").accumulates(sum, {.depth = 1}).discards(sum).kernel([](auto&) {});
  EXPECT_THAT([&] { engine_of(repeated(program, 1)); }, throws_error("'sum', and discards it"));
  auto of_list = std::make_shared<Definition>(*program.definition());
  of_list->phases[0].discards = {of_list->transit};
  EXPECT_THAT([&] { engine_of(of_list); }, throws_error("only fields can be"));
}

}  // namespace
}  // namespace bellows::grid
