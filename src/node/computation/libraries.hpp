#pragma once

#include <string>
#include <vector>

#include "wire/job.pb.h"

namespace bellows::node {

/// The shared libraries in this process that can bear on a result: those that the program needs or
/// has opened, those that they need in turn, and any that was preloaded to take the place of their
/// functions. Left out are the ones that only carry the runtime's messages, so that a patch to TLS
/// stops no job, and preloaded ones that only watch system calls or replace the allocator, as a
/// site's profilers do. `closed` are those that were loaded, and may no longer be. Throws Error if
/// one cannot be read.
std::vector<wire::Ingredient> find_libraries(const std::vector<std::string>& closed);

/// Whether it is one of those that are known to pick an algorithm to suit the processor.
bool tunes_itself(const wire::Ingredient& library);

}  // namespace bellows::node
