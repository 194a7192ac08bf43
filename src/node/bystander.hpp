#pragma once

#include "base/types.hpp"
#include "bellows/detail/definition.hpp"
#include "grid/check/check_mode.hpp"

namespace bellows::node {

/// Code may wait for ever in a copy that has no files.
inline constexpr Seconds kLongestCheckInCopy = 10;

/// Forks the processes that check mode asks. Call it before any of the program's functions has run.
/// They end when the last copy of the result is gone. Throws Error.
grid::Bystander start_bystander(const grid::Definition& definition);

}  // namespace bellows::node
