#pragma once

#include <fcntl.h>

#include <map>
#include <optional>
#include <set>
#include <string>

#include "node/computation/file_index.hpp"
#include "node/computation/version.hpp"

namespace bellows::node {

/// What the program has done with one name: in main(), or in one call of a kernel or the loop.
struct FileUse {
  std::set<Answer> answers;        ///< To its questions. A failure to open the file is one too.
  std::optional<Version> read;     ///< As it first was. To open a file for reading is to read it.
  bool has_read_original = false;  ///< And not only the job's copy.
  bool is_listed = false;
  bool is_read_on = false;         ///< From where earlier code had left it. See LeftOpen.
  bool is_read_by_worker = false;  ///< And not by main() itself. See ForkedReads.
  bool is_on_first_thread = false;

  // Only of scratch.
  bool is_changed = false;
  bool is_made = false;       ///< From nothing.
  bool is_left_open = false;  ///< For writing.
};

using FileUses = std::map<std::string, FileUse>;

/// Whether nothing that was in a file before can be read through an opening with these flags.
inline bool only_writes(int flags) {
  return (flags & O_ACCMODE) == O_WRONLY || (flags & (O_TRUNC | O_EXCL)) != 0 ||
         (flags & O_TMPFILE) == O_TMPFILE;
}

}  // namespace bellows::node
