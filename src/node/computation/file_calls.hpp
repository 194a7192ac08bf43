#pragma once

#include "node/computation/inputs.hpp"

namespace bellows::node {

/// Inputs::of_process(). By calling this instead, a program has the linker bring in the calls that
/// report to it, which nothing else may name.
Inputs* watched_inputs();

}  // namespace bellows::node
