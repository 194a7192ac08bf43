#pragma once

#include <memory>
#include <utility>

#include "grid/engine.hpp"

namespace bellows::sim {

/// Does what another engine does, for a subclass to change a part of. It cannot be skewed, since
/// that needs the other's own tiles.
class ForwardingEngine : public grid::Engine {
 public:
  explicit ForwardingEngine(std::shared_ptr<const Engine> engine) : engine_(std::move(engine)) {}

  std::unique_ptr<grid::Tile> start(TileId tile) const override { return engine_->start(tile); }
  std::unique_ptr<grid::Tile> adopt(TileId tile, Step step,
                                    std::span<const grid::FieldBuffer> fields,
                                    std::string_view rim) const override {
    return engine_->adopt(tile, step, fields, rim);
  }

  const grid::Tiling& tiling() const override { return engine_->tiling(); }
  std::uint32_t field_count() const override { return engine_->field_count(); }
  Step expected_steps() const override { return engine_->expected_steps(); }
  grid::Side side_count() const override { return engine_->side_count(); }
  std::optional<TileId> neighbour(TileId tile, grid::Side side) const override {
    return engine_->neighbour(tile, side);
  }
  std::uint64_t packed_bytes(TileId tile) const override { return engine_->packed_bytes(tile); }
  std::uint64_t live_bytes(TileId tile) const override { return engine_->live_bytes(tile); }
  std::uint64_t frame_bytes(TileId tile) const override { return engine_->frame_bytes(tile); }
  double share_stored(std::uint32_t phase) const override { return engine_->share_stored(phase); }
  bool fills(std::uint32_t phase, std::uint32_t field) const override {
    return engine_->fills(phase, field);
  }
  bool is_frame(std::uint32_t field) const override { return engine_->is_frame(field); }
  std::vector<std::uint32_t> frames_loaded(std::uint32_t phase,
                                           std::string_view globals) const override {
    return engine_->frames_loaded(phase, globals);
  }
  std::uint64_t field_bytes(TileId tile, std::uint32_t field) const override {
    return engine_->field_bytes(tile, field);
  }
  std::string phase_name(std::uint32_t phase) const override { return engine_->phase_name(phase); }
  bool has_reductions(std::uint32_t phase) const override { return engine_->has_reductions(phase); }
  bool is_programs_own(std::uint32_t phase) const override {
    return engine_->is_programs_own(phase);
  }
  grid::Decision first_decision(const grid::Partial& start) const override {
    return engine_->first_decision(start);
  }
  grid::Decision decide(Step step, std::uint32_t phase, std::string_view globals,
                        std::string_view trail, const grid::Partial& total,
                        const grid::Chapters& chapters) const override {
    return engine_->decide(step, phase, globals, trail, total, chapters);
  }
  bool can_foresee() const override { return engine_->can_foresee(); }
  grid::Decision foresee(Step step, std::uint32_t phase, std::string_view globals,
                         std::string_view trail, const grid::Partial& total,
                         const grid::Chapters& chapters) const override {
    return engine_->foresee(step, phase, globals, trail, total, chapters);
  }
  void follow(Step step, const grid::Partial& total) const override {
    engine_->follow(step, total);
  }
  grid::Decision take_over(Step step, std::string_view globals, std::string_view trail,
                           const grid::Chapters& chapters) const override {
    return engine_->take_over(step, globals, trail, chapters);
  }

 protected:
  std::shared_ptr<const Engine> engine_;
};

}  // namespace bellows::sim
