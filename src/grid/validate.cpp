#include "grid/validate.hpp"

#include <algorithm>
#include <bit>
#include <map>
#include <optional>
#include <ranges>
#include <set>
#include <string_view>
#include <tuple>

#include "base/check.hpp"
#include "grid/coarse.hpp"
#include "grid/frames.hpp"
#include "grid/labels.hpp"
#include "grid/members.hpp"
#include "grid/transit.hpp"
#include "grid/user_code.hpp"

namespace bellows::grid {
namespace {

// With at most 2^24 tiles, these keep every product of indices and sizes within 64 bits.
constexpr Index kMaxExtent = Index{1} << 38;
constexpr Index kMaxCells = Index{1} << 46;
constexpr int kMaxHaloDepth = 1 << 10;
constexpr std::size_t kMaxWidth = 1 << 16;

// The globals cross the tree in every superstep.
constexpr std::size_t kMaxGlobalsBytes = std::size_t{64} << 10;

// A field's name becomes that of a dataset in an export.
bool is_plain_name(std::string_view name) {
  constexpr std::string_view kPlain =
      "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_-";
  return !name.empty() && name.find_first_not_of(kPlain) == std::string_view::npos;
}

/// The first depth that makes no sense, if there is one.
std::optional<int> unfit_depth(const Halo& halo) {
  for (int side = 0; side < 6; ++side) {
    const int depth = halo.reach(side / 2, side % 2 == 0 ? -1 : 1);
    if (depth < 0 || depth > kMaxHaloDepth) return depth;
  }
  return std::nullopt;
}

void validate_layout(const FieldSpec& field, const Grid& grid) {
  if (field.width < 1 || field.width > kMaxWidth) {
    throw Error("field '{}' has a width of {}: it must be from 1 to {}", field.name,
                static_cast<std::int64_t>(field.width), kMaxWidth);
  }
  if (field.margin && unfit_depth(*field.margin)) {
    throw Error("the margin of '{}' must be from 0 to {} cells", field.name, kMaxHaloDepth);
  }
  for (std::size_t d = grid.extent.size(); d < 3; ++d) {
    if (!field.staggered[d]) continue;
    throw Error("field '{}' is staggered along {}, which the grid lacks", field.name, "xyz"[d]);
  }
}

void validate_edges(const Definition& definition) {
  std::map<std::uint32_t, Edges> taken;
  for (const EdgeSpec& rule : definition.edges) {
    if (rule.field >= definition.fields.size() || definition.fields[rule.field].per_tile) {
      throw Error("an edge is given for a field that this program did not declare");
    }
    const FieldSpec& field = definition.fields[rule.field];
    if (rule.edges > kAllEdges || (taken[rule.field] & rule.edges) != 0) {
      throw Error("an edge of '{}' is given two rules, or does not exist", field.name);
    }
    taken[rule.field] |= rule.edges;
    const bool has_sign = field.type == "f32" || field.type == "f64";
    const auto is_fit = [&](int sign) { return sign == 1 || (sign == -1 && has_sign); };
    if ((rule.signs.size() != 1 && rule.signs.size() != field.width) ||
        !std::ranges::all_of(rule.signs, is_fit)) {
      throw Error(
          "the mirror of '{}' needs one sign, or one for each value of a cell; each is 1, or -1 "
          "for "
          "floating-point numbers. For anything else, give edge() a function",
          field.name);
    }
  }
}

/// The sides on which some phase reads the field's halo.
Edges sides_read(const Definition& definition, std::uint32_t field) {
  Edges sides = 0;
  for (const PhaseSpec& phase : definition.phases) {
    for (const FieldUse& use : phase.uses) {
      for (int side = 0; side < 6 && use.field == field; ++side) {
        if (use.halo.reach(side / 2, side % 2 == 0 ? -1 : 1) > 0) sides |= kLowX << side;
      }
    }
  }
  return sides;
}

/// A rule that is never run leaves the program without the inflow or wall that it asks for.
void validate_edge_is_used(const Definition& definition, const EdgeSpec& rule) {
  Edges existing = 0;
  Edges periodic = 0;
  for (std::size_t d = 0; d < definition.grid.extent.size(); ++d) {
    existing |= kEdgesX << (2 * d);
    if (definition.grid.periodic[d]) periodic |= kEdgesX << (2 * d);
  }
  const auto refusal = [&](std::string_view why) {
    return Error("an edge rule for '{}' can never run {}", definition.fields[rule.field].name, why);
  };
  const Edges named = rule.edges & existing;
  if (named == 0) throw refusal("since it names no edge that the grid has: remove it");
  // One for all edges asks for none in particular.
  if ((named & periodic) != 0 && (named != existing || periodic == existing)) {
    const int side = std::countr_zero(named & periodic);
    throw refusal(fmt::format(
        "on the {} {} edge, which is periodic: leave that edge out, or set those cells in a kernel",
        side % 2 == 0 ? "low" : "high", "xyz"[side / 2]));
  }
  if ((named & ~periodic & sides_read(definition, rule.field)) == 0) {
    throw refusal(
        "since no phase reads that field beyond its edges: give reads() that halo, or remove the "
        "rule");
  }
}

void validate_swaps(const Definition& definition, const PhaseSpec& phase) {
  const auto layout = [&](std::uint32_t id) {
    const FieldSpec& field = definition.fields[id];
    return std::tie(field.type, field.element_bytes, field.per_tile, field.staggered,
                    field.width_last, field.coarsen);
  };
  for (const auto& [first, second] : phase.swaps) {
    if (layout(first) == layout(second)) continue;
    throw Error(
        "phase '{}' swaps '{}' and '{}', which differ in type, width, coarsening or staggering",
        phase.name, definition.fields[first].name, definition.fields[second].name);
  }
}

void validate_discards(const Definition& definition, const PhaseSpec& phase) {
  for (const std::uint32_t id : phase.discards) {
    const FieldSpec& field = definition.fields[id];
    if (field.per_tile || field.frames)
      throw Error("phase '{}' discards '{}': only fields can be", phase.name, field.name);
    if (std::ranges::count(phase.handovers, id, &HandoverSpec::field) > 0) {
      throw Error("phase '{}' accumulates '{}', and discards it too: discard it in another phase",
                  phase.name, field.name);
    }
  }
}

void validate_fields(const std::vector<FieldSpec>& fields, std::uint32_t transit) {
  if (fields.empty()) throw Error("the program has no fields: declare one with field()");
  std::set<std::string_view> names;
  for (const FieldSpec& field : fields) {
    if (!is_plain_name(field.name) && &field - fields.data() != transit) {
      throw Error("'{}' cannot name a field: use letters, digits, '_' and '-'", field.name);
    }
    const bool has_lists = std::ranges::any_of(fields, &FieldSpec::per_tile);
    if (field.name == "per_tile" && !field.per_tile && has_lists)
      throw Error("'per_tile' cannot name a field: snapshots and exports keep the lists there");
    if (!names.insert(field.name).second) {
      throw Error("two fields are named '{}': give each its own name", field.name);
    }
  }
}

void validate_uses(const Definition& definition, const PhaseSpec& phase) {
  for (const HandoverSpec& handover : phase.handovers) {
    if (const std::optional<int> depth = unfit_depth(handover.reach)) {
      throw Error("phase '{}' hands '{}' over to a depth of {}: it must be from 0 to {}",
                  phase.name, definition.fields[handover.field].name, *depth, kMaxHaloDepth);
    }
  }
  std::map<std::uint32_t, Access> changes;
  for (const FieldUse& use : phase.uses) {
    if (use.field >= definition.fields.size()) {
      throw Error("phase '{}' uses a field that this program did not declare", phase.name);
    }
    const std::string& name = definition.fields[use.field].name;
    if (const std::optional<int> depth = unfit_depth(use.halo)) {
      throw Error("phase '{}' reads '{}' with a halo of depth {}: it must be from 0 to {}",
                  phase.name, name, *depth, kMaxHaloDepth);
    }
    if (use.access == Access::kRead) continue;
    if (changes.try_emplace(use.field, use.access).first->second != use.access) {
      throw Error("phase '{}' changes '{}' in two ways: choose writes, overwrites or updates",
                  phase.name, name);
    }
  }
}

void validate_names(const std::vector<ReductionSpec>& reductions) {
  std::set<std::string_view> names;
  for (const ReductionSpec& reduction : reductions) {
    const std::string& name = reduction.name;
    if (name != one_line(name))
      throw Error("a reduction is named '{}': give it one line of UTF-8", one_line(name));
    if (!name.empty() && !names.insert(name).second)
      throw Error("two reductions are named '{}': give each its own name", name);
  }
}

void validate_reductions(const Definition& definition, const PhaseSpec& phase) {
  std::size_t elements = 0;
  for (const std::uint32_t id : phase.reductions) {
    if (id >= definition.reductions.size()) {
      throw Error("phase '{}' uses a reduction that this program did not declare", phase.name);
    }
    if (std::ranges::count(phase.reductions, id) > 1) {
      throw Error("phase '{}' lists a reduction twice: list it once", phase.name);
    }
    const ReductionSpec& reduction = definition.reductions[id];
    elements += std::min(reduction.size, kMaxReducedElements + 1) * (1 + reduction.members);
  }
  if (elements > kMaxReducedElements) {
    throw Error(
        "phase '{}' reduces more than {} numbers: keep large results in tile lists, and gather "
        "those",
        phase.name, kMaxReducedElements);
  }
}

void validate_appends(const Definition& definition, const PhaseSpec& phase) {
  for (const std::uint32_t list : phase.appends) {
    if (list >= definition.fields.size() || !definition.fields[list].per_tile)
      throw Error("phase '{}' appends to something that is no list of this program", phase.name);
    const std::string& name = definition.fields[list].name;
    if (!phase.any_box) {
      throw Error("phase '{}' appends to '{}' without any_box(): add that, or use updates()",
                  phase.name, name);
    }
    for (const PhaseSpec& other : definition.phases) {
      if (!other.any_box || std::ranges::count(other.uses, list, &FieldUse::field) == 0) continue;
      throw Error(
          "phase '{}' has any_box() and uses '{}', to which phase '{}' appends: use that list only "
          "in phases without any_box()",
          other.name, name, phase.name);
    }
  }
}

/// Refuses all that would let one box of a tile see whether another has been computed.
void validate_any_box(const Definition& definition, const PhaseSpec& phase) {
  const auto refusal = [&](std::string_view what, const std::string& name, std::string_view cure) {
    return Error("phase '{}' has any_box(), but {} '{}': {}", phase.name, what, name, cure);
  };
  for (const FieldUse& use : phase.uses) {
    const FieldSpec& field = definition.fields[use.field];
    const auto is_swap = [&](const auto& swap) { return swap.first == use.field; };
    if (field.per_tile && (use.access > Access::kRead || std::ranges::any_of(phase.swaps, is_swap)))
      throw refusal("changes the list", field.name, "use appends(), or a phase of its own");
    const auto is_halo = [&](const FieldUse& other) {
      const auto reaches = [&](std::size_t side) {
        return other.halo.reach(static_cast<int>(side / 2), side % 2 == 0 ? -1 : 1) > 0;
      };
      return other.field == use.field &&
             std::ranges::any_of(std::views::iota(0UL, 2 * definition.grid.extent.size()), reaches);
    };
    if (use.access == Access::kUpdate && std::ranges::any_of(phase.uses, is_halo))
      throw refusal("both updates and reads a halo of", field.name, "use writes()");
  }
  for (const std::uint32_t id : phase.reductions) {
    const ReductionSpec& reduction = definition.reductions[id];
    if (reduction.combine != Combine::kSum || reduction.integer) continue;
    throw Error(
        "phase '{}' has any_box(), but sums reals, whose rounding would depend on the boxes: sum "
        "them in a phase of its own, or as integers",
        phase.name);
  }
}

}  // namespace

void validate(const Grid& grid) {
  if (grid.extent.empty() || grid.extent.size() > 3) {
    throw Error("the grid has {} dimensions: it must have 1, 2 or 3", grid.extent.size());
  }
  Index cells = 1;
  for (const Index extent : grid.extent) {
    if (extent < 1) throw Error("the grid has an extent of {}: each must be at least 1", extent);
    if (extent > kMaxExtent || extent > kMaxCells / cells) {
      throw Error("the grid is too large: it may have 2^46 cells, and 2^38 along one dimension");
    }
    cells *= extent;
  }
}

void validate(const Definition& definition) {
  validate(definition.grid);
  validate_fields(definition.fields, definition.transit);
  validate_members(definition);
  validate_labels(definition);
  validate_handovers(definition);
  for (const FieldSpec& field : definition.fields) validate_layout(field, definition.grid);
  validate_edges(definition);
  validate_names(definition.reductions);
  if (definition.first_globals.size() > kMaxGlobalsBytes) {
    throw Error("the globals take {} bytes, and the most is {}: keep large data in fields",
                definition.first_globals.size(), kMaxGlobalsBytes);
  }
  std::set<std::string_view> names;
  for (const PhaseSpec& phase : definition.phases) {
    if (!names.insert(phase.name).second) {
      throw Error("two phases are named '{}': give each its own name", phase.name);
    }
    if (!phase.kernel) throw Error("phase '{}' has no kernel: end it with kernel()", phase.name);
    validate_uses(definition, phase);
    validate_swaps(definition, phase);
    validate_discards(definition, phase);
    validate_reductions(definition, phase);
    if (phase.any_box) validate_any_box(definition, phase);
    validate_appends(definition, phase);
  }
  for (const EdgeSpec& rule : definition.edges) validate_edge_is_used(definition, rule);
  validate_frames(definition);
  validate_coarse_fields(definition);
  if (definition.phases.empty()) {
    throw Error("the program has no phase to begin with: declare one with phase()");
  }
  if (!definition.loop) throw Error("the program never says what runs next: call loop()");
}

}  // namespace bellows::grid
