#include "grid/tile/seams.hpp"

#include <gtest/gtest.h>

#include <numeric>

#include "support/programs.hpp"

namespace bellows::grid {
namespace {

constexpr Index kRow = 700;
constexpr Index kRows = 3;

/// Two tiles of one cell along z, which share a layer of points.
class Seams : public ::testing::Test {
 protected:
  Seams() { std::iota(layer_.begin(), layer_.end(), 1000); }

  /// Of the points of that tile from one x up to another, if the shared ones have those values.
  std::uint64_t term(TileId tile, const std::vector<std::uint32_t>& layer, Index from = 0,
                     Index to = kRow) const {
    const Tiling& tiling = engine_->tiling();
    const FieldSpec& spec = definition_->fields.front();
    const Box own = points_of(spec, {tiling.lower(tile), tiling.upper(tile)});
    std::vector<std::uint32_t> cells(own.cells());
    std::ranges::copy(layer, cells.begin() + (tile == 0 ? kRow * kRows : 0));
    return seam_term(tiling, tile, spec, {spec, own, own}, std::as_bytes(std::span(cells)).data(),
                     {{from, 0, 0}, {to, kRows, 2}});
  }

  static std::shared_ptr<const Definition> declare() {
    Program<> program({{kRow, kRows, 2}});
    const auto flux = program.field<std::uint32_t>("flux", {.staggered = {false, false, true}});
    program.phase("step").updates(flux).kernel([](auto&) {});
    return repeated(program, 1);
  }

  std::shared_ptr<const Definition> definition_ = declare();
  std::shared_ptr<const Engine> engine_ = engine_of(definition_, Triple{kRow, kRows, 1});
  std::vector<std::uint32_t> layer_ = std::vector<std::uint32_t>(kRow * kRows);
};

TEST_F(Seams, CancelWhereverLongRowsAreCut) {
  ASSERT_NE(term(0, layer_), 0);
  for (Index cut = 1; cut < kRow; ++cut)
    ASSERT_EQ(term(0, layer_) + term(1, layer_, 0, cut) + term(1, layer_, cut), 0) << cut;
}

TEST_F(Seams, ShowDifferencesThatAddUpToNothing) {
  for (const std::uint32_t unit : {1U, 1U << 31}) {
    for (Index apart = 1; 2 * apart < kRow; ++apart) {
      auto pair = layer_, bend = layer_, rectangle = layer_;
      pair[0] += unit, pair[apart] -= unit;
      bend[0] += unit, bend[apart] -= 2 * unit, bend[2 * apart] += unit;
      rectangle[0] += unit, rectangle[apart] -= unit;
      rectangle[kRow] -= unit, rectangle[kRow + apart] += unit;
      for (const auto& other : {pair, bend, rectangle})
        ASSERT_NE(term(0, layer_) + term(1, other), 0) << apart;
    }
  }
}

}  // namespace
}  // namespace bellows::grid
