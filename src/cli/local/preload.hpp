#pragma once

#include "cli/os/process.hpp"
#include "node/computation/wrapper_marks.hpp"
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
/// `folder` is the computation's, as the program finds it. After the above.
void guard_wrapper(Launch& launch, const std::filesystem::path& program,
                   const wire::Computation& computation, const std::filesystem::path& folder,
                   node::WrapperRole role);
/// For a launch that may have been guarded.
void recast_wrapper(Launch& launch, node::WrapperRole role);

/// A temporary folder for the guard's marks, while there is no JOB.
class PassingMarks {
 public:
  PassingMarks();
  ~PassingMarks();
  PassingMarks(const PassingMarks&) = delete;
  PassingMarks& operator=(const PassingMarks&) = delete;

  /// Empty if none could be made.
  const std::string& folder() const { return folder_; }

 private:
  std::string folder_;
};

}  // namespace bellows::cli
