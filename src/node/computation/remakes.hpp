#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <set>
#include <string>

#include "node/computation/first_main.hpp"
#include "node/computation/outputs.hpp"
#include "wire/job.pb.h"

namespace bellows::node {

/// Judges whether an amendment needs the files that a command of main() has made to be made anew.
/// It goes by their times, as `make` does. Thread-safe.
class Remakes {
 public:
  using Command = wire::MainFiles::Command;

  /// Lets the next amendment tell an edit from a mere chmod. Call it in the working folder.
  static void note_sources(store::Disk& job, const wire::Computation& computation);

  /// `folder` is the earlier computation's, which took its inputs at `recorded_ns`.
  Remakes(std::string folder, std::int64_t recorded_ns, FirstMain& main, Outputs& outputs);

  /// Whether any of these, which the command names or reads, is other than when it last ran.
  bool has_new_source(const Command& command, const std::set<std::string>& sources);
  /// Whether this amendment, or one that came to nothing, has written over an input that it made.
  bool is_undone(const Command& command) const;
  /// Whether the user has edited one of those, which is then meant to stay so. Ends the process if
  /// a source has been edited since.
  bool is_overruled(const Command& command) const;
  /// Whether this amendment has written it.
  bool is_fresh(const std::string& name) const;
  /// The names of the job's inputs that it has made.
  std::set<std::string> inputs_of(const Command& command) const;

  /// Around each run, so that its work is never taken for the user's.
  void begin(const std::set<std::string>& inputs) const;
  void end(const std::set<std::string>& inputs) const;

 private:
  bool is_remade(const std::string& name) const;
  std::optional<std::uint64_t> noted_fingerprint_of(const std::string& source) const;
  bool is_new(const std::string& source) const;
  bool is_as_kept(const std::string& name) const;

  const std::string folder_;
  const std::int64_t recorded_ns_;
  const std::int64_t began_ns_;
  FirstMain& main_;
  Outputs& outputs_;
  std::atomic<std::int64_t> last_edit_ns_ = 0;    ///< Of any source so far: commands form chains.
  std::atomic<bool> has_changed_source_ = false;  ///< A temporary one only seems new.
};

}  // namespace bellows::node
