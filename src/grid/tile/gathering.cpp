#include "grid/tile/gathering.hpp"

#include <algorithm>
#include <utility>

#include "base/check.hpp"
#include "bellows/detail/bytes.hpp"
#include "grid/coarse.hpp"
#include "grid/members.hpp"
#include "grid/slip.hpp"
#include "grid/tile/array_shape.hpp"

namespace bellows::grid {
namespace {

/// A cursor must fit in the ledger, beside the layout.
constexpr std::size_t kMaxScatteredBytes = std::size_t{512} << 10;

const std::byte* bytes_of(std::string_view text) {
  return reinterpret_cast<const std::byte*>(text.data());
}

/// A box, and then its packed cells.
std::pair<Box, std::string_view> split(std::string_view part, const FieldSpec& field) {
  const Box box = part.size() >= sizeof(Box) ? detail::from_bytes<Box>(part) : Box{};
  if (part.size() != sizeof box + box.cells() * field.element_bytes)
    throw Error("a part of '{}' is damaged", field.name);
  return {box, part.substr(sizeof box)};
}

/// Copies what a part and an array have in common.
void copy_part(std::string_view part, const FieldSpec& field, const ArrayShape& shape,
               std::byte* array, Box common) {
  const auto [box, cells] = split(part, field);
  for (int d = 0; d < 3; ++d) {
    common.lower[d] = std::max(common.lower[d], box.lower[d]);
    common.upper[d] = std::min(common.upper[d], box.upper[d]);
    if (common.size(d) <= 0) return;
  }
  const ArrayShape packed(field, box, box);
  packed.copy(bytes_of(cells), packed.relative(common), shape, array, shape.relative(common));
}

const FieldSpec& spec_of(const Definition& definition, std::uint32_t field, const char* verb,
                         Index members = 1) {
  if (field >= definition.fields.size())
    throw breach(fmt::format("it {} a field that this program did not declare", verb));
  const FieldSpec& spec = definition.fields[field];
  if (spec.frames)
    throw breach(fmt::format("it {} the frames '{}': only fields can be", verb, spec.name));
  const auto cells = static_cast<std::size_t>(all_points_of(definition.grid, spec).cells());
  if (spec.per_tile || cells <= kMaxGatheredBytes / spec.element_bytes / members) return spec;
  throw beyond_limit(
      fmt::format("it {} '{}', which has over {} MiB: write a snapshot, or use a coarser field{}",
                  verb, spec.name, kMaxGatheredBytes >> 20, members > 1 ? ", or one member" : ""));
}

}  // namespace

std::vector<PhaseSpec> gathering_phases(const Definition& definition) {
  // The tile itself adds its part, since it alone can pack a field.
  std::vector<PhaseSpec> phases{{.name = "(gather)", .kernel = [](KernelContext&) {}}};
  for (std::uint32_t field = 0; field < definition.fields.size(); ++field) {
    const auto take = [field, spec = definition.fields[field],
                       address = Address(definition)](KernelContext& tile) {
      const Addressed part = address.read(tile.globals);
      if (!part.is_for(tile.member)) return;
      const RawView view = tile.write(field);
      const ArrayShape shape(spec, view.box, view.bounds);
      copy_part(part.rest, spec, shape, shape.array_of(view), view.box);
    };
    phases.push_back({.name = fmt::format("(scatter {})", definition.fields[field].name),
                      .uses = {{field, Access::kUpdate}},
                      .kernel = take});
  }
  return phases;
}

std::string name_gathered(const Definition& definition, std::uint32_t field, WhichMember member) {
  spec_of(definition, field, "gathered", member ? 1 : definition.member_count());
  return name_member(definition, member) + detail::to_bytes(field);
}

std::uint32_t gathered_in(const Definition& definition, std::string_view globals) {
  const std::string_view name = Address(definition).read(globals).rest;
  const std::uint32_t field =
      name.size() == sizeof(std::uint32_t) ? detail::from_bytes<std::uint32_t>(name) : kNoId;
  spec_of(definition, field, "gathered");
  return field;
}

Bytes part_to_gather(const FieldSpec& field, const Box& tile, std::string_view packed) {
  return (field.per_tile ? Bytes() : detail::to_bytes(points_of(field, tile))).append(packed);
}

AlignedBytes assemble(const Definition& definition, std::string_view globals,
                      const Partial& total) {
  const FieldSpec& spec = definition.fields[gathered_in(definition, globals)];
  AlignedBytes values;
  if (spec.per_tile) {
    for (const auto& [tile, items] : total.gathered())
      values.insert(values.end(), bytes_of(items), bytes_of(items) + items.size());
    return values;
  }
  const Box all = all_points_of(definition.grid, spec);
  const ArrayShape whole(spec, all, all);
  const std::size_t members =
      Address(definition).read(globals).member ? 1 : definition.member_count();
  values.resize(whole.bytes() * members);
  // Each member has as many parts, and they are in order.
  for (std::size_t nth = 0; const auto& [tile, part] : total.gathered()) {
    const std::size_t member = nth++ * members / total.gathered().size();
    copy_part(part, spec, whole, values.data() + member * whole.bytes(), all);
  }
  return values;
}

std::vector<std::string> scattered_parts(const Definition& definition, std::uint32_t field,
                                         std::span<const std::byte> values, WhichMember member) {
  const FieldSpec& spec = spec_of(definition, field, "scattered");
  if (spec.per_tile)
    throw breach(fmt::format("it scattered the list '{}': only fields can be", spec.name));
  const Box all = all_points_of(definition.grid, spec);
  const ArrayShape whole(spec, all, all);
  if (values.size() != whole.bytes()) {
    throw breach(fmt::format("it scattered {} values to '{}', which has {}",
                             values.size() / spec.value_bytes(), spec.name,
                             whole.bytes() / spec.value_bytes()));
  }
  std::vector<std::string> parts;
  for (std::vector<Box> left{all}; !left.empty();) {
    Box& box = left.back();
    if (whole.bytes(box) > kMaxScatteredBytes && box.cells() > 1) {
      const int d = box.size(2) > 1 ? 2 : box.size(1) > 1 ? 1 : 0;
      Box lower = box;
      lower.upper[d] = box.lower[d] += box.size(d) / 2;
      left.push_back(lower);
      continue;
    }
    AlignedBytes cells(whole.bytes(box));
    whole.gather(values.data(), box, reinterpret_cast<char*>(cells.data()));
    if (spec.clear_padding != nullptr)
      spec.clear_padding(cells.data(), cells.size() / spec.value_bytes());
    parts.push_back(name_member(definition, member)
                        .append(detail::to_bytes(box))
                        .append(reinterpret_cast<const char*>(cells.data()), cells.size()));
    left.pop_back();
  }
  return parts;
}

}  // namespace bellows::grid
