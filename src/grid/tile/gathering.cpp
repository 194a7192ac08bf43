#include "grid/tile/gathering.hpp"

#include <algorithm>
#include <utility>

#include "base/check.hpp"
#include "bellows/detail/bytes.hpp"
#include "grid/coarse.hpp"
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

const FieldSpec& spec_of(const Definition& definition, std::uint32_t field, const char* verb) {
  if (field >= definition.fields.size())
    throw breach(fmt::format("it {} a field that this program did not declare", verb));
  const FieldSpec& spec = definition.fields[field];
  if (spec.frames)
    throw breach(fmt::format("it {} the frames '{}': only fields can be", verb, spec.name));
  const auto cells = static_cast<std::size_t>(all_points_of(definition.grid, spec).cells());
  if (spec.per_tile || cells <= kMaxGatheredBytes / spec.element_bytes) return spec;
  throw beyond_limit(fmt::format("it {} '{}', which has over {} MiB: use a coarser field", verb,
                                 spec.name, kMaxGatheredBytes >> 20));
}

}  // namespace

std::vector<PhaseSpec> gathering_phases(const Definition& definition) {
  // The tile itself adds its part, since it alone can pack a field.
  std::vector<PhaseSpec> phases{{.name = "(gather)", .kernel = [](KernelContext&) {}}};
  for (std::uint32_t field = 0; field < definition.fields.size(); ++field) {
    const auto take = [field, spec = definition.fields[field],
                       skipped = definition.first_globals.size()](KernelContext& tile) {
      const RawView view = tile.write(field);
      const ArrayShape shape(spec, view.box, view.bounds);
      copy_part(tile.globals.substr(skipped), spec, shape, shape.array_of(view), view.box);
    };
    phases.push_back({.name = fmt::format("(scatter {})", definition.fields[field].name),
                      .uses = {{field, Access::kUpdate}},
                      .kernel = take});
  }
  return phases;
}

std::string name_gathered(const Definition& definition, std::uint32_t field) {
  spec_of(definition, field, "gathered");
  return detail::to_bytes(field);
}

std::uint32_t gathered_in(const Definition& definition, std::string_view globals) {
  const bool is_named = globals.size() == definition.first_globals.size() + sizeof(std::uint32_t);
  const std::uint32_t field =
      is_named ? detail::from_bytes<std::uint32_t>(globals.substr(definition.first_globals.size()))
               : kNoId;
  spec_of(definition, field, "gathered");
  return field;
}

Bytes part_to_gather(const FieldSpec& field, const Box& tile, std::string_view packed) {
  return (field.per_tile ? Bytes() : detail::to_bytes(points_of(field, tile))).append(packed);
}

AlignedBytes assemble(const Definition& definition, std::uint32_t field, const Partial& total) {
  const FieldSpec& spec = definition.fields[field];
  AlignedBytes values;
  if (spec.per_tile) {
    for (const auto& [tile, items] : total.gathered())
      values.insert(values.end(), bytes_of(items), bytes_of(items) + items.size());
    return values;
  }
  const Box all = all_points_of(definition.grid, spec);
  const ArrayShape whole(spec, all, all);
  values.resize(whole.bytes());
  for (const auto& [tile, part] : total.gathered())
    copy_part(part, spec, whole, values.data(), all);
  return values;
}

std::vector<std::string> scattered_parts(const Definition& definition, std::uint32_t field,
                                         std::span<const std::byte> values) {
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
    parts.push_back(
        detail::to_bytes(box).append(reinterpret_cast<const char*>(cells.data()), cells.size()));
    left.pop_back();
  }
  return parts;
}

}  // namespace bellows::grid
