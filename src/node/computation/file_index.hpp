#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "store/disk/disk.hpp"
#include "wire/job.pb.h"

namespace bellows::node {

/// What the program learns by asking for a name: a plain file's size, or one of the constants.
using Answer = std::int64_t;
inline constexpr Answer kNotFound = -1;
inline constexpr Answer kFound = -2;        ///< A plain file, of which it has not seen the size.
inline constexpr Answer kFoundFolder = -3;  ///< Or a pipe, a socket or a device.

Answer answer_of(const struct stat& status);
Answer answer_of(const std::string& name);
bool agrees(Answer answer, Answer at_create);

/// What was there when the job was created. It has the names that main() looked for, and all that
/// is in the job's folders: the working one, the home, and those of the arguments and inputs.
/// Calls throw Error if JOB's disk fails.
class FileIndex {
 public:
  /// Once, as the job is created.
  static void write(store::Disk& job, const wire::Settings& settings);

  FileIndex(store::Disk& job, const wire::Computation& computation);

  /// Nothing if the name lies elsewhere.
  std::optional<Answer> find(const std::string& name) const;

 private:
  /// A folder that is here in full has a second entry, which ends in a slash.
  std::map<std::string, Answer> answers_;
};

}  // namespace bellows::node
