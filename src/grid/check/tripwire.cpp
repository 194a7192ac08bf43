#include "grid/check/tripwire.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cfenv>
#include <cstring>
#include <map>
#include <set>
#include <span>
#include <string>
#include <utility>

#include "grid/call.hpp"
#include "grid/float_mode.hpp"
#include "grid/slip.hpp"
#include "grid/tile/array_shape.hpp"
#include "grid/tile/blueprint.hpp"

namespace bellows::grid {
namespace {

// The payload lies in the bits that a conversion between the two types keeps.
constexpr std::uint32_t kPayload = 0x2be110;
constexpr std::uint32_t kFloatWire = 0x7f80'0000 | kPayload;
constexpr std::uint64_t kDoubleWire = 0x7ff0'0000'0000'0000 | std::uint64_t{kPayload} << 29;
// Arithmetic makes the NaN a quiet one, and may change its sign.
constexpr std::uint32_t kFloatKept = 0x7fbf'ffff;
constexpr std::uint64_t kDoubleKept = 0x7ff7'ffff'ffff'ffff;

/// "f32" or "f64" if the type is made of nothing else.
std::string number_of(const CellType& type) {
  if (type.members.empty()) return type.number;
  std::string number = number_of(type.members.front());
  const auto is_alike = [&](const CellType& member) { return number_of(member) == number; };
  return std::ranges::all_of(type.members, is_alike) ? number : "";
}

std::string number_of(const FieldSpec& spec) {
  return spec.type == "opaque" ? number_of(spec.cell) : spec.type;
}

bool has_nans(const FieldSpec& spec) {
  return number_of(spec) == "f32" || number_of(spec) == "f64";
}

template <class Word>
Bytes repeated(Word word, std::size_t bytes) {
  Bytes value;
  while (value.size() < bytes) value.append(reinterpret_cast<const char*>(&word), sizeof word);
  return value.substr(0, bytes);
}

template <class Word>
bool has_word(const std::byte* values, std::size_t bytes, Word kept, Word wanted) {
  bool is_found = false;
  for (std::size_t at = 0; at + sizeof(Word) <= bytes; at += sizeof(Word)) {
    Word word = 0;
    std::memcpy(&word, values + at, sizeof word);
    is_found |= (word & kept) == wanted;
  }
  return is_found;
}

bool has_payload(const std::string& number, const std::byte* values, std::size_t bytes) {
  if (number == "f32") return has_word(values, bytes, kFloatKept, kFloatWire);
  return number == "f64" && has_word(values, bytes, kDoubleKept, kDoubleWire);
}

/// A correct kernel may compute in the margin, and throw that away. It must not crash for it.
bool is_invalid_trapped() {
#ifdef __x86_64__
  constexpr unsigned kInvalidIsMasked = 0x80;
  if ((__builtin_ia32_stmxcsr() & kInvalidIsMasked) == 0) return true;
#endif
  return (fegetexcept() & FE_INVALID) != 0;
}

/// By field: whether swaps can bring its array to a field that has corners.
std::vector<bool> may_gain_corners(const Definition& definition, std::span<const Halo> halos) {
  std::vector<bool> may(halos.size());
  for (std::size_t field = 0; field < halos.size(); ++field) may[field] = halos[field].corners;
  for (bool has_spread = true; std::exchange(has_spread, false);) {
    for (const PhaseSpec& phase : definition.phases) {
      for (const auto& [first, second] : phase.swaps) {
        if (may[first] != may[second]) may[first] = may[second] = has_spread = true;
      }
    }
  }
  return may;
}

bool is_in_sweep() {
  const std::optional<Call> call = own_call();
  return call && call->is_swept;
}

}  // namespace

Tripwire::Tripwire(const Definition& definition, const PhaseSpec& phase)
    : definition_(definition), phase_(phase) {
  const std::vector<Halo> of_all = halos_of(definition, definition.phases);
  const std::vector<Halo> of_phase = halos_of(definition, {&phase, 1});
  const std::vector<bool> gains_corners = may_gain_corners(definition, of_all);
  for (std::uint32_t field = 0; field < of_all.size(); ++field) {
    const FieldSpec& spec = definition.fields[field];
    const std::string number = number_of(spec);
    if (of_phase[field].depth == 0 || !has_nans(spec)) continue;
    Halo with_corners = of_all[field];
    with_corners.corners = true;
    Wire wire{.field = field, .halo = with_corners, .may_gain_corners = gains_corners[field]};
    for (const Offset& offset : offsets_of(definition.grid.extent.size(), true)) {
      if (reaches(with_corners, offset) && !reaches(of_all[field], offset))
        wire.corners.push_back(offset);
    }
    wire.value = number == "f32" ? repeated(kFloatWire, spec.value_bytes())
                                 : repeated(kDoubleWire, spec.value_bytes());
    if (!wire.corners.empty()) wires_.push_back(std::move(wire));
  }
}

/// It mostly lies there still, from the buffer's last use.
void Tripwire::lay(const Wire& wire, KernelContext& real) const {
  const FieldSpec& spec = definition_.fields[wire.field];
  const RawView view = real.read(wire.field);  // It begins where the tile does.
  const ArrayShape shape(spec, points_of(spec, real.whole), view.bounds);
  const auto is_laid = [&](const Offset& corner) {
    Triple cell = shape.halo(corner, wire.halo).lower;
    for (int d = 0; d < 3; ++d) cell[d] += view.box.lower[d];
    const std::byte* const value = view.first + view.offset(cell) * std::ssize(wire.value);
    return std::memcmp(value, wire.value.data(), wire.value.size()) == 0;
  };
  if (is_laid(wire.corners.front()) && is_laid(wire.corners.back())) return;
  for (const Offset& corner : wire.corners)
    shape.fill(shape.array_of(view), shape.halo(corner, wire.halo), wire.value);
}

bool Tripwire::run(KernelContext& real) const {
  if (wires_.empty() || (real.box != real.whole && is_in_sweep()) || is_invalid_trapped()) {
    inputs_.run(real);
    return false;
  }
  for (const Wire& wire : wires_) {
    if (real.box.lower == real.whole.lower && (!wire.may_gain_corners || !is_in_sweep()))
      lay(wire, real);
  }
  if (std::fetestexcept(FE_INVALID) != 0) std::feclearexcept(FE_INVALID);
  inputs_.run(real);
  return std::fetestexcept(FE_INVALID) != 0;
}

void Tripwire::inspect(KernelContext& real) const {
  bool is_reached = std::ranges::any_of(phase_.reductions, [&](std::uint32_t reduction) {
    const ReductionSpec& spec = definition_.reductions[reduction];
    return !spec.integer && has_payload("f64", real.partial(reduction), spec.size * sizeof(double));
  });
  const std::vector<Access> access = access_of(definition_, phase_);
  for (std::uint32_t field = 0; field < access.size(); ++field) {
    const FieldSpec& spec = definition_.fields[field];
    if (access[field] <= Access::kRead) continue;
    const std::string number = number_of(spec);
    if (spec.per_tile) {
      const AlignedBytes& list = real.write_list(field);
      is_reached |= has_payload(number, list.data(), list.size());
      continue;
    }
    const RawView view = real.write(field);
    const ArrayShape shape(spec, view.box, view.bounds);
    shape.for_each_row(shape.own(), [&](Index row) {
      is_reached |= has_payload(number, shape.array_of(view) + row, shape.row_bytes(shape.own()));
    });
  }
  if (!is_reached) return;
  std::vector<std::string> names;
  names.reserve(wires_.size());
  for (const Wire& wire : wires_) names.push_back(definition_.fields[wire.field].name);
  throw slip(fmt::format(
      "it computed with a corner of '{}', outside its declared halo: give reads() .corners = true, "
      "or keep to the tile's own cells",
      fmt::join(names, "' or '")));
}

void declare_corners_without_wires(Definition& definition) {
  const int dimensions = std::min(3, static_cast<int>(definition.grid.extent.size()));
  for (PhaseSpec& phase : definition.phases) {
    // A phase may declare one field's halo in several parts.
    std::map<std::uint32_t, std::set<int>> crossed;
    for (const FieldUse& use : phase.uses) {
      for (int d = 0; d < dimensions; ++d) {
        if (use.halo.reach(d, -1) > 0 || use.halo.reach(d, 1) > 0) crossed[use.field].insert(d);
      }
    }
    for (FieldUse& use : phase.uses) {
      if (use.field >= definition.fields.size() || crossed[use.field].size() < 2) continue;
      const bool has_wire =
          has_nans(definition.fields[use.field]) && (program_traps & FE_INVALID) == 0;
      use.halo.corners = use.halo.corners || !has_wire;
    }
  }
}

}  // namespace bellows::grid
