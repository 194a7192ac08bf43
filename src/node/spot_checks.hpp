#pragma once

#include <functional>
#include <memory>

#include "base/types.hpp"
#include "bellows/detail/definition.hpp"

namespace bellows::node {

/// The same program, with the same results, but now and then a kernel is first rehearsed on copies,
/// with poison where it must not look. It throws a slip if it reads beyond its declared halo,
/// writes what it only reads, breaks the promise of `overwrites`, or is impure. Unlike check mode,
/// this is cheap enough for every run.
std::shared_ptr<const grid::Definition> with_spot_checks(
    std::shared_ptr<const grid::Definition> definition, const std::function<Seconds()>& clock);

}  // namespace bellows::node
