#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "store/disk/disk.hpp"

namespace bellows::node {

/// What a program hears when it asks whether a file exists.
struct Answer {
  bool exists = false;
  std::uint64_t size = 0;
  bool is_plain_file = false;
};

/// What main() heard when the job was created, of the files for which it only asked. It hears the
/// same on every node, just as it reads the job's copies of the files that it opens. So it runs as
/// it did then, and writes nothing that it did not write then.
///
/// That does not hold for a file that the program *owns*: one that it has made, written or removed
/// since, on any node. Each has a mark in JOB. Nothing here throws, as the C library's callers
/// would not expect it.
class FirstAnswers {
 public:
  /// Once, as the job is created. `folder` is the computation's. Throws Error.
  static void write(store::Disk& job, const std::string& folder,
                    const std::map<std::string, Answer>& answers);

  /// By the computation's folder, as a whole path; or none, if that is empty.
  explicit FirstAnswers(std::string folder);

  bool has(const std::string& name) const { return answers_.contains(name); }
  /// If it is another than `exists`, and the file is not the program's own.
  std::optional<Answer> find_other(const std::string& name, bool exists) const;

  bool is_owned(const std::string& name) const;
  void mark_as_owned(const std::string& name) const;

  /// False if the way to them is a descriptor that a wrapper has closed.
  bool are_within_reach() const;

 private:
  std::string mark_of(const std::string& name) const;

  std::string folder_;
  std::map<std::string, Answer> answers_;
};

}  // namespace bellows::node
