#pragma once

#include <sys/stat.h>

#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "node/computation/call_filter.hpp"
#include "node/computation/caller.hpp"
#include "node/computation/closing_work.hpp"
#include "node/computation/commands.hpp"
#include "node/computation/epilogue.hpp"
#include "node/computation/file_use.hpp"
#include "node/computation/first_main.hpp"
#include "node/computation/forked_reads.hpp"
#include "node/computation/kept_inputs.hpp"
#include "node/computation/left_open.hpp"
#include "node/computation/logs.hpp"
#include "node/computation/outputs.hpp"
#include "node/computation/retries.hpp"
#include "node/computation/streams.hpp"
#include "node/computation/turns.hpp"

namespace bellows::node {

/// Set for a program that `bellows` starts, to the folder in which the job keeps its copies of
/// input files, each under its whole path. It is empty while the job is being created.
inline constexpr const char* kKeptInputsVariable = "BELLOWS_KEPT_INPUTS";
/// Set for a copy of a job that has not been amended, to the original, whose files it must spare.
inline constexpr const char* kOriginalVariable = "BELLOWS_ORIGINAL";

/// Records what the program does with files, as the stand-ins and the filter report it. It judges
/// nothing: main_files.hpp does that for main(), and InputWatch for all that comes later.
///
/// A `path` is relative to the descriptor `folder`. Reports leave errno as it was. Thread-safe.
class Inputs {
 public:
  /// Null in a process that `bellows` did not start, and while this thread is at work in here.
  static Inputs* of_process();

  KeptInputs& kept() { return kept_; }
  Streams& streams() { return streams_; }
  Outputs& outputs() { return outputs_; }
  FirstMain& first_main() { return first_main_; }
  Commands& commands() { return commands_; }
  LeftOpen& left_open() { return left_open_; }
  Logs& logs() { return logs_; }
  Retries& retries() { return retries_; }
  Turns& turns() { return turns_; }

  // ---- Reports

  /// Gives the path to open: the job's copy, a draft, or else `path` itself.
  const char* opening(int folder, const char* path, int flags);
  struct Opened {
    int folder;
    const char* path;
    int flags;
    int descriptor;
    FILE* stream;  ///< Or null.
    Opener opener;
  };
  /// Gives false for an input that has changed since this node was let in, and may not be read.
  bool opened(const Opened& file);
  void could_not_open(int folder, const char* path, int flags, int error);
  void duplicated(int descriptor, int copy);
  /// A stream has been made for an open descriptor.
  void wrapped(FILE* stream);
  /// See Turns::was_taken_early().
  void writing_too_late(const std::string& name);
  void compressing(const char* path);
  /// It is mapped so that stores reach the file.
  void mapping(int descriptor);
  void reading(int descriptor);
  void writing(int descriptor);
  /// False if the call is to be left out.
  bool truncating(int descriptor, off_t size);
  void closing(FILE* stream);

  /// What main() is to ask about in place of `path`, to get the job's first answer. Or null.
  const char* asking(int folder, const char* path);
  void asked(int folder, const char* path, bool is_found, bool sees_size = false);
  /// A question that a copy or a draft has answered, as it always will.
  void found_copy(int folder, const char* path);
  void listing(int folder, const char* path);
  /// Before the program makes or writes a file or a folder. Gives true if it has been told that
  /// there is none, and so must not hear otherwise.
  bool making(int folder, const char* path, bool is_afresh);
  /// It has made one under a name that nobody else has.
  void made_scratch(const char* path);
  /// Before it removes one. Gives the outcome, as errno or zero, if that is not to be done.
  std::optional<int> removing(int folder, const char* path);
  /// Before it renames another over it. False if that is not to be done.
  bool replacing(int folder, const char* path);
  void removed(int folder, const char* path);
  /// Whether a removal, a renaming or a command there is only to seem to succeed: see Epilogue.
  bool is_left_out(int folder, const char* path, bool changes = true);
  /// The same for a command, unless run() has yet to return.
  static bool leaves_out_closing_command();
  /// Before a file is read, or renamed in earnest. For any code.
  void taking(int folder, const char* path);
  /// A command may make a folder that the program has just missed. Fortran has no other way.
  /// If that was there already, the command's failure means nothing, and this gives zero.
  int run_command(const char* command, int (*system)(const char*));

