#include "grid/check/rehearsal.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "base/check.hpp"
#include "grid/float_mode.hpp"
#include "grid/reduce/column.hpp"
#include "grid/slip.hpp"
#include "grid/tile/blueprint.hpp"
#include "grid/tile/edges.hpp"

namespace bellows::grid {
namespace {

// A read that strays far along any other dimension lands in the margin of another row. Along the
// last, it would leave the copy: so there are this many more cells, rows or planes at both ends.
constexpr std::array<Index, 3> kSpareLayers{64, 16, 8};

Bytes as_text(const std::vector<std::byte>& bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

void copy_box(const ArrayShape& from_shape, const std::byte* from, const ArrayShape& to_shape,
              std::byte* to, const Box& box) {
  std::vector<Index> rows;
  from_shape.for_each_row(box, [&](Index row) { rows.push_back(row); });
  to_shape.for_each_row(box, [&, next = rows.begin()](Index row) mutable {
    std::memcpy(to + row, from + *next++, to_shape.row_bytes(box));
  });
}

std::string describe(const Halo& halo, std::size_t dimensions) {
  const auto below = std::span(halo.below).first(dimensions);
  const auto above = std::span(halo.above).first(dimensions);
  const auto is_usual = [&](int depth) { return depth == halo.depth; };
  if (std::ranges::all_of(below, is_usual) && std::ranges::all_of(above, is_usual))
    return fmt::format("depth {}", halo.depth);
  return fmt::format("{} below and {} above", fmt::join(below, ","), fmt::join(above, ","));
}

}  // namespace

Rehearsal::Rehearsal(const Definition& definition, const PhaseSpec& phase, KernelContext& real,
                     const Poison& poison, const Stage& stage)
    : KernelContext(real),
      definition_(definition),
      phase_(phase),
      real_(real),
      poison_(poison),
      stage_(stage),
      access_(access_of(definition, phase)),
      halos_(halos_of(definition, {&phase, 1})) {
  for (std::uint32_t field = 0; field < access_.size(); ++field) {
    if (access_[field] != Access::kNone) copies_[field] = copy_of(field);
  }
}

std::byte Rehearsal::filler(std::uint32_t field, Poison::Place place) const {
  const bool is_here =
      poison_.field.value_or(field) == field && poison_.place.value_or(place) == place;
  return is_here ? poison_.byte : std::byte{};
}

/// Fields whose strides are the same in the real tile have the same ones here too.
ArrayShape Rehearsal::shape_of(std::uint32_t field) const {
  const std::size_t dimensions = definition_.grid.extent.size();
  const FieldSpec& spec = definition_.fields[field];
  const RawView real = real_.read(field);
  Box bounds = real.bounds;
  Index layer = 1;
  for (int d = 0; d < static_cast<int>(dimensions); ++d) {
    bounds.lower[d] -= spec.has_fixed_layout ? 0 : stage_.guard_cells;
    bounds.upper[d] += spec.has_fixed_layout ? 0 : stage_.guard_cells;
    if (d > 0) layer *= bounds.size(d - 1);
  }
  return {spec, real.box, bounds, layer * kSpareLayers.at(dimensions - 1)};
}

Rehearsal::Copy Rehearsal::copy_of(std::uint32_t field) const {
  const FieldSpec& spec = definition_.fields[field];
  if (spec.per_tile) return {.input = real_.read_list(field)};

  const std::size_t dimensions = definition_.grid.extent.size();
  const Halo& halo = halos_[field];
  Copy copy{.shape = shape_of(field)};
  copy.input.assign(copy.shape.bytes(), filler(field, Poison::Place::kBeyondHalo));
  if (access_[field] >= Access::kWrite) {
    copy.output = copy.input;
    const auto byte = access_[field] == Access::kWrite
                          ? '\0'
                          : static_cast<char>(filler(field, Poison::Place::kUnwrittenCells));
    copy.shape.fill(copy.output.data(), copy.shape.own(), Bytes(spec.value_bytes(), byte));
  }

  const RawView real = real_.read(field);
  const ArrayShape from(spec, real.box, real.bounds);
  copy_box(from, from.array_of(real), copy.shape, copy.input.data(), copy.shape.own());
  for (const Offset& offset : offsets_of(dimensions, halo.corners)) {
    if (!reaches(halo, offset)) continue;
    copy_box(from, from.array_of(real), copy.shape, copy.input.data(), from.halo(offset, halo));
  }
  return copy;
}

Rehearsal::Array& Rehearsal::destination(std::uint32_t field, Copy& copy) const {
  return access_[field] >= Access::kWrite ? copy.output : copy.input;
}

RawView Rehearsal::view(std::uint32_t field, Array& array, bool is_writing) const {
  const Halo* halo =
      allowance(definition_.fields[field], access_[field], halos_[field], is_writing);
  return copies_.at(field).shape.view(array.data(), halo);
}

// Each of the next five asks the real context first, which throws if the phase did not declare it.

RawView Rehearsal::read(std::uint32_t field) {
  real_.read(field);
  return view(field, copies_.at(field).input, false);
}

RawView Rehearsal::write(std::uint32_t field) {
  real_.write(field);
  return view(field, destination(field, copies_.at(field)), true);
}

const std::vector<std::byte>& Rehearsal::read_list(std::uint32_t field) {
  real_.read_list(field);
  return copies_.at(field).input;
}

std::vector<std::byte>& Rehearsal::write_list(std::uint32_t field) {
  real_.write_list(field);
  return destination(field, copies_.at(field));
}

std::byte* Rehearsal::partial(std::uint32_t reduction) {
  real_.partial(reduction);
  Array& partial = partials_[reduction];
  if (partial.empty()) partial = identity_of(definition_.reductions[reduction]);
  return partial.data();
}

void Rehearsal::emit(std::string_view line) {
  output_.append(line).push_back('\n');
}

/// With what the kernel may change undone, the copy must be as it began.
void Rehearsal::check_writes(std::uint32_t field, Copy copy) const {
  const FieldSpec& spec = definition_.fields[field];
  Copy original = copy_of(field);
  if (access_[field] > Access::kRead && spec.per_tile) {
    destination(field, copy) = destination(field, original);
  } else if (access_[field] > Access::kRead) {
    const Box free =
        spec.has_fixed_layout ? copy.shape.relative(real_.read(field).bounds) : copy.shape.own();
    copy_box(copy.shape, destination(field, original).data(), copy.shape,
             destination(field, copy).data(), free);
  }
  const bool has_edges = std::ranges::count(definition_.edges, field, &EdgeSpec::field) > 0;
  for (const Offset& offset : offsets_of(definition_.grid.extent.size(), true)) {
    const auto is_beyond = [&](int d) {
      return offset[d] != 0 && touches(definition_.grid, box, d, offset[d]);
    };
    if (!has_edges || !(is_beyond(0) || is_beyond(1) || is_beyond(2))) continue;
    copy_box(copy.shape, original.input.data(), copy.shape, copy.input.data(),
             copy.shape.halo(offset, halos_[field]));
  }
  if (copy.input != original.input || copy.output != original.output) {
    throw Error("it wrote to '{}' outside the tile's own cells, or through read()", spec.name);
  }
}

/// What the kernel made of a field.
Bytes Rehearsal::take_result(std::uint32_t field, Copy& copy) const {
  const FieldSpec& spec = definition_.fields[field];
  if (stage_.forbids_stray_writes) check_writes(field, copy);
  if (access_[field] == Access::kRead) return {};
  Array result = std::move(destination(field, copy));
  if (!spec.per_tile) {
    Array packed(copy.shape.bytes(copy.shape.own()));
    copy.shape.gather(result.data(), copy.shape.own(), reinterpret_cast<char*>(packed.data()));
    result = std::move(packed);
  }
  if (spec.clear_padding != nullptr) {
    spec.clear_padding(result.data(), result.size() / spec.value_bytes());
  }
  return as_text(result);
}

Rehearsal::Outcome Rehearsal::run() {
  const FloatModeGuard float_mode;
  fill_edges(definition_, halos_, *this);
  phase_.kernel(*this);
  Outcome outcome{{"its output", output_}};
  for (auto& [field, copy] : copies_) {
    outcome[fmt::format("'{}'", definition_.fields[field].name)] = take_result(field, copy);
  }
  Bytes& reductions = outcome["its reductions"];
  for (const auto& [reduction, values] : partials_) {
    if (values != identity_of(definition_.reductions[reduction])) reductions += as_text(values);
  }
  return outcome;
}

PhaseSpec as_phase(const Definition& definition, Kernel start) {
  PhaseSpec phase{.kernel = std::move(start)};
  for (std::uint32_t field = 0; field < definition.fields.size(); ++field) {
    phase.uses.push_back({field, Access::kUpdate});
  }
  return phase;
}

Error accusation(const Definition& definition, const PhaseSpec& phase, std::uint32_t field,
                 Poison::Place place) {
  const std::string& name = definition.fields[field].name;
  if (place == Poison::Place::kUnwrittenCells) {
    return slip(fmt::format(
        "it left cells of '{}' unwritten, or read them first: use writes() or updates()", name));
  }
  const Halo halo = halos_of(definition, {&phase, 1})[field];
  if (halo.depth == 0) {
    return slip(fmt::format(
        "it read '{}' outside the tile, and has no halo of it: declare one in a phase's reads()",
        name));
  }
  return slip(
      fmt::format("it read '{}' outside its declared halo ({}, {} corners): give reads() a greater "
                  ".depth{}",
                  name, describe(halo, definition.grid.extent.size()), halo.corners ? "with" : "no",
                  halo.corners ? "" : ", or .corners = true"));
}

}  // namespace bellows::grid
