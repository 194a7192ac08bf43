#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "bellows/detail/definition.hpp"
#include "wire/job.pb.h"

namespace bellows::grid {

/// Adds one to those of a superstep. Throws Error if the program has asked for what cannot be.
void add_snapshot(const Definition& definition, const Snapshot& options,
                  std::span<const std::uint32_t> fields, std::vector<wire::Snapshot>& snapshots);

}  // namespace bellows::grid
