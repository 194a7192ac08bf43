#pragma once

#include <memory>

#include "bellows/detail/definition.hpp"
#include "grid/engine.hpp"
#include "grid/schema.hpp"

namespace bellows::grid {

/// Binds a program to its job's tiling. Throws Error for a schema that describe() could not have
/// given for this definition.
std::shared_ptr<const Engine> make_engine(std::shared_ptr<const Definition> definition,
                                          const wire::Schema& schema);

}  // namespace bellows::grid
