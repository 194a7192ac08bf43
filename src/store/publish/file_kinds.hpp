#pragma once

#include <cstdint>
#include <string>
#include <unordered_map>

#include "wire/record.pb.h"

namespace bellows::store {

/// What each name among a program's files stands for: a log, a file that is replaced, or a folder.
/// It never changes, or a record could not be published a second time without harm.
class FileKinds {
 public:
  /// Gives the reason to refuse the record, or else nothing, having noted its name.
  std::string admit(const wire::Event& record);

 private:
  enum class Kind : std::uint8_t { kLog, kReplaced, kFolder };

  /// By the name's hash, since there may be a file for each tile and superstep.
  std::unordered_map<std::uint64_t, Kind> kinds_;
};

}  // namespace bellows::store
