#pragma once

#include <unistd.h>

#include <cstdint>
#include <functional>
#include <list>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "node/computation/children.hpp"
#include "node/computation/first_main.hpp"
#include "node/computation/remakes.hpp"
#include "store/disk/disk.hpp"
#include "wire/job.pb.h"

namespace bellows::node {

/// The commands that main() starts. They may clear the way for its outputs, as `rm -rf out; mkdir
/// out` does, and a later main() would lose the job's work by that. So it is only told how they
/// first ended, unless it misses something that they made, as on another machine's own disk.
/// An amendment's also runs those whose sources have changed.
/// Whatever it does run is confined: see children.hpp. Thread-safe.
class Commands {
 public:
  /// Has every main() run those whose first word `is_declared`.
  static void forget(wire::MainFiles& found,
                     const std::function<bool(const std::string&)>& is_declared);
  /// Once, when the process that has described it has ended. Throws Error.
  static void write(store::Disk& job, const wire::Computation& computation);

  /// `folder` is the computation's, as a whole path, or empty.
  Commands(const std::string& folder, bool is_amended, FirstMain& main, Outputs& outputs);

  /// As system() does, for main(). Ends the process if the command can be neither run nor left out.
  int run(const std::string& text, int (*system)(const char*));
  /// The first main() is about to use a file, which a command may have made without naming it.
  void note_use(const std::string& name);
  /// `gone` are the files that main() has read, and that are no longer there.
  void describe(wire::MainFiles& found, const std::set<std::string>& gone);
  /// After an amendment's main(). Throws Error if a command has been left out, though the input
  /// that it makes is now made in other steps.
  void refuse_new_recipes();
  /// For each file that a later main() has read. Throws Error if it is a command's scratch file:
  /// the job has no copy of that, and nodes that made it again would spoil each other's.
  void refuse_scratch(const std::string& name) const;

 private:
  struct Run {
    wire::MainFiles::Command command;
    std::int64_t began_ns = 0;
    std::int64_t ended_ns = 0;
  };

  using System = int (*)(const char*);
  enum class Need : std::uint8_t { kNone, kPerhaps, kForNewSource };

  int start(const std::string& text, System system, children::Errand errand);
  Run perform(const std::string& text, System system, const wire::MainFiles::Command* first);
  void note_made(Run& run, const std::string& path) const;
  bool may_lead_to_a_file(const wire::MainFiles::Command& first) const;
  const wire::MainFiles::Command* record_of_next(const std::string& text);
  FirstMain& try_out(const std::string& text, System system);
  std::set<std::string> reads_of_trial(const std::string& text, System system);
  Need need_of_amendment(const wire::MainFiles::Command& first, System system);
  void refuse_to_repeat_a_part(const wire::MainFiles::Command& first);
  void refuse_to_build_on_old_work(const wire::MainFiles::Command& first, System system);
  bool is_source_of_a_later_command(const wire::MainFiles::Command& first,
                                    const std::string& name) const;
  bool has_fresh_deck(const wire::MainFiles::Command& first) const;
  bool has_work_begun_anew(const wire::MainFiles::Command& first) const;
  bool misses_its_work(const wire::MainFiles::Command& first) const;

  FirstMain& main_;
  Outputs& outputs_;
  const pid_t process_ = getpid();  ///< A forked copy is confined already.
  wire::MainFiles first_;           ///< Constant.
  const std::int64_t recorded_ns_;
  Remakes remakes_;
  std::mutex mutex_;
  std::list<FirstMain> trials_;  ///< A child may outlast its command.
  std::vector<Run> own_;
};

}  // namespace bellows::node
