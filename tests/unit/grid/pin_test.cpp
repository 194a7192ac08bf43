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
    EXPECT_TRUE(pins[field].copy->get().text() == before[field]) << field;
    EXPECT_EQ(tile_->pack(field) == before[field], field == kStill) << field;
  }
}

TEST_F(Pins, LeaveTheTileInItsOwnMemory) {
  const auto* const memory = tile_->memory()[kUpdated].data();
  const auto pin = tile_->pin(kUpdated);
  compute(*tile_);
  EXPECT_EQ(tile_->memory()[kUpdated].data(), memory);
  EXPECT_NE(pin.copy->get().data(), memory);
}

TEST_F(Pins, CanBePackedWhileTheTileComputes) {
  for (int round = 0; round < 100; ++round) {
    const Bytes before = tile_->pack(kUpdated);
    auto packed =
        std::async(std::launch::async, [copy = tile_->pin(kUpdated).copy] { return copy->get(); });
    compute(*tile_);
    ASSERT_TRUE(packed.get().text() == before);
  }
}

TEST_F(Pins, ATileThatAdoptsThemComputesTheSame) {
  std::vector<FieldBuffer> fields;
  for (std::uint32_t field = 0; field < kCount; ++field)
    fields.push_back({tile_->version(field), tile_->pin(field).copy->get()});
  const auto twin = engine_->adopt(0, tile_->step(), fields, {});
  EXPECT_EQ(twin->memory()[kStill].data(), fields[kStill].bytes.data());
  compute(*twin);
  compute(*tile_);
  EXPECT_EQ(twin->hash(), tile_->hash());
}

}  // namespace
}  // namespace bellows::grid
