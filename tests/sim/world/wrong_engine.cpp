#include "sim/world/wrong_engine.hpp"

#include <utility>

#include "sim/world/forwarding_engine.hpp"

namespace bellows::sim {
namespace {

using grid::Face;
using grid::Side;

class WrongTile : public grid::Tile {
 public:
  WrongTile(std::unique_ptr<Tile> tile, std::function<bool()> errs)
      : tile_(std::move(tile)), errs_(std::move(errs)) {}

  grid::Partial compute(std::uint32_t phase, std::string_view globals, bool is_debut) override {
    Bytes read(globals);
    if (errs_()) read.front() ^= 1;
    return tile_->compute(phase, read, is_debut);
  }
  void fill_halo(Side side, const Tile& neighbour) override {
    tile_->fill_halo(side, *dynamic_cast<const WrongTile&>(neighbour).tile_);
  }

  void expect_hash() override { tile_->expect_hash(); }
  Step step() const override { return tile_->step(); }
  Step version(std::uint32_t field) const override { return tile_->version(field); }
  grid::Partial take_start() override { return tile_->take_start(); }
  void shelve_frames_by(grid::Shelver shelver) override {
    tile_->shelve_frames_by(std::move(shelver));
  }
  void absorb(const Face& face) override { tile_->absorb(face); }
  void absorb_in_place(grid::SideSet sides) override { tile_->absorb_in_place(sides); }
  Face halo(Side side) const override { return tile_->halo(side); }
  std::vector<Face> faces() const override { return tile_->faces(); }
  Face face(Side side) const override { return tile_->face(side); }
  grid::PinnedField pin(std::uint32_t field) const override { return tile_->pin(field); }
  bool copy_pinned(std::uint32_t phase) override { return tile_->copy_pinned(phase); }
  Bytes pack_rim() const override { return tile_->pack_rim(); }
  std::vector<std::span<const std::byte>> memory() const override { return tile_->memory(); }
  std::uint64_t list_bytes() const override { return tile_->list_bytes(); }
  std::uint64_t hash() const override { return tile_->hash(); }

 private:
  std::unique_ptr<Tile> tile_;
  std::function<bool()> errs_;
};

class WrongEngine : public ForwardingEngine {
 public:
  WrongEngine(std::shared_ptr<const Engine> engine, std::function<bool()> errs,
              std::function<bool()> misjudges)
      : ForwardingEngine(std::move(engine)),
        errs_(errs ? std::move(errs) : [] { return false; }),
        misjudges_(std::move(misjudges)) {}

  std::unique_ptr<grid::Tile> start(TileId tile) const override {
    return std::make_unique<WrongTile>(engine_->start(tile), errs_);
  }
  std::unique_ptr<grid::Tile> adopt(TileId tile, Step step,
                                    std::span<const grid::FieldBuffer> fields,
                                    std::string_view rim) const override {
    return std::make_unique<WrongTile>(engine_->adopt(tile, step, fields, rim), errs_);
  }

  grid::Decision foresee(Step step, std::uint32_t phase, std::string_view globals,
                         std::string_view trail, const grid::Partial& total,
                         const grid::Chapters& chapters) const override {
    grid::Decision decision = engine_->foresee(step, phase, globals, trail, total, chapters);
    if (!misjudges_ || !misjudges_()) return decision;
    // It goes on otherwise, or it alone thinks that the stretch is over.
    step % 2 == 0 ? void(decision.globals.front() ^= 1) : decision.phase.reset();
    return decision;
  }

 private:
  std::function<bool()> errs_;
  std::function<bool()> misjudges_;
};

}  // namespace

std::shared_ptr<const grid::Engine> with_errors(std::shared_ptr<const grid::Engine> engine,
                                                std::function<bool()> errs,
                                                std::function<bool()> misjudges) {
  return std::make_shared<WrongEngine>(std::move(engine), std::move(errs), std::move(misjudges));
}

}  // namespace bellows::sim
