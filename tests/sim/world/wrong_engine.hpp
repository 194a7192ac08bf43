#pragma once

#include <functional>
#include <memory>

#include "grid/engine.hpp"

namespace bellows::sim {

/// The same program on a faulty processor: whenever `errs` says so, a kernel misreads one bit of
/// the globals. It errs in the same way each time, so only another machine can tell.
std::shared_ptr<const grid::Engine> with_errors(std::shared_ptr<const grid::Engine> engine,
                                                std::function<bool()> errs,
                                                std::function<bool()> misjudges = nullptr);

}  // namespace bellows::sim
