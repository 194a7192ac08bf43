#pragma once

#include <memory>
#include <string>

#include "bellows/detail/definition.hpp"
#include "wire/job.pb.h"

namespace bellows::node {

/// The schema for tiles of the shape `tile`; or if that is empty, for kMaxNodesVariable.
wire::Schema cut_into_tiles(const grid::Definition& definition, const std::string& tile);

/// Runs a whole job in this process and thread, as a debugger likes it. Prints the output and then
/// `digest TEXT`. BELLOWS_TILE overrides the tiling, and BELLOWS_CHECK=1 turns on check mode.
/// Gives the final globals. Throws Error.
std::string run_solo(std::shared_ptr<const grid::Definition> definition);

}  // namespace bellows::node
