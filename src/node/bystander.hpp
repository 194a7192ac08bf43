#pragma once

#include "bellows/detail/definition.hpp"
#include "grid/check/check_mode.hpp"

namespace bellows::node {

/// Forks the process that check mode asks. Call it before any of the program's functions has run.
/// That process ends when the last copy of the result is gone. Throws Error.
grid::Bystander start_bystander(const grid::Definition& definition);

}  // namespace bellows::node
