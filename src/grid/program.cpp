#include "grid/program.hpp"

#include <algorithm>
#include <utility>

#include "base/check.hpp"
#include "base/hash.hpp"
#include "grid/drafts.hpp"
#include "grid/frames.hpp"
#include "grid/in_copy.hpp"
#include "grid/loop/time_loop.hpp"
#include "grid/skew/skewing.hpp"
#include "grid/slip.hpp"
#include "grid/tile/blueprint.hpp"
#include "grid/tile/live_tile.hpp"
#include "grid/tile/runtime_phases.hpp"
#include "grid/user_code.hpp"
#include "grid/validate.hpp"

namespace bellows::grid {
namespace {

Findings findings_of(const Decision& decision) {
  std::uint64_t hash = hash_bytes(decision.globals, decision.phase.value_or(~0U));
  for (const std::string& line : emitted_lines(decision.output)) hash = hash_bytes(line, hash);
  return {hash};
}

/// A replay that has contradicted itself agrees with no decision.
template <class Decide>
Findings findings_of_run(const Decide& decide) try {
  return findings_of(decide());
} catch (const ProgramError& error) {
  if (error.kind() != wire::Fault::IMPURITY) throw;
  return {};
}

class ProgramEngine final : public Engine {
 public:
  ProgramEngine(std::shared_ptr<const Blueprint> blueprint, LoopCheck check)
      : blueprint_(std::move(blueprint)),
        definition_(*blueprint_->definition),
        check_(std::move(check)) {
    for (std::uint32_t field = 0; field < definition_.fields.size(); ++field) {
      if (!definition_.fields[field].frames) live_bytes_ += blueprint_->fields[field].buffer_bytes;
    }
  }

  ~ProgramEngine() override { delete foreseen_.load(); }

  const Tiling& tiling() const override { return blueprint_->tiling; }
  std::uint32_t field_count() const override { return blueprint_->piece_count; }
  Step expected_steps() const override { return definition_.expected_steps; }
  Side side_count() const override { return blueprint_->sides.size(); }

  std::optional<TileId> neighbour(TileId tile, Side side) const override {
    BELLOWS_CHECK(side < side_count());
    return tiling().neighbour(tile, blueprint_->sides[side]);
  }

  std::uint64_t packed_bytes(TileId tile) const override {
    std::uint64_t bytes = 0;
    for (std::uint32_t field = 0; !is_frame(field); ++field) bytes += field_bytes(tile, field);
    return bytes;
  }
  std::uint64_t live_bytes(TileId) const override { return live_bytes_; }

  std::uint64_t field_bytes(TileId tile, std::uint32_t field) const override {
    if (is_frame(field)) return 0;
    const FieldSpec& spec = definition_.fields[field];
    return spec.per_tile || spec.frames ? 0 : bytes_of(spec, tile);
  }

  std::uint64_t frame_bytes(TileId tile) const override {
    std::uint64_t bytes = 0;
    for (const FieldSpec& spec : definition_.fields)
      bytes += spec.frames.value_or(0) * bytes_of(spec, tile);
    return bytes;
  }

  bool fills(std::uint32_t phase, std::uint32_t field) const override {
    return std::ranges::count(blueprint_->phases.at(phase).changed, field) > 0 &&
           std::ranges::count(definition_.phases[phase].discards, field) == 0;
  }

  bool is_frame(std::uint32_t field) const override { return field >= definition_.fields.size(); }

  double share_stored(std::uint32_t phase) const override {
    std::uint64_t bytes = 0;
    for (const Blueprint::FrameUse& use : blueprint_->phases.at(phase).frames) {
      if (use.stores) bytes += bytes_of(definition_.fields[use.field], 0);
    }
    return bytes == 0 ? 0 : static_cast<double>(bytes) / static_cast<double>(frame_bytes(0));
  }

  std::vector<std::uint32_t> frames_loaded(std::uint32_t phase,
                                           std::string_view globals) const override {
    std::vector<std::uint32_t> loaded;
    for (const Blueprint::FrameUse& use : blueprint_->phases.at(phase).frames) {
      if (use.loads) loaded.push_back(use.first_piece + frame_in(definition_, globals));
    }
    return loaded;
  }

  std::unique_ptr<Tile> start(TileId id) const override {
    auto tile = blank(id);
    tile->start();
    return tile;
  }

  std::unique_ptr<Tile> adopt(TileId id, Step step, std::span<const FieldBuffer> fields,
                              std::string_view rim) const override {
    auto tile = blank(id);
    tile->unpack(step, fields, rim);
    return tile;
  }

  std::string phase_name(std::uint32_t phase) const override {
    return one_line(definition_.phases.at(phase).name);
  }

  bool has_reductions(std::uint32_t phase) const override {
    return gives_results(definition_, phase);
  }

  const Skewing* skewing() const override { return &skewing_; }

  bool is_programs_own(std::uint32_t phase) const override {
    return phase < RuntimePhases(definition_).cell_reading() &&
           definition_.phases[phase].summed == kNoId;
  }

  Decision first_decision(const Partial& start) const override {
    begin_decision();
    return checked({.total = start}, loop_.begin(start));
  }

