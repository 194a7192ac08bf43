#include "grid/program.hpp"

#include <algorithm>
#include <utility>

#include "base/check.hpp"
#include "grid/tile/blueprint.hpp"
#include "grid/tile/live_tile.hpp"
#include "grid/user_code.hpp"
#include "grid/validate.hpp"

namespace bellows::grid {
namespace {

/// One run of the program's between().
class DecisionRun final : public DecisionContext {
 public:
  DecisionRun(const Definition& definition, const PhaseSpec& spec, const Partial& total)
      : spec_(spec) {
    const auto is_of = [&](const Column& column, std::uint32_t reduction) {
      return column.is_of(definition.reductions[reduction]);
    };
    if (total.mismatched() || !std::ranges::equal(total.columns(), spec.reductions, is_of)) {
      throw Error("the tiles' partials are not those of phase '{}'", spec.name);
    }
    for (std::size_t i = 0; i < spec.reductions.size(); ++i) {
      results_.push_back(total.columns()[i].result(definition.reductions[spec.reductions[i]]));
    }
  }

  const std::byte* result(std::uint32_t reduction) override {
    const auto found = std::ranges::find(spec_.reductions, reduction);
    if (found == spec_.reductions.end()) {
      throw Error("it asked for a reduction that phase '{}' does not declare", spec_.name);
    }
    return results_[found - spec_.reductions.begin()].data();
  }

  void emit(std::string_view line) override { output_.emit(line); }
  std::vector<std::string> take_output() { return output_.take(); }

 private:
  const PhaseSpec& spec_;
  std::vector<ReductionValues> results_;
  Output output_;
};

std::optional<std::uint32_t> id_of(Phase phase) {
  return phase == stop ? std::nullopt : std::optional(phase.id);
}

class ProgramEngine final : public Engine {
 public:
  explicit ProgramEngine(std::shared_ptr<const Blueprint> blueprint)
      : blueprint_(std::move(blueprint)), definition_(*blueprint_->definition) {
    for (const Blueprint::FieldPlan& field : blueprint_->fields) live_bytes_ += field.buffer_bytes;
  }

  const Tiling& tiling() const override { return blueprint_->tiling; }
  std::uint32_t field_count() const override { return definition_.fields.size(); }
  Step expected_steps() const override { return definition_.expected_steps; }
  Side side_count() const override { return blueprint_->sides.size(); }

  std::optional<TileId> neighbour(TileId tile, Side side) const override {
    BELLOWS_CHECK(side < side_count());
    return tiling().neighbour(tile, blueprint_->sides[side]);
  }

  std::uint64_t packed_bytes(TileId tile) const override {
    const Box box{tiling().lower(tile), tiling().upper(tile)};
    std::uint64_t bytes = 0;
    for (const FieldSpec& field : definition_.fields) {
      if (!field.per_tile) bytes += points_of(field, box).cells() * field.element_bytes;
    }
    return bytes;
  }
  std::uint64_t live_bytes(TileId) const override { return live_bytes_; }

  std::unique_ptr<Tile> start(TileId id) const override {
    auto tile = blank(id);
    tile->start();
    return tile;
  }

  std::unique_ptr<Tile> unpack(TileId id, Step step, std::span<const PackedField> fields,
                               std::string_view rim) const override {
    auto tile = blank(id);
    tile->unpack(step, fields, rim);
    return tile;
  }

  Decision first_decision() const override {
    return {.phase = id_of(definition_.first_phase), .globals = definition_.first_globals};
  }

  Decision decide(Step step, std::uint32_t phase, std::string_view globals,
                  const Partial& total) const override {
    if (phase >= definition_.phases.size() || globals.size() != definition_.first_globals.size()) {
      throw Error("superstep {} had a phase or globals that are not this program's", step);
    }
    DecisionRun run(definition_, definition_.phases[phase], total);
    run.step = step;
    run.phase = Phase{phase};
    run.globals = globals;
    const Call call{.function = "between()", .step = step};
    const Phase next = run_user_code(call, [&] { return definition_.between(run); });
    if (next != stop && next.id >= definition_.phases.size()) {
      throw Error("{}: it chose a phase that this program did not declare",
                  describe(call, "failed"));
    }
    Decision decision{.phase = id_of(next), .globals = run.globals, .output = total.lines()};
    for (std::string& line : run.take_output()) decision.output.push_back(std::move(line));
    return decision;
  }

 private:
  std::unique_ptr<LiveTile> blank(TileId id) const {
    if (id >= tiling().tile_count()) throw Error("the grid has no tile {}", id);
    return std::make_unique<LiveTile>(blueprint_, id);
  }

  std::shared_ptr<const Blueprint> blueprint_;
  const Definition& definition_;
  std::uint64_t live_bytes_ = 0;
};

}  // namespace

std::shared_ptr<const Engine> make_engine(std::shared_ptr<const Definition> definition,
                                          const wire::Schema& schema) {
  validate(*definition);
  const Tiling tiling = tiling_of(schema);
  if (schema_of(*definition, tiling.counts()).SerializeAsString() != schema.SerializeAsString()) {
    throw Error(
        "the program's grid or fields differ from the job's: run it as the job was created");
  }
  check_halos(*definition, tiling);
  return std::make_shared<ProgramEngine>(
      std::make_shared<Blueprint>(std::move(definition), tiling));
}

}  // namespace bellows::grid
