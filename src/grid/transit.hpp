#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "bellows/detail/definition.hpp"
#include "grid/tiling.hpp"
#include "wire/job.pb.h"

// A phase may hand things to its tile's neighbours: the items that it sends, and the ghost cells
// that it accumulates. They wait in a list of the runtime's own, Definition::transit, and so are
// saved, moved and hashed like any other state. They ride in the faces of that superstep. The next
// superstep is always a delivery, which takes them in and empties the list.
//
// This file has the declarations' side of that, and grid/tile/parcels.hpp the tile's.

namespace bellows::grid {

/// Throws Error for a handover that no tiling could serve.
void validate_handovers(const Definition& definition);

/// Throws Error if a handover would reach past the nearest neighbour.
void check_handovers(const Definition& definition, const Tiling& tiling);

/// Definition::transit, of the program that has this schema.
std::uint32_t transit_of(const wire::Schema& schema);

/// Null if the phase does not hand that field or list over.
const Halo* reach_of(const PhaseSpec& phase, std::uint32_t field);

/// One for each phase that has handovers, in their order.
std::vector<PhaseSpec> delivery_phases(const Definition& definition);

/// How many of these have handovers.
std::uint32_t count_deliveries(std::span<const PhaseSpec> phases);

}  // namespace bellows::grid
