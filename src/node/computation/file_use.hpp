#pragma once

#include <fcntl.h>

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "node/computation/file_index.hpp"
#include "node/computation/version.hpp"

namespace bellows::node {

/// The output of a command that popen() has started goes by this and the command's name.
inline constexpr const char* kPipePrefix = "popen:";

/// Whose code has opened a file.
enum class Opener : std::uint8_t {
  kOther,
  kShowsWrites,  ///< A library that writes only through the stand-ins.
  kKeepsPlaces,  ///< One that knows where its file stands, and lets the program count on nothing.
};

/// What the program has done with one name: in main(), or in one call of a kernel or the loop.
struct FileUse {
  std::set<Answer> answers;     ///< To its questions. A failure to open the file is one too.
  std::optional<Version> read;  ///< As it first was. To open a file for reading only is to read it.
  bool has_read_original = false;  ///< And not only the job's copy.
  bool is_listed = false;
  bool is_read_on = false;        ///< From where earlier code had left it. See LeftOpen.
  bool is_misplaced = false;      ///< The same for a write. See Logs.
  bool is_stray = false;          ///< See Logs::take_stray().
  bool is_too_late = false;       ///< See Turns::was_taken_early().
  bool is_a_childs = false;       ///< See children::take_lost().
  bool is_the_originals = false;  ///< See kOriginalVariable.
  /// The openings for reading only, less those that are known to have been closed unread.
  int readers = 0;

  /// As it was when it was opened for both reading and writing, which does not tell a deck from a
  /// log. Fortran opens every file so, unless it is told otherwise.
  std::optional<Version> opened_both_ways;
  bool shows_writes = false;  ///< The code that did so writes only through the stand-ins.
  std::optional<std::uint64_t> first_hash;  ///< Of its bytes then. Only as the job is created.

  bool is_made = false;  ///< From nothing, before it was read.
  bool is_written = false;
  bool is_removed = false;  ///< And not written again.
  bool is_mixed = false;    ///< Written after it was read, or read back through the same opening.
  bool has_spoilt_copy = false;  ///< Its writes have gone to a private copy.

  // Only as main() is described.
  std::optional<Answer> first_answer;  ///< The last from before the program changed the file.
  bool is_replaced = false;            ///< Emptied, removed or renamed over, or so it was meant.
  bool is_written_by_library = false;  ///< By one of Opener::kKeepsPlaces.
  bool is_compressed = false;  ///< Written by zlib, whose stream no other process can go on with.

  // And not by main() itself. See ForkedReads.
  bool is_read_by_worker = false;
  bool is_written_by_worker = false;
  bool is_mapped = false;

  bool is_on_first_thread = false;
};
using FileUses = std::map<std::string, FileUse>;

/// Whether nothing that was in a file before can be read through an opening with these flags.
inline bool only_writes(int flags) {
  return (flags & O_ACCMODE) == O_WRONLY || (flags & (O_TRUNC | O_EXCL)) != 0 ||
         (flags & O_TMPFILE) == O_TMPFILE;
}

}  // namespace bellows::node
