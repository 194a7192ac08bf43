#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/types.hpp"
#include "store/disk/disk.hpp"

namespace bellows::store {

/// A file that is not as the history says.
struct Flaw {
  enum class Kind : std::uint8_t {
    kBehind,   ///< It is sound, but not all has been published yet.
    kLonger,   ///< A log that has more bytes at its end.
    kChanged,  ///< Or cut short.
    kRemoved,  ///< Since it was published, or never copied.
    kLacking,  ///< Its last version is due, and there is no sound copy of that.
    kStray,    ///< See find_strays().
  };

  std::string name;
  Kind kind;
  Step step = 0;               ///< Of its last record.
  bool can_be_mended = false;  ///< From the history or JOB/staged.
};

struct InspectionTerms {
  bool is_running = false;   ///< Then a file that the job is at work on shows nothing.
  bool is_restored = false;  ///< Then strays are looked for.
  bool reads_all = true;     ///< Or else not the files that seem untouched.
  std::function<void()> on_headway = [] {};
};

/// Reads JOB/files against the history, less the versions whose loss was accepted. It changes
/// nothing. It may block, and throws Error when the disk fails.
std::vector<Flaw> inspect_files(Disk& job, const InspectionTerms& terms);

}  // namespace bellows::store
