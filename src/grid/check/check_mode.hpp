#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "bellows/detail/definition.hpp"
#include "grid/check/frozen_input.hpp"

namespace bellows::grid {

/// Rehearses a phase's kernel in a process where the loop, the preflights and the start kernels
/// have never run, as on a newcomer. Gives whether the outcome has that hash there too.
using Bystander = std::function<bool(std::uint32_t, const FrozenInput&, std::uint64_t hash)>;

/// The same program, with the same results, but each kernel is first rehearsed on copies. It throws
/// if it is impure, reads outside its declared halo, writes outside its tile, or leaves a cell of
/// an overwritten field unwritten. Only faults that change a result can be seen.
std::shared_ptr<const Definition> with_checks(std::shared_ptr<const Definition> definition,
                                              const Bystander& bystander = {});

}  // namespace bellows::grid
