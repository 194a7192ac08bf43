#include "grid/check/rehearsal.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <span>
#include <utility>

#include "base/check.hpp"
#include "base/hash.hpp"
#include "grid/float_mode.hpp"
#include "grid/reduce/column.hpp"
#include "grid/tile/blueprint.hpp"
#include "grid/tile/box_call.hpp"
#include "grid/tile/edges.hpp"
#include "grid/tile/normal_form.hpp"
#include "grid/tile/parcels.hpp"
#include "grid/transit.hpp"

namespace bellows::grid {
namespace {

// A read that strays far along any other dimension lands in the margin of another row. Along the
// last, it would leave the copy: so there are this many more cells, rows or planes at both ends.
constexpr std::array<Index, 3> kSpareLayers{64, 16, 8};
// But no more than these bytes of them, or a flat tile's copy would be many times its size.
constexpr Index kMostSpareBytes = Index{4} << 20;

Bytes as_text(const AlignedBytes& bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

void copy_box(const ArrayShape& from_shape, const std::byte* from, const ArrayShape& to_shape,
              std::byte* to, const Box& box) {
  from_shape.copy(from, box, to_shape, to, box);
}

/// Fills an array with the tile's own cells, over and over, from one that the seed picks.
void repeat_cells(std::span<std::byte> array, std::string_view cells, std::size_t cell_bytes,
                  std::uint64_t seed) {
  std::size_t from = seed % (cells.size() / cell_bytes) * cell_bytes;
  for (std::size_t to = 0; to < array.size(); from = 0) {
    const std::size_t bytes = std::min(cells.size() - from, array.size() - to);
    std::memcpy(array.data() + to, cells.data() + from, bytes);
    to += bytes;
  }
}

/// Repeats the tile's outermost cells out to the array's bounds.
void extend_cells(const ArrayShape& shape, std::byte* array) {
  const Box bounds = shape.relative(shape.view(array).bounds);
  Box filled = shape.own();
  for (int d = 0; d < 3; ++d) {
    const auto layer = [&](Index at) {
      Box box = filled;
      box.lower[d] = at;
      box.upper[d] = at + 1;
      return box;
    };
    for (Index at = bounds.lower[d]; at < bounds.upper[d]; ++at) {
      const Index nearest = std::clamp(at, filled.lower[d], filled.upper[d] - 1);
      if (nearest != at) shape.copy(array, layer(nearest), shape, array, layer(at));
    }
    filled.lower[d] = bounds.lower[d];
    filled.upper[d] = bounds.upper[d];
  }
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
    if (access_[field] == Access::kNone) continue;
    Copy& copy = copies_[field];
    if (definition.fields[field].per_tile) {
      copy.list_input = real.read_list(field);
      continue;
    }
    copy.shape = shape_of(field);
    copy.input = input_of(field, copy.shape);
    if (access_[field] >= Access::kWrite) copy.output = output_of(field, copy.shape);
  }
}

/// The tile's own cells, and the ghost cells that the phase accumulates.
Box Rehearsal::results_box(std::uint32_t field, const ArrayShape& shape) const {
  const Halo* const accumulated = reach_of(phase_, field);
  return accumulated != nullptr ? grown(shape.own(), *accumulated) : shape.own();
}

bool Rehearsal::is_poisoned(std::uint32_t field, Poison::Place place) const {
  return poison_.field.value_or(field) == field && poison_.place.value_or(place) == place;
}

char Rehearsal::filler(std::uint32_t field, Poison::Place place) const {
  return is_poisoned(field, place) ? static_cast<char>(poison_.byte) : '\0';
}

/// A kernel may clear the whole of an array that it accumulates, so that is not poisoned.
char Rehearsal::output_filler(std::uint32_t field) const {
  return reach_of(phase_, field) != nullptr ? '\0' : filler(field, Poison::Place::kBeyondHalo);
}

/// Fields whose strides are the same in the real tile have the same ones here too.
ArrayShape Rehearsal::shape_of(std::uint32_t field) const {
  const int last = static_cast<int>(definition_.grid.extent.size()) - 1;
  const FieldSpec& spec = definition_.fields[field];
  const RawView real = real_.read(field);
  const Index guard = spec.has_fixed_layout ? 0 : stage_.guard_cells;
  Box bounds = real.bounds;
  Index layer = 1;
  for (int d = 0; d < last; ++d) {
    bounds.lower[d] -= guard;
    bounds.upper[d] += guard;
    layer *= bounds.size(d);
  }
  // The same for all fields, since a width's arrays lie a whole array apart.
  Index widest = 1;
  for (const FieldSpec& any : definition_.fields)
    widest = std::max(widest, any.per_tile ? 1 : static_cast<Index>(any.element_bytes));
  const Index affordable = kMostSpareBytes / (box.cells() / box.size(last) * widest);
  bounds.lower[last] -= std::min(guard, affordable);
  bounds.upper[last] += std::min(guard, affordable);
  const Index least = real.bounds.size(last) > real.box.size(last) + 1 ? 0 : 1;
  const Index spare = std::max(layer * std::clamp(affordable, least, kSpareLayers.at(last)),
                               std::min(layer, kMostSpareBytes / widest / 4));
  return {spec, real.box, bounds, spare};
}

Rehearsal::Cells Rehearsal::input_of(std::uint32_t field, const ArrayShape& shape) const {
  const FieldSpec& spec = definition_.fields[field];
  const Poison poison = is_poisoned(field, Poison::Place::kBeyondHalo) ? poison_ : Poison{};
  const RawView real = real_.read(field);
  const ArrayShape from(spec, real.box, real.bounds);
  Cells input(shape.bytes());
  std::memset(input.data(), static_cast<int>(poison.byte), input.size());
  if (poison.kind == Poison::Kind::kOtherCells) {
    Bytes own(from.bytes(from.own()), '\0');
    from.gather(from.array_of(real), from.own(), own.data());
    repeat_cells(input, own, spec.element_bytes, (step * 7919 + tile) * 104729);
  }
  copy_box(from, from.array_of(real), shape, input.data(), shape.own());
  if (poison.kind == Poison::Kind::kNearestCells) extend_cells(shape, input.data());
  for (const Box& part : readable(definition_, field, access_[field], halos_[field], real_)) {
    if (part != shape.own()) copy_box(from, from.array_of(real), shape, input.data(), part);
  }
  return input;
}

Rehearsal::Cells Rehearsal::output_of(std::uint32_t field, const ArrayShape& shape) const {
  Cells output(shape.bytes());
  std::memset(output.data(), output_filler(field), output.size());
  const char byte =
      access_[field] == Access::kWrite ? '\0' : filler(field, Poison::Place::kUnwrittenCells);
  shape.fill(output.data(), shape.own(), Bytes(definition_.fields[field].value_bytes(), byte));
  return output;
}

Rehearsal::Cells& Rehearsal::destination(std::uint32_t field, Copy& copy) const {
  return access_[field] >= Access::kWrite ? copy.output : copy.input;
}

RawView Rehearsal::view(std::uint32_t field, Cells& cells, bool is_writing) const {
  const Halo* halo = allowance(definition_.fields[field], access_[field], halos_[field], is_writing,
                               reach_of(phase_, field));
  RawView view = copies_.at(field).shape.view(cells.data(), halo);
  if (box != whole) view.allowed = real_.read(field).allowed;
  return view;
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

const AlignedBytes& Rehearsal::read_list(std::uint32_t field) {
  real_.read_list(field);
  return copies_.at(field).list_input;
}

AlignedBytes& Rehearsal::write_list(std::uint32_t field) {
  real_.write_list(field);
  Copy& copy = copies_.at(field);
  return access_[field] >= Access::kWrite ? copy.list_output : copy.list_input;
}

void Rehearsal::append(std::uint32_t field, std::int64_t, std::string_view item) {
  appended_[field] = hash_bytes(item, appended_[field]);
}

void Rehearsal::send(std::uint32_t list, const Triple& cell, std::string_view item) {
  send_item(definition_, phase_, *this, list, cell, item);
}

std::byte* Rehearsal::partial(std::uint32_t reduction) {
  real_.partial(reduction);
  List& partial = partials_[reduction];
  if (partial.empty()) partial = identity_of(definition_.reductions[reduction]);
  return partial.data();
}

void Rehearsal::emit(std::string_view line) {
  output_.append(line).push_back('\n');
}

const std::string& Rehearsal::draft(FileKind kind, std::string_view name) {
  return drafts_.open(kind, name);
}

/// The cells of an array that the kernel may have changed.
std::optional<Box> Rehearsal::writable(std::uint32_t field, bool is_destination) const {
  const ArrayShape& shape = copies_.at(field).shape;
  // Whatever is deposited further out is lost, even within the margin.
  if (is_destination && reach_of(phase_, field) != nullptr) return results_box(field, shape);
  const bool is_harmless =
      access_[field] > Access::kRead && stage_.forbids == Stage::Forbids::kHarmfulWrites;
  const bool has_scratch = is_destination && definition_.fields[field].has_fixed_layout;
  if (box == whole && (is_harmless || has_scratch)) return shape.relative(real_.read(field).bounds);
  return is_destination ? std::optional(shape.own()) : std::nullopt;
}

/// With what the kernel may change carried over, it must be as it began.
bool Rehearsal::has_spoilt_input(std::uint32_t field, const Copy& copy) const {
  Cells before = input_of(field, copy.shape);
  const auto carry_over = [&](const Box& cells) {
    copy_box(copy.shape, copy.input.data(), copy.shape, before.data(), cells);
  };
  if (const auto cells = writable(field, access_[field] == Access::kUpdate)) carry_over(*cells);
  const bool has_edges = std::ranges::count(definition_.edges, field, &EdgeSpec::field) > 0;
  const FieldSpec& spec = definition_.fields[field];
  const ArrayShape points(spec, points_of(spec, box), points_of(spec, box));
  for (const Offset& offset : offsets_of(definition_.grid.extent.size(), true)) {
    const auto is_beyond = [&](int d) {
      return offset[d] != 0 && touches(definition_.grid, box, d, offset[d]);
    };
    if (has_edges && (is_beyond(0) || is_beyond(1) || is_beyond(2)))
      carry_over(points.halo(offset, halos_[field]));
  }
  return std::memcmp(copy.input.data(), before.data(), before.size()) != 0;
}

/// It uses the output up, so that its memory is free for the check of the input.
bool Rehearsal::has_spoilt_output(std::uint32_t field, Copy& copy) const {
  Cells output = std::move(copy.output);
  const char byte = output_filler(field);
  copy.shape.fill(output.data(), writable(field, true).value_or(copy.shape.own()),
                  Bytes(definition_.fields[field].value_bytes(), byte));
  return static_cast<char>(output.front()) != byte ||
         std::memcmp(output.data(), output.data() + 1, output.size() - 1) != 0;
}

void Rehearsal::check_writes(std::uint32_t field, Copy& copy) const {
  const FieldSpec& spec = definition_.fields[field];
  const Access access = access_[field];
  bool has_written = false;
  if (spec.per_tile) {
    const bool matters =
        access == Access::kRead ||
        (access >= Access::kWrite && stage_.forbids == Stage::Forbids::kStrayWrites);
    has_written = matters && copy.list_input != real_.read_list(field);
  } else {
    has_written = (access >= Access::kWrite && has_spoilt_output(field, copy)) ||
                  has_spoilt_input(field, copy);
  }
  if (!has_written) return;
  if (access == Access::kRead && spec.frames)
    throw slip(fmt::format("it wrote to a frame of '{}', which its phase only loads", spec.name));
  if (access == Access::kRead) {
    throw slip(fmt::format(
        "it wrote to '{}', which its phase only reads: declare updates(), or work on a copy",
        spec.name));
  }
  if (!spec.per_tile && reach_of(phase_, field) != nullptr) {
    throw slip(fmt::format(
        "it wrote to '{}' beyond its ghost cells, or through read(): give accumulates() a greater "
        ".depth",
        spec.name));
  }
  if (box != whole) throw box_slip(fmt::format("it wrote to '{}' outside its box", spec.name));
  throw slip(
      fmt::format("it wrote to '{}' outside the tile's own cells, or through read()", spec.name));
}

/// What the kernel made of a field. Only its hash is kept, since tiles can be large.
Bytes Rehearsal::result_of(std::uint32_t field, Copy& copy) {
  const FieldSpec& spec = definition_.fields[field];
  RunningHash hash;
  if (access_[field] > Access::kRead && spec.per_tile) {
    Bytes list = as_text(write_list(field));
    normalise(spec, std::as_writable_bytes(std::span(list)));
    hash.add(list);
  } else if (access_[field] > Access::kRead) {
    const Box cells = results_box(field, copy.shape);
    std::byte* const array = destination(field, copy).data();
    normalise(spec, copy.shape, array, cells);
    copy.shape.read_packed(array, cells, [&](std::string_view part) { hash.add(part); });
  }
  return std::to_string(hash.value());
}

void Rehearsal::call_kernel(std::span<const Box> parts) {
  const auto call = [this](KernelContext& context) {
    fill_edges(definition_, halos_, context);
    phase_.kernel(context);
  };
  const BoxPlan plan{definition_, phase_, access_, halos_};
  if (parts.empty()) return call_on_tile(plan, *this, call);
  BoxResults results;
  for (const Box& part : parts) {
    const TraplessGuard float_mode;  // A mode that one call sets does not last into the next.
    BoxCall context(plan, *this, part, results);
    call(context);
  }
  results.deliver(*this);
}

Rehearsal::Outcome Rehearsal::run(std::span<const Box> parts) {
  const TraplessGuard float_mode;  // A correct kernel may compute with poison, and throw that away.
  call_kernel(parts);
  Outcome outcome{{"its output", output_}};
  for (const std::uint32_t list : phase_.appends)
    outcome[fmt::format("'{}'", definition_.fields[list].name)] = std::to_string(appended_[list]);
  for (auto& [field, copy] : copies_) {
    outcome[fmt::format("'{}'", definition_.fields[field].name)] = result_of(field, copy);
    if (stage_.forbids != Stage::Forbids::kNoWrites) check_writes(field, copy);
    copy = {};
  }
  Bytes& reductions = outcome["its reductions"];
  for (auto& [reduction, values] : partials_) {
    if (!definition_.reductions[reduction].integer) normalise_doubles(values);
    if (values != identity_of(definition_.reductions[reduction])) reductions += as_text(values);
  }
  return outcome;
}

std::uint64_t hash_of(const Rehearsal::Outcome& outcome) {
  std::uint64_t hash = 0;
  for (const auto& [name, bytes] : outcome) hash = hash * 31 + std::hash<Bytes>()(bytes);
  return hash;
}

PhaseSpec as_phase(const Definition& definition, Kernel start) {
  PhaseSpec phase{.kernel = std::move(start)};
  for (std::uint32_t field = 0; field < definition.fields.size(); ++field) {
    if (!definition.fields[field].frames) phase.uses.push_back({field, Access::kUpdate});
  }
  return phase;
}

// The staggered points above a box are another box's to update.
std::vector<Box> readable(const Definition& definition, std::uint32_t field, Access access,
                          const Halo& halo, KernelContext& call) {
  const FieldSpec& spec = definition.fields[field];
  const Box points = access == Access::kUpdate ? call.read(field).box : points_of(spec, call.box);
  const ArrayShape shape(spec, points, points);
  std::vector<Box> parts{shape.own()};
  for (const Offset& offset : offsets_of(definition.grid.extent.size(), halo.corners)) {
    if (reaches(halo, offset)) parts.push_back(shape.halo(offset, halo));
  }
  return parts;
}

ProgramError box_slip(std::string_view what) {
  return slip(fmt::format("{}: mend that, or take any_box() off the phase", what));
}

ProgramError accusation(const Definition& definition, const PhaseSpec& phase,
                        const KernelContext& call, std::uint32_t field, Poison::Place place) {
  const std::string& name = definition.fields[field].name;
  if (place == Poison::Place::kUnwrittenCells) {
    return slip(fmt::format(
        "it left cells of '{}' unwritten, or read them first: use writes() or updates()", name));
  }
  if (call.box != call.whole)
    return box_slip(fmt::format("it read '{}' outside its box and its declared halo", name));
  const Halo halo = halos_of(definition, {&phase, 1})[field];
  if (definition.fields[field].frames)
    return slip(fmt::format("it read a frame of '{}' outside the tile: frames have no halo", name));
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

ProgramError unrepeatable(const Rehearsal::Outcome& one, const Rehearsal::Outcome& other) {
  const auto differs = std::ranges::mismatch(one, other).in1;
  BELLOWS_CHECK(differs != one.end());
  return impurity(fmt::format("two runs on the same input differed in {}", differs->first));
}

ProgramError hidden_state(std::string_view when) {
  return impurity(fmt::format(
      "the same input gave other results {}, so it reads a variable that the loop or another "
      "kernel sets: keep that in the globals",
      when));
}

}  // namespace bellows::grid
