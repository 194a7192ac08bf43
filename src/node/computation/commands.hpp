#pragma once

#include <mutex>
#include <string>

#include "store/disk/disk.hpp"
#include "wire/job.pb.h"

namespace bellows::node {

/// The commands with which main() clears the way for its outputs, as `rm -rf out; mkdir out` does.
/// A later main() would lose the job's work by them, so it is only told how they first ended. That
/// is unless it misses something that they made, as on another machine's own disk. Thread-safe.
class Commands {
 public:
  /// Once, when the process that has described it has ended. Throws Error.
  static void write(store::Disk& job, const wire::Computation& computation);

  /// `folder` is the computation's, as a whole path, or empty.
  explicit Commands(const std::string& folder);

  /// As system() does, for main().
  int run(const std::string& text, int (*system)(const char*));
  void describe(wire::MainFiles& found);

 private:
  wire::MainFiles first_;  ///< Constant.
  std::mutex mutex_;
  wire::MainFiles own_;
};

}  // namespace bellows::node
