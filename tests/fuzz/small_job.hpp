#pragma once

#include <memory>
#include <vector>

#include "grid/program.hpp"
#include "programs/gauntlet.hpp"

namespace bellows::fuzz {

/// The gauntlet on a few tiny tiles, as a source of real faces, copies and partials.
class SmallJob {
 public:
  SmallJob() {
    const auto definition = gauntlet::make_program({.extent = {6, 6, 3}}).definition();
    engine_ = grid::make_engine(definition, grid::describe(*definition, {{3, 3, 3}}));
    decision_ = engine_->first_decision();
    for (TileId tile = 0; tile < engine_->tiling().tile_count(); ++tile) {
      tiles_.push_back(engine_->start(tile));
    }
  }

  const grid::Engine& engine() const { return *engine_; }
  const grid::Decision& decision() const { return decision_; }
  const grid::Tile& tile(TileId tile) const { return *tiles_[tile]; }

  /// Gives the total of the tiles' partials.
  grid::Partial superstep() {
    for (const auto& tile : tiles_) {
      for (const grid::Face& face : tile->faces()) tiles_[face.tile]->absorb(face);
    }
    const std::uint32_t phase = decision_.phase.value();
    grid::Partial total;
    for (const auto& tile : tiles_) total.merge(tile->compute(phase, decision_.globals));
    decision_ = engine_->decide(tiles_[0]->step(), phase, decision_.globals, decision_.trail, total,
                                decision_.chapters);
    return total;
  }

 private:
  std::shared_ptr<const grid::Engine> engine_;
  std::vector<std::unique_ptr<grid::Tile>> tiles_;
  grid::Decision decision_;
};

}  // namespace bellows::fuzz
