#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>

#include "node/presence.hpp"
#include "wire/job.pb.h"

namespace bellows::node {

/// What JOB knows of the program's code after run(). Each attempt at that code has a number, which
/// only one process can take. An amended program begins with none.
class AfterRun {
 public:
  AfterRun(const std::filesystem::path& job, const wire::Settings& settings);

  /// Beside the copy of a new program, since the disk may be too full for a folder later.
  void prepare() const;

  /// A copy of a job has the same arguments and working folder, so that code would write over the
  /// original's files. It therefore runs behind the fence, until the copy is amended. Throws Error.
  void note_original(const std::string& path) const;
  /// Empty if there is none.
  std::string original() const;
  /// For one that cannot be found, or once the copy `has_other_arguments`. That code is then free,
  /// but has an overseer. Where none can be had, only the first is held behind the fence.
  void note_distant_original(const std::string& path, bool has_other_arguments) const;
  std::string distant_original() const;
  bool has_other_arguments() const;

  /// Whether no attempt has succeeded yet. False for an older program, or if JOB cannot be read.
  bool is_owed() const;
  std::uint32_t attempts() const;
  /// For a backup that has not finished, but has the marks of an original that did. Throws Error.
  void forget_attempts() const;

  /// Waits until no attempt is under way, and gives true, or until `gives_up` does. Throws Error.
  bool wait_until_idle(const std::function<bool()>& gives_up) const;

  /// Calls `attempt`, unless another process has taken that number or the job has been amended.
  /// It gives whether it has succeeded. Throws Error.
  void make_attempt(std::uint32_t number, const std::function<bool()>& attempt) const;

 private:
  std::filesystem::path folder_;
  wire::Settings settings_;
};

}  // namespace bellows::node
