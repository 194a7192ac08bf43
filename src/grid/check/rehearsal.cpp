#include "grid/check/rehearsal.hpp"

#include <array>
#include <cstring>
#include <utility>

#include "base/check.hpp"
#include "grid/reduce/column.hpp"
#include "grid/tile/blueprint.hpp"

namespace bellows::grid {
namespace {

// A read that strays far along any other dimension lands in the margin of another row. Along the
// last, it would leave the copy: so there are this many more cells, rows or planes at both ends.
constexpr std::array<Index, 3> kSpareLayers{64, 16, 8};

Bytes as_text(const std::vector<std::byte>& bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

void copy_box(const RawView& from, const RawView& to, const Box& box, Index element_bytes) {
  const auto row = [&](const RawView& view, Index j, Index k) {
    return view.first + (box.lower[0] + j * view.stride_j + k * view.stride_k) * element_bytes;
  };
  for (Index k = box.lower[2]; k < box.upper[2]; ++k) {
    for (Index j = box.lower[1]; j < box.upper[1]; ++j) {
      std::memcpy(row(to, j, k), row(from, j, k), box.size(0) * element_bytes);
    }
  }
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
      halos_(halos_of(definition, {&phase, 1})),
      margins_(margins_of(definition, halos_of(definition, definition.phases))) {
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
  Triple size = own_cells(box).upper;
  Triple margin{};
  for (std::size_t d = 0; d < dimensions; ++d) margin[d] = margins_[field] + stage_.guard_cells;
  if (stage_.guard_cells == 0) {
    const RawView real = real_.read(field);
    if (dimensions > 1) size[0] = real.stride_j - 2 * margin[0];
    if (dimensions > 2) size[1] = real.stride_k / real.stride_j - 2 * margin[1];
  }
  margin[dimensions - 1] += kSpareLayers.at(dimensions - 1);
  return {definition_.fields[field].element_bytes, size, margin};
}

Rehearsal::Copy Rehearsal::copy_of(std::uint32_t field) const {
  const FieldSpec& spec = definition_.fields[field];
  if (spec.per_tile) return {.input = real_.read_list(field)};

  const std::size_t dimensions = definition_.grid.extent.size();
  const Halo& halo = halos_[field];
  const Box own = own_cells(box);
  Copy copy{.shape = shape_of(field)};
  copy.input.assign(copy.shape.bytes(), filler(field, Poison::Place::kBeyondHalo));
  if (access_[field] >= Access::kWrite) {
    copy.output = copy.input;
    const auto byte = access_[field] == Access::kWrite
                          ? '\0'
                          : static_cast<char>(filler(field, Poison::Place::kUnwrittenCells));
    copy.shape.fill(copy.output.data(), own, Bytes(spec.element_bytes, byte));
  }

  const RawView from = real_.read(field);
  const RawView to = copy.shape.view(copy.input.data());
  const auto element_bytes = static_cast<Index>(spec.element_bytes);
  copy_box(from, to, own, element_bytes);
  for (const Offset& offset : offsets_of(dimensions, halo.corners)) {
    if (!reaches(halo, offset)) continue;
    copy_box(from, to, halo_box(own.upper, offset, halo.depth), element_bytes);
  }
  return copy;
}

Rehearsal::Array& Rehearsal::destination(std::uint32_t field, Copy& copy) const {
  return access_[field] >= Access::kWrite ? copy.output : copy.input;
}

// Each of the next five asks the real context first, which throws if the phase did not declare it.

RawView Rehearsal::read(std::uint32_t field) {
  real_.read(field);
  Copy& copy = copies_.at(field);
  return copy.shape.view(copy.input.data());
}

RawView Rehearsal::write(std::uint32_t field) {
  real_.write(field);
  Copy& copy = copies_.at(field);
  return copy.shape.view(destination(field, copy).data());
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
    copy_box(copy.shape.view(destination(field, original).data()),
             copy.shape.view(destination(field, copy).data()), own_cells(box),
             static_cast<Index>(spec.element_bytes));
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
    Array packed(copy.shape.bytes(own_cells(box)));
    copy.shape.gather(result.data(), own_cells(box), reinterpret_cast<char*>(packed.data()));
    result = std::move(packed);
  }
  if (spec.clear_padding != nullptr) {
    spec.clear_padding(result.data(), result.size() / spec.element_bytes);
  }
  return as_text(result);
}

Rehearsal::Outcome Rehearsal::run() {
  phase_.kernel(*this);
  Outcome outcome{{"its output", output_}};
  for (auto& [field, copy] : copies_) {
    outcome[fmt::format("'{}'", definition_.fields[field].name)] = take_result(field, copy);
  }
  for (const std::uint32_t reduction : phase_.reductions) {
    partial(reduction);
    outcome["its reductions"] += as_text(partials_[reduction]);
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
    return Error("it left cells of '{}' unwritten, or read them first: use writes() or updates()",
                 name);
  }
  const Halo halo = halos_of(definition, {&phase, 1})[field];
  if (halo.depth == 0) {
    return Error(
        "it read '{}' outside the tile, and has no halo of it: declare one in a phase's reads()",
        name);
  }
  return Error(
      "it read '{}' outside its declared halo (depth {}, {} corners): give reads() a greater "
      ".depth{}",
      name, halo.depth, halo.corners ? "with" : "no", halo.corners ? "" : ", or .corners = true");
}

}  // namespace bellows::grid
