#pragma once

#include "bellows/detail/definition.hpp"
#include "wire/job.pb.h"

namespace bellows::node {

/// All that main() has told the runtime, as far as that is data and bears on the answer. Whatever
/// else main() depends on, be it the environment or the time, may show here.
wire::Ingredient declarations_of(const grid::Definition& definition);

}  // namespace bellows::node
