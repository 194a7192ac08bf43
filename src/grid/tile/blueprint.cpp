#include "grid/tile/blueprint.hpp"

#include <algorithm>
#include <cstdlib>
#include <numeric>
#include <utility>

#include "base/check.hpp"
#include "grid/frames.hpp"
#include "grid/tile/member_sums.hpp"
#include "grid/transit.hpp"

namespace bellows::grid {
namespace {

int dimensions_crossed(const Offset& offset) {
  return std::abs(offset[0]) + std::abs(offset[1]) + std::abs(offset[2]);
}

// A halo comes from the nearest neighbour alone, and a mirror image from the tile itself.
void check_depth(const Definition& definition, std::uint32_t field, const Halo& halo,
                 const Tiling& tiling) {
  for (int d = 0; d < 3; ++d) {
    const bool is_mirrored = std::ranges::any_of(definition.edges, [&](const EdgeSpec& rule) {
      return rule.field == field && rule.kind == EdgeSpec::Kind::kMirror &&
             (rule.edges & (kEdgesX << (2 * d))) != 0;
    });
    const bool has_neighbours = tiling.counts()[d] > 1 || tiling.periodic()[d];
    const int depth = std::max(halo.below[d], halo.above[d]);
    const Index thinnest = tiling.thinnest(d) / definition.fields[field].coarsen[d];
    if (!(has_neighbours || is_mirrored) || depth <= thinnest) continue;
    throw Error(
        "the halo of field '{}' is {} deep, but tiles are only {} across along {}: use larger "
        "tiles (--tile) or a larger grid",
        definition.fields[field].name, depth, thinnest, "xyz"[d]);
  }
}

constexpr Halo kNoHalo{.depth = 0, .below = {}, .above = {}};

/// The least halo that holds both.
Halo joined(Halo halo, const Halo& other, const Grid& grid) {
  for (int d = 0; d < static_cast<int>(grid.extent.size()); ++d) {
    halo.below[d] = std::max(halo.below[d], other.reach(d, -1));
    halo.above[d] = std::max(halo.above[d], other.reach(d, 1));
    halo.depth = std::max({halo.depth, halo.below[d], halo.above[d]});
  }
  return halo;
}

/// The room around each field's cells. Fields that trade buffers need the same, even if one of them
/// has no halo. Throws Error if that is not what the program has asked for.
std::vector<Halo> margins_of(const Definition& definition, std::vector<Halo> margins) {
  const auto asked = [&](std::size_t field) {
    return joined(kNoHalo, definition.fields[field].margin.value_or(kNoHalo), definition.grid);
  };
  for (std::size_t field = 0; field < margins.size(); ++field) {
    margins[field] = joined(asked(field), margins[field], definition.grid);
  }
  for (const PhaseSpec& phase : definition.phases) {
    for (const auto& [field, is_of_items, reach] : phase.handovers) {
      if (!is_of_items) margins[field] = joined(margins[field], reach, definition.grid);
    }
  }
  for (bool settled = false; !std::exchange(settled, true);) {
    for (const PhaseSpec& phase : definition.phases) {
      for (const auto& [first, second] : phase.swaps) {
        if (margins[first] == margins[second]) continue;
        margins[first] = margins[second] = joined(margins[first], margins[second], definition.grid);
        settled = false;
      }
    }
  }
  for (std::size_t field = 0; field < margins.size(); ++field) {
    if (!definition.fields[field].margin || margins[field] == asked(field)) continue;
    throw Error(
        "the margin of '{}' is too narrow for its halo, or for a field that it swaps with: "
        "give it a deeper margin",
        definition.fields[field].name);
  }
  return margins;
}

/// For each field, the first of those that swaps can bring its buffer to.
std::vector<std::uint32_t> swap_groups(const Definition& definition) {
  std::vector<std::uint32_t> groups(definition.fields.size());
  std::iota(groups.begin(), groups.end(), 0);
  for (const PhaseSpec& phase : definition.phases) {
    for (const auto& [first, second] : phase.swaps) {
      const auto [kept, dropped] = std::minmax({groups[first], groups[second]});
      std::ranges::replace(groups, dropped, kept);
    }
  }
  return groups;
}

Blueprint::FrameUse frame_use(const Definition& definition, const PhaseSpec& phase,
                              std::uint32_t field) {
  Blueprint::FrameUse all{field, pieces_of(definition, field).front()};
  for (const FieldUse& use : phase.uses) {
    all.loads |= use.field == field && use.access <= Access::kUpdate;
    all.stores |= use.field == field && use.access >= Access::kUpdate;
  }
  return all;
}

Blueprint::PhasePlan plan_of(const Definition& definition, std::vector<Access> access,
                             const PhaseSpec& phase) {
  Blueprint::PhasePlan plan{.access = std::move(access),
                            .halos = halos_of(definition, {&phase, 1})};
  for (const std::uint32_t list : phase.appends) plan.access[list] = Access::kUpdate;
  for (std::uint32_t field = 0; field < plan.access.size(); ++field) {
    const bool swapped = std::ranges::any_of(
        phase.swaps, [=](const auto& swap) { return swap.first == field || swap.second == field; });
    const bool discarded = std::ranges::count(phase.discards, field) > 0;
    if (swapped || discarded || plan.access[field] > Access::kRead) plan.changed.push_back(field);
    if (definition.fields[field].frames && plan.access[field] != Access::kNone)
      plan.frames.push_back(frame_use(definition, phase, field));
  }
  return plan;
}

void check_faces(const Definition& definition, const std::vector<Halo>& halos,
                 const Tiling& tiling) {
  const Box largest{.upper = {tiling.thickest(0), tiling.thickest(1), tiling.thickest(2)}};
  for (const Offset& offset : offsets_of(definition.grid.extent.size(), true)) {
    bool has_neighbour = true;
    for (int d = 0; d < 3; ++d) {
      if (offset[d] != 0 && tiling.counts()[d] == 1 && !tiling.periodic()[d]) has_neighbour = false;
    }
    std::size_t bytes = 0;
    for (std::uint32_t id = 0; id < halos.size() && has_neighbour; ++id) {
      if (halos[id].depth == 0 || !reaches(halos[id], opposite(offset))) continue;
      const Box own = points_of(definition.fields[id], largest);
      const ArrayShape shape(definition.fields[id], own, own);
      bytes += shape.bytes(shape.face(offset, halos[id]));
    }
    const std::size_t most =
        Blueprint::kMaxFaceBytes -
        (count_deliveries(definition.phases) == 0 ? 0 : Blueprint::kMaxListBytes);
    if (bytes <= most) continue;
    throw Error(
        "a tile would send {} MiB of halo to one neighbour, and the most is {}: use smaller tiles "
        "(--tile)",
        bytes >> 20, most >> 20);
  }
}

}  // namespace

std::vector<Halo> halos_of(const Definition& definition, std::span<const PhaseSpec> phases) {
  std::vector<Halo> halos(definition.fields.size(), kNoHalo);
  for (const PhaseSpec& phase : phases) {
    for (const FieldUse& use : phase.uses) {
      if (joined(kNoHalo, use.halo, definition.grid).depth == 0) continue;
      halos[use.field] = joined(halos[use.field], use.halo, definition.grid);
      halos[use.field].corners |= use.halo.corners;
    }
  }
  return halos;
}

std::vector<Access> access_of(const Definition& definition, const PhaseSpec& phase) {
  std::vector<Access> access(definition.fields.size(), Access::kNone);
  for (const FieldUse& use : phase.uses) {
    const Access most = definition.fields[use.field].frames ? Access::kUpdate : Access::kOverwrite;
    access[use.field] = std::max(access[use.field], std::min(use.access, most));
  }
  return access;
}

std::vector<bool> inputs_of(const Definition& definition, const PhaseSpec& phase) {
  const std::vector<std::uint32_t> groups = swap_groups(definition);
  const std::vector<Access> access = access_of(definition, phase);
  std::vector<bool> is_changed(groups.size());
  for (const auto& [first, second] : phase.swaps) is_changed[groups[first]] = true;
  for (std::size_t field = 0; field < groups.size(); ++field) {
    if (access[field] > Access::kRead) is_changed[groups[field]] = true;
  }
  std::vector<bool> is_input(groups.size());
  for (std::size_t field = 0; field < groups.size(); ++field)
    is_input[field] = access[field] == Access::kRead && !is_changed[groups[field]];
  return is_input;
}

std::vector<ProtectionKey> keys_of(const Definition& definition) {
  const std::vector<std::uint32_t> groups = swap_groups(definition);
  const std::vector<Halo> halos = halos_of(definition, definition.phases);
  std::span<const ProtectionKey> left = protection_keys();
  std::vector<ProtectionKey> keys(groups.size());
  for (const PhaseSpec& phase : definition.phases) {
    const std::vector<bool> is_input = inputs_of(definition, phase);
    for (std::size_t field = 0; field < groups.size() && !left.empty(); ++field) {
      const FieldSpec& spec = definition.fields[field];
      if (!is_input[field] || halos[field].depth == 0 || spec.per_tile || spec.frames) continue;
      if (keys[groups[field]] != 0) continue;
      keys[groups[field]] = left.front();
      left = left.subspan(1);
    }
  }
  for (std::size_t field = 0; field < groups.size(); ++field) keys[field] = keys[groups[field]];
  return keys;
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
  if (offset[kMemberAxis] != 0) return false;
  for (int d = 0; d < 3; ++d) {
    if (offset[d] != 0 && halo.reach(d, offset[d]) == 0) return false;
  }
  return halo.corners || dimensions_crossed(offset) == 1;
}

// The margin of a field that has changed is filled afresh, so a kernel may spoil it.
const Halo* allowance(const FieldSpec& field, Access access, const Halo& halo, bool is_writing,
                      const Halo* accumulated) {
  if (is_writing && accumulated != nullptr) return accumulated;
  const bool is_destination = is_writing || access == Access::kUpdate;
  if (is_destination && field.has_fixed_layout) return nullptr;
  return is_writing && access != Access::kUpdate ? &kNoHalo : &halo;
}

void check_halos(const Definition& definition, const Tiling& tiling) {
  const std::vector<Halo> halos = halos_of(definition, definition.phases);
  std::size_t halo_fields = 0;
  margins_of(definition, halos);
  for (std::uint32_t id = 0; id < halos.size(); ++id) {
    check_depth(definition, id, halos[id], tiling);
    if (halos[id].depth > 0) ++halo_fields;
  }
  if (halo_fields > Blueprint::kMaxHaloFields) {
    throw Error("{} fields are read through halos, and the most is {}: join some in a struct",
                halo_fields, Blueprint::kMaxHaloFields);
  }
  check_faces(definition, halos, tiling);
  check_handovers(definition, tiling);
  check_sums_over_members(definition, tiling, Blueprint::kMaxFaceBytes);
}

Blueprint::Blueprint(std::shared_ptr<const Definition> program, const Tiling& cut)
    : definition(std::move(program)), tiling(cut) {
  const std::size_t dimensions = definition->grid.extent.size();
  const std::vector<Halo> halos = halos_of(*definition, definition->phases);
  const std::vector<Halo> margins = margins_of(*definition, halos);
  const Box largest{.upper = {tiling.thickest(0), tiling.thickest(1), tiling.thickest(2)}};
  const std::vector<ProtectionKey> keys = keys_of(*definition);
  for (std::uint32_t id = 0; id < halos.size(); ++id) {
    fields.push_back({.halo = halos[id], .margin = margins[id], .key = keys[id]});
    fields.back().buffer_bytes = shape_of(id, largest).bytes();
    if (halos[id].depth > 0) halo_fields.push_back(id);
    piece_count += 1 + definition->fields[id].frames.value_or(0);
  }
  const bool hands_over = count_deliveries(definition->phases) > 0;
  if (hands_over || !halo_fields.empty()) {
    sides = offsets_of(dimensions, hands_over || std::ranges::any_of(halos, &Halo::corners));
  }
  if (are_members_linked(*definition)) {
    sides.insert(sides.begin(), kToEarlierMember);
    sides.push_back(kToLaterMember);
  }
  for (const PhaseSpec& phase : definition->phases) {
    phases.push_back(plan_of(*definition, access_of(*definition, phase), phase));
  }
  std::vector<Access> at_start;
  for (const FieldSpec& field : definition->fields)
    at_start.push_back(field.frames ? Access::kNone : Access::kUpdate);
  start = plan_of(*definition, std::move(at_start), {});
}

std::size_t Blueprint::buffer_bytes(std::uint32_t field, const ArrayShape& shape) const {
  return shape.has_margin() ? fields[field].buffer_bytes : shape.bytes();
}

ArrayShape Blueprint::shape_of(std::uint32_t field, const Box& box) const {
  const FieldSpec& spec = definition->fields[field];
  if (spec.per_tile) return {};
  const Box own = points_of(spec, box);
  return {spec, own, grown(own, fields[field].margin)};
}

}  // namespace bellows::grid
