#include "grid/validate.hpp"

#include <algorithm>
#include <map>
#include <set>
#include <string_view>

#include "base/check.hpp"

namespace bellows::grid {
namespace {

// With at most 2^24 tiles, these keep every product of indices and sizes within 64 bits.
constexpr Index kMaxExtent = Index{1} << 38;
constexpr Index kMaxCells = Index{1} << 46;
constexpr int kMaxHaloDepth = 1 << 10;

// The globals and the partials cross the tree in every superstep.
constexpr std::size_t kMaxGlobalsBytes = std::size_t{64} << 10;
constexpr std::size_t kMaxReducedElements = std::size_t{1} << 17;

// A field's name becomes that of a dataset in an export.
bool is_plain_name(std::string_view name) {
  constexpr std::string_view kPlain =
      "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_-";
  return !name.empty() && name.find_first_not_of(kPlain) == std::string_view::npos;
}

void validate_fields(const std::vector<FieldSpec>& fields) {
  if (fields.empty()) throw Error("the program has no fields: declare one with field()");
  std::set<std::string_view> names;
  for (const FieldSpec& field : fields) {
    if (!is_plain_name(field.name)) {
      throw Error("'{}' cannot name a field: use letters, digits, '_' and '-'", field.name);
    }
    if (!names.insert(field.name).second) {
      throw Error("two fields are named '{}': give each its own name", field.name);
    }
  }
}

void validate_uses(const Definition& definition, const PhaseSpec& phase) {
  std::map<std::uint32_t, Access> changes;
  for (const FieldUse& use : phase.uses) {
    if (use.field >= definition.fields.size()) {
      throw Error("phase '{}' uses a field that this program did not declare", phase.name);
    }
    const std::string& name = definition.fields[use.field].name;
    if (use.halo.depth < 0 || use.halo.depth > kMaxHaloDepth) {
      throw Error("phase '{}' reads '{}' with a halo of depth {}: it must be from 0 to {}",
                  phase.name, name, use.halo.depth, kMaxHaloDepth);
    }
    if (use.access == Access::kRead) continue;
    if (changes.try_emplace(use.field, use.access).first->second != use.access) {
      throw Error("phase '{}' changes '{}' in two ways: choose writes, overwrites or updates",
                  phase.name, name);
    }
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
    elements += std::min(definition.reductions[id].size, kMaxReducedElements + 1);
  }
  if (elements > kMaxReducedElements) {
    throw Error("phase '{}' reduces more than {} numbers: keep large results in tile lists",
                phase.name, kMaxReducedElements);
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
  validate_fields(definition.fields);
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
    validate_reductions(definition, phase);
  }
  if (definition.first_phase == stop) return;
  if (definition.first_phase.id >= definition.phases.size()) {
    throw Error("the program has no phase to begin with: declare one with phase()");
  }
  if (!definition.between) throw Error("the program never says what runs next: call between()");
}

}  // namespace bellows::grid
