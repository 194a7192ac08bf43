#pragma once

#include "cli/os/process.hpp"
#include "wire/job.pb.h"

namespace bellows::cli {

/// For a program that loads the runtime as a shared library, as an interpreter does. Its files can
/// be held fixed only if that is there before the first of them is opened. Folders that are to be
/// searched before the library's own must be in `launch` already.
void preload_runtime(Launch& launch, const wire::Computation& computation);

/// The same for a program that has yet to be described, so that a script is watched from its first
/// line. `job` has its computation so far, if any.
void preload_runtime_at_first(Launch& launch, const wire::Settings& job);

/// Keeps `program`, if it is only a wrapper, from undoing the job's work: see guard/main.cpp.
/// `folder` is the computation's, as this process and as the program find it. After the above.
void guard_wrapper(Launch& launch, const std::filesystem::path& program,
                   const std::filesystem::path& folder,
                   const std::filesystem::path& programs_folder);

}  // namespace bellows::cli
