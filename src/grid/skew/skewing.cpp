#include "grid/skew/skewing.hpp"

#include <algorithm>
#include <utility>

#include "grid/coarse.hpp"
#include "grid/tile/normal_form.hpp"

namespace bellows::grid {
namespace {

constexpr double kLeastBytes = 256 << 20;

bool can_skew(const Definition& definition, const PhaseSpec& phase) {
  const auto is_in_place = [&](const FieldUse& use) {
    return use.access <= Access::kUpdate && !definition.fields[use.field].frames;
  };
  return may_cut_tiles(definition, phase) && phase.reductions.empty() && phase.discards.empty() &&
         definition.grid.extent.size() > 1 && std::ranges::all_of(phase.uses, is_in_place) &&
         std::ranges::none_of(definition.fields, is_coarse);  // Cuts are in the grid's own cells.
}

}  // namespace

double bytes_of_a_cell(const Definition& definition) {
  double bytes = 0;
  for (const FieldSpec& field : definition.fields) {
    if (field.per_tile || field.frames) continue;
    bytes += static_cast<double>(field.element_bytes) /
             static_cast<double>(Box{.upper = field.coarsen}.cells());
  }
  return bytes;
}

bool is_worth_skewing(const Definition& definition) {
  double bytes = bytes_of_a_cell(definition) * static_cast<double>(definition.member_count());
  for (const Index extent : definition.grid.extent) bytes *= static_cast<double>(extent);
  return bytes >= kLeastBytes && std::ranges::any_of(definition.phases, [&](const auto& phase) {
           return can_skew(definition, phase);
         });
}

Skewing::Skewing(std::shared_ptr<const Blueprint> of) : blueprint(std::move(of)) {
  const Definition& definition = *blueprint->definition;
  for (std::uint32_t field = 0; field < definition.fields.size(); ++field) {
    const Halo& halo = blueprint->fields[field].halo;
    is_oblique |= halo.corners;
    for (int d = 0; d < 3; ++d) {
      // A cell reads the staggered point above it, which the next cell computes.
      const bool is_staggered = definition.fields[field].staggered[d];
      reach[d] = std::max<Index>(reach[d], std::max(halo.below[d], halo.above[d]) + is_staggered);
      is_oblique |= is_staggered;
    }
  }
  for (const EdgeSpec& rule : definition.edges) {
    is_oblique |= rule.kind == EdgeSpec::Kind::kFunction;
    changing_edges |= rule.edges;
  }
  for (const PhaseSpec& phase : definition.phases) {
    for (const auto& [first, second] : phase.swaps) {
      if (definition.fields[first].outside != definition.fields[second].outside)
        changing_edges = kAllEdges;
    }
  }
  stale_edges.resize(definition.fields.size());
  for (const PhaseSpec& phase : definition.phases) {
    for (const auto& [first, second] : phase.swaps)
      stale_edges[first] = stale_edges[second] = changing_edges;
  }
}

bool Skewing::allows(std::uint32_t phase) const {
  const Definition& definition = *blueprint->definition;
  return phase < definition.phases.size() && !definition.is_in_check_mode &&
         can_skew(definition, definition.phases[phase]);
}

bool Skewing::allows_any() const {
  for (std::uint32_t phase = 0; phase < blueprint->definition->phases.size(); ++phase) {
    if (allows(phase)) return true;
  }
  return false;
}

Index Skewing::snapped(int dimension, Index cut) const {
  const Index extent = blueprint->tiling.extent()[dimension];
  if (blueprint->tiling.periodic()[dimension]) return cut;
  return cut < reach[dimension] ? 0 : cut > extent - reach[dimension] ? extent : cut;
}

}  // namespace bellows::grid