  /// Null unless the job has a copy, or main() has come to one by following this name.
  const RealName* real_name(int folder, const char* path);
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
  /// Whether main() has started this process.
  bool is_child() const;
  static bool is_the_program();
  bool confines_children() const;
  ForkedReads& forked_reads() { return forked_reads_; }
  /// Whether a seek on this thread is one that LeftOpen has to hear of.
  bool may_place() const;
  /// main() has called run(), and its thread is the runtime's from now on.
  void end_main();
  void begin_iteration(Step first_step);
  /// run() is about to return. Only the process that has finished the job has a `wait_for_others`.
  void end_run(int exit_code, std::function<void()> wait_for_others);
  /// The program ends this process.
  static void exiting();
  /// Before exec(). A process that only rehearses the code after run() ends instead.
  static void becoming_another_program();
  FileUses uses_by_main();
  std::set<std::string> followed_by_main();
  std::int64_t began_ns() const { return began_ns_; }

  /// The inputs of which this process has no copy, as main() found them. They are set once.
  void set_not_kept(std::map<std::string, Version> inputs);
  std::map<std::string, Version> not_kept();

  /// Since the last time: by the call that this thread is in, and by the program's own threads.
  FileUses take_uses_by_call();
  FileUses take_uses_by_threads();
  bool may_have_uses_by_threads() const {
    return has_uses_by_threads_ || call_filter::has_caught();
  }

  /// Those of could_not_read(), each with its error.
  std::map<std::string, int> unreadable();
  bool has_unreadable() const { return has_unreadable_; }
  std::vector<std::string> closed_libraries();

 private:
  using Inode = std::pair<dev_t, ino_t>;
  struct OpenBothWays {
    std::string name;
    bool is_copy = false;
    bool is_written = false;  ///< Since it was last opened.
  };

  /// `folder` is the computation's, or the one's before it while an amendment is described.
  Inputs(const std::string& kept_folder, const std::string& folder);
  void note_first_answer(const std::string& name);
  void note_opened(const std::string& name, const Opened& file, const struct stat& status);
  void note_forked_reads();
  void leave_drafts();
  std::map<std::string, std::string> late_lines();
  void note_late_reading(const std::string& name);
  void hand_in_late_lines();
  /// Before a change after main(): whether it is left out, and stops the job, for being a copy's.
  bool spares_original(const std::string& name);
  bool leaves_out(const std::string& name, bool changes);
  /// Nothing if the call is not the program's, or the file is the machine's.
  std::optional<std::string> counted_name(int folder, const char* path) const;
  template <class Edit>
  void note(const std::string& name, const Edit& edit);
  void note_both_ways(const std::string& name, const Opened& file, const struct stat& status);
  void spare_contents(int descriptor, const std::string& name, const struct stat& status);
  void note_written(const std::string& name, bool is_afresh);
  void note_stream(const Streams::Stream& stream, Streams::Event event);
  void note_caught(const call_filter::Call& call, FileUses& uses);
  std::optional<Version> find_not_kept(const std::string& name);

  const bool is_plain_;  ///< The job has no copies yet.
  const bool has_original_;
  const std::string sink_;  ///< A file in memory, for what is then written.
  const std::int64_t began_ns_;
  KeptInputs kept_;
  Outputs outputs_;
  Streams streams_;
  LeftOpen left_open_;
  FirstMain first_main_;
  Commands commands_;
  Logs logs_;
  Retries retries_{outputs_};
  Turns turns_{outputs_, logs_, retries_, !has_original_};
  Epilogue epilogue_;
  std::optional<std::map<std::string, std::string>> lines_before_reading_;
  const ClosingWork closing_work_;
  std::optional<std::shared_ptr<void>> claim_;  ///< On that.
  std::atomic<bool> has_closing_effect_ = false;
  ForkedReads forked_reads_;
  const pid_t process_;
  std::atomic<bool> has_left_drafts_ = false;
  std::atomic<bool> is_in_main_ = true;

  // For a look with no lock.
  std::atomic<bool> has_open_both_ways_ = false;
  std::atomic<bool> has_uses_by_threads_ = false;
  std::atomic<bool> has_unreadable_ = false;

  std::mutex mutex_;  ///< No file is touched under it.
  FileUses uses_by_main_;
  FileUses uses_by_threads_;
  /// What each thread has made afresh. A thread's uses are judged at any moment, so there is no
  /// waiting to see that it removes the file again.
  std::set<std::pair<pid_t, std::string>> scratch_of_threads_;
  std::set<std::string> followed_by_main_;
  std::map<Inode, std::string> written_by_main_;
  std::map<Inode, OpenBothWays> open_both_ways_;  ///< They may have been closed since.
  std::map<std::string, Version> not_kept_;
  std::map<std::string, int> unreadable_;
  std::set<std::string> closed_libraries_;
};

}  // namespace bellows::node
