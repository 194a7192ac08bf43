#include "grid/tile/parcels.hpp"

#include <fmt/format.h>

#include <array>
#include <cstring>
#include <optional>
#include <utility>
#include <vector>

#include "base/check.hpp"
#include "grid/slip.hpp"
#include "grid/tile/array_shape.hpp"
#include "grid/tile/ghost_sums.hpp"
#include "grid/tile/member_sums.hpp"
#include "grid/transit.hpp"

namespace bellows::grid {
namespace {

constexpr std::size_t kOwnWay = way_of({});

/// Comes before each item while the kernel runs.
struct Label {
  std::uint32_t handover = 0;
  std::uint32_t way = 0;
};

/// A parcel is a row of sections, each of which is this and then its bytes.
struct SectionHead {
  std::uint64_t field = 0;
  std::uint64_t bytes = 0;
  Triple size{};  ///< Of a box of ghost cells.
};

/// Comes before the parcels: where each begins in the list, and where the last ends.
using Contents = std::array<std::uint64_t, kWays + 1>;

Offset offset_of(std::size_t way) {
  const auto digits = static_cast<int>(way);
  return {digits % 3 - 1, digits / 3 % 3 - 1, digits / 9 - 1};
}

Error damaged() {
  return Error("what one tile has handed to another is damaged");
}

/// Along one dimension. Across a periodic edge, a cell may be named from either side.
std::optional<int> direction_to(const Grid& grid, const Box& tile, const Halo& reach, int d,
                                Index at) {
  const Index period = grid.periodic[d] && d < std::ssize(grid.extent) ? grid.extent[d] : 0;
  for (const Index shift : {Index{0}, period, -period}) {
    const Index lower = tile.lower[d] + shift;
    const Index upper = tile.upper[d] + shift;
    if (at >= lower - reach.below[d] && at < upper + reach.above[d])
      return at < lower ? -1 : at < upper ? 0 : 1;
  }
  return std::nullopt;
}

/// Calls `visit(label, item, bytes)` for each item that the kernel has sent.
template <class Visit>
void for_each_item(const Definition& definition, const PhaseSpec& phase, const AlignedBytes& sent,
                   Visit visit) {
  for (const std::byte* at = sent.data(); at != sent.data() + sent.size();) {
    Label label;
    std::memcpy(&label, at, sizeof label);
    const std::size_t bytes =
        definition.fields[phase.handovers[label.handover].field].element_bytes;
    visit(label, at + sizeof label, bytes);
    at += sizeof label + bytes;
  }
}

/// It has no bytes if the parcel has none of that field.
std::pair<SectionHead, std::string_view> section_of(std::string_view parcel, std::uint32_t field) {
  for (SectionHead head; !parcel.empty(); parcel.remove_prefix(sizeof head + head.bytes)) {
    if (parcel.size() < sizeof head) throw damaged();
    std::memcpy(&head, parcel.data(), sizeof head);
    if (parcel.size() - sizeof head < head.bytes) throw damaged();
    if (head.field == field) return {head, parcel.substr(sizeof head, head.bytes)};
  }
  return {};
}

using Parcels = std::array<std::string_view, kWays>;

/// A list gets little more room than it needs, and gives that back when a cloud has moved on.
void make_room(AlignedBytes& list, std::size_t bytes) {
  if (bytes <= list.capacity() && list.capacity() <= 2 * bytes) return;
  AlignedBytes fitted;
  fitted.reserve(bytes + bytes / 4);
  append_bytes(fitted, list.data(), list.size());
  list = std::move(fitted);
}

void take_items(const FieldSpec& spec, std::uint32_t field, const Parcels& parcels,
                AlignedBytes& list) {
  Parcels items;
  std::size_t bytes = list.size();
  for (std::size_t way = 0; way < kWays; ++way) {
    items[way] = section_of(parcels[way], field).second;
    if (items[way].size() % spec.element_bytes != 0) throw damaged();
    bytes += items[way].size();
  }
  make_room(list, bytes);
  for (const std::string_view some : items) append_bytes(list, some.data(), some.size());
}

/// The tile's own values take their turn among the others. So the two tiles that have a staggered
/// point add the same numbers in the same order.
void take_ghosts(const FieldSpec& spec, std::uint32_t field, const Parcels& parcels,
                 KernelContext& tile) {
  const RawView sum = tile.write(field);
  for (std::size_t way = 0; way < kWays; ++way) {
    if (way == kOwnWay) add_own_cells(spec, tile.read(field), sum);
    const auto [head, cells] = section_of(parcels[way], field);
    if (!cells.empty() && !add_ghosts(spec, offset_of(way), head.size, cells, sum)) throw damaged();
  }
}

}  // namespace

void send_item(const Definition& definition, const PhaseSpec& phase, KernelContext& tile,
               std::uint32_t list, const Triple& cell, std::string_view item) {
  const auto handover = std::ranges::find(phase.handovers, list, &HandoverSpec::field);
  if (handover == phase.handovers.end() || !handover->is_of_items)
    throw breach("it sent an item without declaring so: add sends() to a phase");
  const Grid& grid = definition.grid;
  const auto refusal = [&](const std::string& why) {
    return breach(fmt::format("it sent an item of '{}' to the cell ({}), {}",
                              definition.fields[list].name, fmt::join(cell, ", "), why));
  };
  Offset offset{};
  for (int d = 0; d < 3; ++d) {
    const bool exists = d < std::ssize(grid.extent);
    if (!(exists && grid.periodic[d]) && (cell[d] < 0 || cell[d] >= (exists ? grid.extent[d] : 1)))
      throw refusal(fmt::format("beyond the grid's edge along {}: reflect or drop it", "xyz"[d]));
    const std::optional<int> direction =
        direction_to(grid, tile.whole, handover->reach, d, cell[d]);
    if (!direction) {
      throw refusal(fmt::format(
          "too far from the tile's {} to {} along {}: give sends() a greater .depth, or take "
          "shorter time steps",
          tile.whole.lower[d], tile.whole.upper[d] - 1, "xyz"[d]));
    }
    offset[d] = *direction;
  }
  const Label label{static_cast<std::uint32_t>(handover - phase.handovers.begin()),
                    static_cast<std::uint32_t>(way_of(offset))};
  AlignedBytes& sent = tile.write_list(definition.transit);
  append_bytes(sent, &label, sizeof label);
  append_bytes(sent, item.data(), item.size());
}

void wrap_parcels(const Definition& definition, const Tiling& tiling, const PhaseSpec& phase,
                  KernelContext& tile) {
  AlignedBytes& transit = tile.write_list(definition.transit);
  const AlignedBytes sent = std::exchange(transit, {});
  // By handover and way: first the items' bytes, and then the place for the next of them.
  std::vector<std::array<std::size_t, kWays>> items(phase.handovers.size());
  for_each_item(definition, phase, sent, [&](Label label, const std::byte*, std::size_t bytes) {
    items[label.handover][label.way] += bytes;
  });

  Contents contents{sizeof contents};
  transit.reserve(sizeof contents + sent.size() + kWays * sizeof(SectionHead));
  transit.resize(sizeof contents);
  const auto add_section = [&](const SectionHead& head) {
    append_bytes(transit, &head, sizeof head);
    transit.resize(transit.size() + head.bytes);
    return transit.size() - head.bytes;
  };
  for (std::size_t way = 0; way < kWays; ++way) {
    for (std::size_t nth = 0; nth < items.size(); ++nth) {
      const auto& [field, is_of_items, reach] = phase.handovers[nth];
      if (items[nth][way] > 0) items[nth][way] = add_section({field, items[nth][way]});
      if (is_of_items || way == kOwnWay || !tiling.neighbour(tile.tile, offset_of(way))) continue;
      const RawView view = tile.write(field);
      const ArrayShape shape(definition.fields[field], view.box, view.bounds);
      const Box box = ghosts_for(definition.fields[field], shape, offset_of(way), reach);
      if (box.cells() == 0) continue;
      const std::size_t at =
          add_section({field, shape.bytes(box), {box.size(0), box.size(1), box.size(2)}});
      shape.gather(shape.array_of(view), box, reinterpret_cast<char*>(&transit[at]));
    }
    contents[way + 1] = transit.size();
  }
  for_each_item(definition, phase, sent,
                [&](Label label, const std::byte* item, std::size_t bytes) {
                  std::size_t& at = items[label.handover][label.way];
                  std::memcpy(&transit[std::exchange(at, at + bytes)], item, bytes);
                });
  std::memcpy(transit.data(), contents.data(), sizeof contents);
  if (transit.size() == sizeof contents) transit.clear();
}

std::string_view parcel_for(std::span<const std::byte> transit, const Offset& offset) {
  if (transit.empty() || SumInTransit::in(transit)) return {};
  if (transit.size() < sizeof(Contents)) throw damaged();
  std::array<std::uint64_t, 2> ends{};
  std::memcpy(ends.data(), &transit[way_of(offset) * sizeof ends[0]], sizeof ends);
  if (ends[0] > ends[1] || ends[1] > transit.size()) throw damaged();
  return {reinterpret_cast<const char*>(transit.data()) + ends[0], ends[1] - ends[0]};
}

Bytes items_in_transit(std::span<const std::byte> transit, std::uint32_t list) {
  Bytes items;
  for (std::size_t way = 0; way < kWays; ++way)
    items += section_of(parcel_for(transit, offset_of(way)), list).second;
  return items;
}

bool has_terms_in_transit(std::span<const std::byte> transit, std::uint32_t field) {
  if (const auto sum = SumInTransit::in(transit)) return sum->field == field;
  return !items_in_transit(transit, field).empty();
}

void deliver_parcels(const Definition& definition, const PhaseSpec& delivery,
                     std::span<const Bytes> arrivals, KernelContext& tile) {
  BELLOWS_CHECK(arrivals.size() == kWays);
  Parcels parcels;
  std::ranges::copy(arrivals, parcels.begin());
  parcels[kOwnWay] = parcel_for(tile.read_list(definition.transit), {});
  for (const FieldUse& use : delivery.uses) {
    if (use.field == definition.transit) continue;
    const FieldSpec& spec = definition.fields[use.field];
    spec.per_tile ? take_items(spec, use.field, parcels, tile.write_list(use.field))
                  : take_ghosts(spec, use.field, parcels, tile);
  }
}

}  // namespace bellows::grid
