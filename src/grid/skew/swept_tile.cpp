#include "grid/skew/swept_tile.hpp"

#include <algorithm>
#include <bit>
#include <optional>
#include <utility>

#include "base/check.hpp"
#include "grid/skew/holding.hpp"
#include "grid/skew/regions.hpp"
#include "grid/tile/edges.hpp"
#include "grid/tile/seams.hpp"

namespace bellows::grid {

SweptTile::SweptTile(const Skewing& skewing, Tile& tile)
    : skewing_(skewing),
      blueprint_(*skewing.blueprint),
      tile_(static_cast<LiveTile&>(tile)),
      links_(blueprint_.fields.size()) {
  BELLOWS_CHECK(tile_.blueprint_ == skewing.blueprint);
}

void SweptTile::link(Side side, SweptTile& neighbour) {
  const Offset& towards = blueprint_.sides[side];
  for (const std::uint32_t field : blueprint_.halo_fields) {
    const Halo& halo = blueprint_.fields[field].halo;
    if (!reaches(halo, opposite(towards))) continue;
    Link link{&neighbour, tile_.shapes_[field].face(towards, halo)};
    const Box there = neighbour.tile_.shapes_[field].halo(opposite(towards), halo);
    for (int d = 0; d < 3; ++d) link.shift[d] = there.lower[d] - link.cells.lower[d];
    links_[field].push_back(link);
  }
}

bool SweptTile::copy_pinned(std::span<const Level> levels) {
  bool has_copied = false;
  for (const Level& level : levels) has_copied |= tile_.copy_pinned(level.phase);
  return has_copied;
}

void SweptTile::open(std::span<const Level> levels, std::span<const Face> faces) {
  for (const Level& level : levels) tile_.unpin(level.phase);
  absorb(faces);
  for (const FieldData& field : tile_.fields_) arrays_.push_back(field.cells.data());
  for (const std::uint32_t field : blueprint_.halo_fields) {
    std::vector<std::uint32_t> filled{field};
    for (const Level& level : levels) {
      if (std::ranges::count(filled, level.before[field]) > 0) continue;
      filled.push_back(level.before[field]);
      tile_.fill_outside(field, arrays_[filled.back()]);
    }
  }
}

void SweptTile::absorb(std::span<const Face> faces) {
  for (const Face& face : faces) tile_.absorb(face);
}

Call SweptTile::call_of(const Level& level) const {
  return {"phase",   blueprint_.definition->phases[level.phase].name.c_str(),
          tile_.id_, level.step,
          true,      tile_.member_to_name()};
}

bool SweptTile::is_on_changing_edge(const Box& box) const {
  for (int side = 0; side < 6; ++side) {
    if ((skewing_.changing_edges >> side & 1U) == 0) continue;
    if (touches(blueprint_.definition->grid, box, side / 2, side % 2 * 2 - 1)) return true;
  }
  return false;
}

void SweptTile::compute(const Level& level, const Box& box, BoxResults& results, Partial& seams) {
  const Definition& definition = *blueprint_.definition;
  const PhaseSpec& spec = definition.phases[level.phase];
  const Blueprint::PhasePlan& plan = blueprint_.phases[level.phase];
  KernelRun run(blueprint_, plan, &spec, tile_.fields_, tile_.shapes_);
  run.use_arrays(arrays_, level.before);
  run.box = run.whole = tile_.box_;
  run.tile = tile_.id_;
  run.member = tile_.member_;
  run.step = level.step;
  run.globals = level.globals;
  BoxCall call({definition, spec, plan.access, plan.halos}, run, box, results);
  {
    const bool fills = is_on_changing_edge(box);
    std::optional<Holding> holding;
    if (fills && skewing_.is_oblique) holding.emplace(has_edges_);
    if (fills) fill_outside(level, box);
    run_in_batch(call_of(level), [&] {
      if (fills) fill_edges(definition, plan.halos, call);
      spec.kernel(call);
    });
  }
  run.normalise_cells(box);
  publish(level, box, seams);
}

/// An array may hold what another field's rule has left there.
void SweptTile::fill_outside(const Level& level, const Box& box) const {
  const Definition& definition = *blueprint_.definition;
  for (const std::uint32_t field : blueprint_.halo_fields) {
    const Halo& halo = blueprint_.phases[level.phase].halos[field];
    const Edges stale = skewing_.stale_edges[field];
    if (stale == 0 || halo.depth == 0) continue;
    const Box points = points_of(definition.fields[field], box);
    const Box all = grown(points, halo);
    for (int side = 0; side < 6; ++side) {
      const int d = side / 2;
      if ((stale >> side & 1U) == 0 || !touches(definition.grid, box, d, side % 2 * 2 - 1))
        continue;
      Box ghosts = halo.corners ? all : points;
      ghosts.lower[d] = side % 2 == 0 ? all.lower[d] : points.upper[d];
      ghosts.upper[d] = side % 2 == 0 ? points.lower[d] : all.upper[d];
      const ArrayShape& shape = tile_.shapes_[field];
      shape.fill(arrays_[level.before[field]], shape.relative(ghosts),
                 definition.fields[field].outside);
    }
  }
}

void SweptTile::publish(const Level& level, const Box& box, Partial& seams) const {
  const Blueprint::PhasePlan& plan = blueprint_.phases[level.phase];
  for (const std::uint32_t field : plan.changed) {
    const FieldSpec& spec = blueprint_.definition->fields[field];
    const bool is_staggered = spec.staggered != std::array<bool, 3>{};
    if (spec.per_tile || (links_[field].empty() && !is_staggered)) continue;
    const ArrayShape& shape = tile_.shapes_[field];
    const std::uint32_t array = level.after[field];
    const auto was = std::ranges::find(level.before, array) - level.before.begin();
    const bool is_written = plan.access[was] == Access::kUpdate;
    const Box points = shape.relative(points_of(spec, box, tile_.box_));
    if (is_staggered) {
      seams.add_seams(spec.name,
                      seam_term(blueprint_.tiling, tile_.id_, spec, shape, arrays_[array], points));
    }
    // What has only changed its name may be in their halos already, and they may be reading it.
    if (!is_written && blueprint_.fields[was].halo == blueprint_.fields[field].halo) continue;
    for (const Link& link : links_[field]) {
      const Box cells = overlap(points, link.cells);
      if (is_empty(cells)) continue;
      shape.copy(arrays_[array], cells, link.to->tile_.shapes_[field], link.to->arrays_[array],
                 moved(cells, link.shift));
    }
  }
}

void SweptTile::pass(const Level& level) {
  for (const auto& [first, second] : blueprint_.definition->phases[level.phase].swaps)
    std::swap(tile_.fields_[first], tile_.fields_[second]);
  tile_.count_superstep(level.phase);
  BELLOWS_CHECK(tile_.step_ == level.step);
}

std::vector<Face> SweptTile::give_faces(const Level& level, SideSet sides) {
  pass(level);
  std::vector<Face> faces;
  for (; sides != 0; sides &= sides - 1) faces.push_back(tile_.face(std::countr_zero(sides)));
  return faces;
}

std::vector<Partial> SweptTile::close(std::span<const Level> levels,
                                      std::span<BoxResults> results) {
  std::vector<Partial> partials(results.size());
  for (std::size_t nth = 0; nth < levels.size(); ++nth) {
    const Level& level = levels[nth];
    if (tile_.step_ < level.step) pass(level);
    if (results.empty() || results[nth].empty()) continue;
    const PhaseSpec& spec = blueprint_.definition->phases[level.phase];
    KernelRun run(blueprint_, blueprint_.phases[level.phase], &spec, tile_.fields_, tile_.shapes_);
    run.tile = tile_.id_;
    run.member = tile_.member_;
    partials[nth] = run_user_code(call_of(level), [&] {
      results[nth].deliver(run);
      return run.settle();
    });
  }
  LiveTile::FieldSet guarded = 0;
  for (std::size_t bit = 0; bit < blueprint_.halo_fields.size(); ++bit) {
    const LiveTile::Version& version = tile_.versions_[blueprint_.halo_fields[bit]];
    if (version.step >= levels.front().step) tile_.fill_outside(blueprint_.halo_fields[bit]);
    if (version.halo_hash) guarded |= LiveTile::FieldSet{1} << bit;
  }
  if (guarded != 0) run_user_code(call_of(levels.back()), [&] { tile_.check_halos(guarded); });
  tile_.measure_lists();
  return partials;
}

}  // namespace bellows::grid
