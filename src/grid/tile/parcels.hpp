#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "base/types.hpp"
#include "bellows/detail/definition.hpp"
#include "grid/tiling.hpp"

// A parcel is all that a tile hands to one neighbour, or to itself: see grid/transit.hpp. While a
// kernel runs, the list of things in transit has the items in the order in which they were sent.
// After it, that list has the parcels, or no bytes at all if each of them is empty.

namespace bellows::grid {

/// The offsets, that of the tile itself among them, are numbered with x varying fastest.
inline constexpr std::size_t kWays = 27;
constexpr std::size_t way_of(const Offset& offset) {
  return offset[0] + 1 + 3 * (offset[1] + 1) + 9 * (offset[2] + 1);
}

/// Serves KernelContext::send(). Throws a breach if the item cannot go to that cell.
void send_item(const Definition& definition, const PhaseSpec& phase, KernelContext& tile,
               std::uint32_t list, const Triple& cell, std::string_view item);

/// Makes the parcels, once the kernel of a phase with handovers has returned.
void wrap_parcels(const Definition& definition, const Tiling& tiling, const PhaseSpec& phase,
                  KernelContext& tile);

/// The one for the neighbour at `offset`. Throws Error if the list is damaged.
std::string_view parcel_for(std::span<const std::byte> transit, const Offset& offset);

/// Of one list, in all of a tile's parcels. Throws likewise.
Bytes items_in_transit(std::span<const std::byte> transit, std::uint32_t list);

/// Whether values are still to be added to that field: ghost cells, or those of other members.
/// Throws likewise.
bool has_terms_in_transit(std::span<const std::byte> transit, std::uint32_t field);

/// The work of a delivery. `arrivals` has the neighbours' parcels, by the way to each sender.
/// Throws Error if one is damaged.
void deliver_parcels(const Definition& definition, const PhaseSpec& delivery,
                     std::span<const Bytes> arrivals, KernelContext& tile);

}  // namespace bellows::grid
