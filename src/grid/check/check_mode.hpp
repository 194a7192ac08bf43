#pragma once

#include <memory>

#include "bellows/detail/definition.hpp"

namespace bellows::grid {

/// The same program, with the same results, but each kernel is first rehearsed on copies. It throws
/// if it is impure, reads outside its declared halo, writes outside its tile, or leaves a cell of
/// an overwritten field unwritten. Only faults that change a result can be seen.
std::shared_ptr<const Definition> with_checks(std::shared_ptr<const Definition> definition);

}  // namespace bellows::grid