  Decision decide(Step step, std::uint32_t phase, std::string_view globals, std::string_view trail,
                  const Partial& total, const Chapters& chapters) const override {
    const auto decide_again = [&] {
      return second_loop_.decide(step, phase, globals, trail, total, chapters);
    };
    const auto in_copy = definition_.is_in_check_mode ? check_in_copy.load() : nullptr;
    const auto ask_a_copy = [&](CopyMay may) -> std::optional<Findings> {
      if (in_copy == nullptr) return std::nullopt;
      return in_copy([&] { return findings_of_run(decide_again); }, may);
    };
    // Only a later copy sees what the real run has kept, but it may miss a file that that has
    // closed. So one goes first too.
    const auto earlier = ask_a_copy(CopyMay::kNotFail);
    begin_decision();
    std::optional<Decision> foreseen = take_foreseen(step, phase, globals, trail, total);
    Decision decision =
        checked({step, phase, globals, trail, total, chapters},
                foreseen ? std::move(*foreseen)
                         : loop_.decide(step, phase, globals, trail, total, chapters));
    if (!definition_.is_in_check_mode) return decision;
    const Findings ours = findings_of(decision);
    if (earlier == ours && ask_a_copy(CopyMay::kFail).value_or(ours) == ours) return decision;
    const Decision again = decide_again();
    if (!is_same_course(again, decision) ||
        emitted_lines(again.output) != emitted_lines(decision.output)) {
      throw Error("{}: it is impure: two runs on the same input decided differently",
                  describe(loop_.call(step), "failed"));
    }
    return decision;
  }

  bool can_foresee() const override { return !definition_.is_in_check_mode; }

  Decision foresee(Step step, std::uint32_t phase, std::string_view globals, std::string_view trail,
                   const Partial& total, const Chapters& chapters) const override {
    Decision decision = loop_.decide(step, phase, globals, trail, total, chapters);
    std::unique_ptr<Foreseen> last(foreseen_.exchange(nullptr));
    if (!last) last = std::make_unique<Foreseen>();
    last->step = step;
    last->phase = phase;
    last->globals = globals;
    last->trail = trail;
    last->total = total;
    last->decision = decision;
    delete foreseen_.exchange(last.release());
    return decision;
  }

  void follow(Step step, const Partial& total) const override { loop_.follow(step, total); }

  void check(std::span<const Foreseen> decisions, Seconds took_s) const override {
    if (!check_.check || decisions.empty()) return;
    const auto check_one = [&](const Foreseen& one) {
      begin_decision(std::exchange(took_s, 0));
      check_.check(input_of(one), one.decision);
    };
    check_one(decisions.front());
    const auto rest = decisions.subspan(1);
    std::ranges::for_each(rest.subspan(check_.confirm ? check_.confirm(rest) : 0), check_one);
  }

  Decision take_over(Step step, std::string_view globals, std::string_view trail,
                     const Chapters& chapters) const override {
    begin_decision();
    return loop_.take_over(step, globals, trail, chapters);
  }

 private:
  void begin_decision(Seconds took_s = 0) const {
    if (check_.begin) check_.begin(took_s);
  }

  std::optional<Decision> take_foreseen(Step step, std::uint32_t phase, std::string_view globals,
                                        std::string_view trail, const Partial& total) const {
    const std::unique_ptr<Foreseen> last(foreseen_.exchange(nullptr));
    if (!last || last->step != step || last->phase != phase || last->globals != globals ||
        last->trail != trail || last->total.encode() != total.encode())
      return std::nullopt;
    return std::move(last->decision);
  }

  std::uint64_t bytes_of(const FieldSpec& spec, TileId tile) const {
    const Box box{tiling().lower(tile), tiling().upper(tile)};
    return points_of(spec, box).cells() * spec.element_bytes;
  }

  Decision checked(const LoopInput& input, Decision decision) const {
    if (check_.check) check_.check(input, decision);
    return decision;
  }

  std::unique_ptr<LiveTile> blank(TileId id) const {
    if (id >= tiling().tile_count()) throw Error("the grid has no tile {}", id);
    return std::make_unique<LiveTile>(blueprint_, id);
  }

  std::shared_ptr<const Blueprint> blueprint_;
  const Definition& definition_;
  const Skewing skewing_{blueprint_};
  const LoopCheck check_;
  TimeLoop loop_{definition_};
  TimeLoop second_loop_{definition_};
  /// The last, which `loop_` has gone past. Owned. A caller takes it out to use it.
  mutable std::atomic<Foreseen*> foreseen_ = nullptr;
  std::uint64_t live_bytes_ = 0;
};

}  // namespace

std::shared_ptr<const Engine> make_engine(std::shared_ptr<const Definition> definition,
                                          const wire::Schema& schema, LoopCheck check) {
  validate(*definition);
  const Tiling tiling = tiling_of(schema);
  if (as_stored(schema_of(*definition, tiling.counts()), schema).SerializeAsString() !=
      schema.SerializeAsString()) {
    throw Error(
        "the program's grid or fields differ from the job's: run it as the job was created");
  }
  check_limits(*definition, tiling);
  check_halos(*definition, tiling);
  return std::make_shared<ProgramEngine>(
      std::make_shared<Blueprint>(with_runtime_phases(std::move(definition)), tiling),
      std::move(check));
}

}  // namespace bellows::grid
