#pragma once

#include <memory>

#include "bellows/detail/definition.hpp"

namespace bellows::node {

/// Runs a whole job in this process and thread, as a debugger likes it. Prints the output and then
/// `digest TEXT`. BELLOWS_TILE overrides the tiling, and BELLOWS_CHECK=1 turns on check mode.
/// Throws Error.
void run_solo(std::shared_ptr<const grid::Definition> definition);

}  // namespace bellows::node
