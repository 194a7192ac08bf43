#include "grid/tile/blueprint.hpp"

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "base/check.hpp"

namespace bellows::grid {
namespace {

int dimensions_crossed(const Offset& offset) {
  return std::abs(offset[0]) + std::abs(offset[1]) + std::abs(offset[2]);
}

void check_depth(const FieldSpec& field, const Halo& halo, const Tiling& tiling) {
  for (int d = 0; d < 3; ++d) {
    const bool has_neighbours = tiling.counts()[d] > 1 || tiling.periodic()[d];
    const Index thinnest = tiling.extent()[d] / tiling.counts()[d];
    if (!has_neighbours || halo.depth <= thinnest) continue;
    throw Error(
        "the halo of field '{}' is {} deep, but tiles are only {} across along {}: use larger "
        "tiles (--tile) or a larger grid",
        field.name, halo.depth, thinnest, "xyz"[d]);
  }
}

ArrayShape shape_of(const FieldSpec& field, int margin, std::size_t dimensions,
                    const Tiling& tiling) {
  if (field.per_tile) return {};
  Triple largest{1, 1, 1};
  Triple margins{};
  for (std::size_t d = 0; d < dimensions; ++d) {
    largest[d] = (tiling.extent()[d] + tiling.counts()[d] - 1) / tiling.counts()[d];
    margins[d] = margin;
  }
  return {field.element_bytes, largest, margins};
}

Blueprint::PhasePlan plan_of(std::vector<Access> access, const PhaseSpec& phase) {
  Blueprint::PhasePlan plan{.access = std::move(access)};
  for (std::uint32_t field = 0; field < plan.access.size(); ++field) {
    const bool swapped = std::ranges::any_of(
        phase.swaps, [=](const auto& swap) { return swap.first == field || swap.second == field; });
    if (swapped || plan.access[field] > Access::kRead) plan.changed.push_back(field);
  }
  return plan;
}

}  // namespace

std::vector<Halo> halos_of(const Definition& definition, std::span<const PhaseSpec> phases) {
  std::vector<Halo> halos(definition.fields.size(), Halo{.depth = 0});
  for (const PhaseSpec& phase : phases) {
    for (const FieldUse& use : phase.uses) {
      if (use.halo.depth == 0) continue;
      halos[use.field].depth = std::max(halos[use.field].depth, use.halo.depth);
      halos[use.field].corners |= use.halo.corners;
    }
  }
  return halos;
}

std::vector<int> margins_of(const Definition& definition, const std::vector<Halo>& halos) {
  std::vector<int> margins;
  margins.reserve(halos.size());
  for (const Halo& halo : halos) margins.push_back(halo.depth);
  for (bool settled = false; !std::exchange(settled, true);) {
    for (const PhaseSpec& phase : definition.phases) {
      for (const auto& [first, second] : phase.swaps) {
        if (margins[first] == margins[second]) continue;
        margins[first] = margins[second] = std::max(margins[first], margins[second]);
        settled = false;
      }
    }
  }
  return margins;
}

std::vector<Access> access_of(const Definition& definition, const PhaseSpec& phase) {
  std::vector<Access> access(definition.fields.size(), Access::kNone);
  for (const FieldUse& use : phase.uses)
    access[use.field] = std::max(access[use.field], use.access);
  return access;
}

std::vector<Offset> offsets_of(std::size_t dimensions, bool corners) {
  Box around;
  for (std::size_t d = 0; d < dimensions; ++d) {
    around.lower[d] = -1;
    around.upper[d] = 2;
  }
  std::vector<Offset> offsets;
  around.for_each([&](Index i, Index j, Index k) {
    const Offset offset{static_cast<int>(i), static_cast<int>(j), static_cast<int>(k)};
    const int crossed = dimensions_crossed(offset);
    if (crossed == 1 || (crossed > 1 && corners)) offsets.push_back(offset);
  });
  return offsets;
}

bool reaches(const Halo& halo, const Offset& offset) {
  return halo.depth > 0 && (halo.corners || dimensions_crossed(offset) == 1);
}

void check_halos(const Definition& definition, const Tiling& tiling) {
  const std::vector<Halo> halos = halos_of(definition, definition.phases);
  std::size_t halo_fields = 0;
  for (std::size_t id = 0; id < halos.size(); ++id) {
    check_depth(definition.fields[id], halos[id], tiling);
    if (halos[id].depth > 0) ++halo_fields;
  }
  if (halo_fields > Blueprint::kMaxHaloFields) {
    throw Error("{} fields are read through halos, and the most is {}: join some in a struct",
                halo_fields, Blueprint::kMaxHaloFields);
  }
}

Blueprint::Blueprint(std::shared_ptr<const Definition> program, const Tiling& cut)
    : definition(std::move(program)), tiling(cut) {
  const std::size_t dimensions = definition->grid.extent.size();
  const std::vector<Halo> halos = halos_of(*definition, definition->phases);
  const std::vector<int> margins = margins_of(*definition, halos);
  for (std::uint32_t id = 0; id < halos.size(); ++id) {
    const FieldSpec& field = definition->fields[id];
    fields.push_back({halos[id], shape_of(field, margins[id], dimensions, tiling)});
    if (halos[id].depth > 0) halo_fields.push_back(id);
  }
  if (!halo_fields.empty()) {
    sides = offsets_of(dimensions, std::ranges::any_of(halos, &Halo::corners));
  }
  for (const PhaseSpec& phase : definition->phases) {
    phases.push_back(plan_of(access_of(*definition, phase), phase));
  }
  start = plan_of(std::vector(fields.size(), Access::kUpdate), {});
}

}  // namespace bellows::grid
