#include "grid/coarse.hpp"

#include <algorithm>
#include <numeric>

#include "base/check.hpp"

namespace bellows::grid {
namespace {

void validate_factors(const Grid& grid, const FieldSpec& field) {
  for (std::size_t d = 0; d < 3; ++d) {
    const Index cells = d < grid.extent.size() ? grid.extent[d] : 1;
    if (field.coarsen[d] >= 1 && cells % field.coarsen[d] == 0) continue;
    throw Error("'{}' is coarsened by {} along {}, which does not divide the grid's {} cell{}",
                field.name, field.coarsen[d], "xyz"[d], cells, cells == 1 ? "" : "s");
  }
}

}  // namespace

void validate_coarse_fields(const Definition& definition) {
  for (const FieldSpec& field : definition.fields) validate_factors(definition.grid, field);
  for (const PhaseSpec& phase : definition.phases) {
    for (const FieldUse& use : phase.uses) {
      if (!phase.any_box || !is_coarse(definition.fields[use.field])) continue;
      throw Error(
          "phase '{}' has any_box() and uses '{}', whose coarse cells a box could cut: take "
          "any_box() off it",
          phase.name, definition.fields[use.field].name);
    }
  }
}

TileLimits tile_limits_of(const Definition& definition) {
  TileLimits limits = definition.tile_limits;
  for (int d = 0; d < 3; ++d) {
    for (const FieldSpec& field : definition.fields)
      limits.multiple_of[d] = std::lcm(std::max<Index>(1, limits.multiple_of[d]), field.coarsen[d]);
    for (const PhaseSpec& phase : definition.phases) {
      for (const FieldUse& use : phase.uses) {
        const Index factor = definition.fields[use.field].coarsen[d];
        const int depth = std::max(use.halo.reach(d, -1), use.halo.reach(d, 1));
        if (factor > 1) limits.least[d] = std::max(limits.least[d], depth * factor);
      }
    }
  }
  return limits;
}

Box all_points_of(const Grid& grid, const FieldSpec& field) {
  Box points;
  for (std::size_t d = 0; d < std::min<std::size_t>(3, grid.extent.size()); ++d)
    points.upper[d] =
        grid.extent[d] / std::max<Index>(1, field.coarsen[d]) + (field.staggered[d] ? 1 : 0);
  return points;
}

}  // namespace bellows::grid
