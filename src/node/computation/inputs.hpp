#pragma once

#include <atomic>
#include <cstdio>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "node/computation/caller.hpp"
#include "node/computation/fence_rules.hpp"
#include "node/computation/file_use.hpp"
#include "node/computation/forked_reads.hpp"
#include "node/computation/kept_inputs.hpp"
#include "node/computation/left_open.hpp"
#include "node/computation/listings.hpp"

namespace bellows::node {

/// Set for a program that `bellows` starts, to the folder in which the job keeps its copies of
/// input files, each under its whole path. It is empty while the job is being created.
inline constexpr const char* kKeptInputsVariable = "BELLOWS_KEPT_INPUTS";

/// Records what the program reads, as the stand-ins and the filters report it. It judges nothing:
/// main_files.hpp does that for main(), and InputWatch for all that comes later.
///
/// A `path` is relative to the descriptor `folder`. Reports leave errno as it was. Thread-safe.
class Inputs {
 public:
  /// Null in a process that `bellows` did not start, and while this thread is at work in here.
  static Inputs* of_process();
  /// For the code after run(), which gets the real files.
  static void switch_off();

  const KeptInputs& kept() const { return kept_; }
  Listings& listings() { return listings_; }
  LeftOpen& left_open() { return left_open_; }

  // ---- Reports

  struct Opened {
    int folder;
    const char* path;
    int flags;
    int descriptor;
    FILE* stream;  ///< Or null.
    /// By a library that knows where its file stands, and lets the program count on nothing.
    bool keeps_places;
  };
  /// Gives false for an input that has changed since this node was let in, and may not be read.
  bool opened(const Opened& file);
  void could_not_open(int folder, const char* path, int flags, int error);
  void duplicated(int descriptor, int copy);
  void asked(int folder, const char* path, bool is_found, bool sees_size = false);
  /// A question that a copy has answered, as it always will.
  void found_copy(int folder, const char* path);
  /// In place of readdir(), unless it gives nothing.
  std::optional<const void*> next_entry(int folder);
  /// The C library lists that folder by itself, if it is one.
  void walking(const char* path);
  /// A call has passed the stand-ins by, and so has met the original.
  void caught(fence::ReadingCall::Kind kind, int folder, const char* path);
  /// The fence has let that through, and it has worked. `outcome` is what the call gave.
  void changed(const fence::Change& change, bool existed, long outcome);
  /// The same for a renaming or a hard link.
  void named_anew(const fence::Change& source, const fence::Change& change);
  /// Null unless the job has a copy, or main() has come to one by following this name.
  const RealName* real_name(int folder, const char* path) const;
  /// The program asks where a name leads.
  void following(int folder, const char* path);
  /// A call has failed with `error`, through no fault of the program's. That may carry on with a
  /// default, as HDF5 does with zeros, so this process can no longer be trusted.
  void could_not_read(int folder, const char* path, int error);
  /// The file is absent or forbidden. That comes to the same if it is an input.
  void could_not_reach(int folder, const char* path, int error);
  /// A library that the program has used and is about to close would otherwise go unseen.
  void closing_library(const char* path);

  // ---- What has been reported

  bool is_in_main() const { return is_in_main_; }
  /// Whether a seek on this thread is one that LeftOpen has to hear of.
  bool may_place() const;
  /// main() has called run(), and its thread is the runtime's from now on. Throws Error.
  void end_main();
  void begin_iteration();

  FileUses uses_by_main();
  std::set<std::string> followed_by_main();
  /// After main(): whether that has left it in TMPDIR.
  bool is_mains_scratch(const std::string& name) const { return mains_scratch_.contains(name); }

  /// The inputs of which this process has no copy, as main() found them. They are set once.
  void set_not_kept(std::map<std::string, Version> inputs);
  std::map<std::string, Version> not_kept();

  /// Since the last time: by the call that this thread is in, and by the program's own threads.
  FileUses take_uses_by_call();
  FileUses take_uses_by_threads();
  bool may_have_uses_by_threads() const { return has_uses_by_threads_; }

  /// Those of could_not_read(), each with its error.
  std::map<std::string, int> unreadable();
  bool has_unreadable() const { return has_unreadable_; }
  std::vector<std::string> closed_libraries();

 private:
  explicit Inputs(const std::string& kept_folder);

  /// Nothing if the call is not the program's, or the file is the machine's or this process's own.
  std::optional<std::string> counted_name(int folder, const char* path) const;
  template <class Edit>
  void note(const std::string& name, const Edit& edit);
  void note_forked_reads();
  std::optional<Version> find_not_kept(const std::string& name);

  const KeptInputs kept_;
  Listings listings_;
  LeftOpen left_open_;
  ForkedReads forked_reads_;
  const pid_t process_;
  std::set<std::string> mains_scratch_;  ///< Constant once main() has ended.

  std::atomic<bool> is_in_main_ = true;
  // For a look with no lock.
  std::atomic<bool> has_uses_by_threads_ = false;
  std::atomic<bool> has_unreadable_ = false;

  std::mutex mutex_;  ///< No file is touched under it.
  FileUses uses_by_main_;
  FileUses uses_by_threads_;
  std::set<std::string> followed_by_main_;
  std::map<std::string, Version> not_kept_;
  std::map<std::string, int> unreadable_;
  std::set<std::string> closed_libraries_;
};

}  // namespace bellows::node
