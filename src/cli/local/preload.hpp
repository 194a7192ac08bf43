#pragma once

#include "cli/os/process.hpp"
#include "wire/job.pb.h"

namespace bellows::cli {

/// For a program that loads the runtime as a shared library, as an interpreter does. Its files can
/// be held fixed only if that is there before the first of them is opened. Folders that are to be
/// searched before the library's own must be in `launch` already.
void preload_runtime(Launch& launch, const wire::Computation& computation);

}  // namespace bellows::cli
