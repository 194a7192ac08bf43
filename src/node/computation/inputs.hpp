#pragma once

#include <sys/stat.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "node/computation/first_answers.hpp"
#include "node/computation/real_names.hpp"
#include "wire/job.pb.h"

namespace bellows::node {

/// Set for a program that `bellows` starts, to the folder in which the job keeps its copies of
/// input files, each under its whole path. It is empty while the job is being created.
inline constexpr const char* kKeptInputsVariable = "BELLOWS_KEPT_INPUTS";

/// What tells that a file has changed, without reading it.
struct Version {
  std::uint64_t size = 0;
  std::int64_t modified_ns = 0;
  /// Of the inode and the time of its last change, which nobody can put back. But it also differs
  /// after a chmod, and between copies, so it only tells when the bytes must be read.
  std::uint64_t stamp = 0;

  bool operator==(const Version&) const = default;
  bool looks_like(const Version& other) const {
    return size == other.size && modified_ns == other.modified_ns;
  }
};
/// Of a file that was not there to be opened.
inline constexpr Version kAbsent{.modified_ns = -1};
/// Of one for which the program has only asked.
inline constexpr Version kFound{.modified_ns = -2};
inline constexpr Version kNotFound{.modified_ns = -3};
/// Of one that it was not allowed to read.
inline constexpr Version kDenied{.modified_ns = -4};
inline bool is_missed(const Version& version) {
  return version == kAbsent || version == kDenied;
}
inline bool is_only_asked_for(const Version& version) {
  return version == kFound || version == kNotFound;
}

Version version_of(const struct stat& status);
Version version_of(const std::string& name);

/// Gives a copy the time of its original, if the file system lets it.
void set_modified(const std::string& name, std::int64_t modified_ns);

/// Of all of an input's bytes if it is small enough to be kept, and otherwise of a sample.
std::uint64_t hash_of_input(std::string_view bytes, bool is_whole);
inline constexpr std::uint64_t kMaxKeptFileBytes = std::uint64_t{64} << 20;
/// That, for a file that may or may not come to be kept. Throws Error.
std::uint64_t hash_of_file(const std::string& path);

bool is_input(const std::string& name, const wire::Computation& job);

/// The calls that this thread makes meanwhile are not the program's.
class Inside {
 public:
  Inside();
  Inside(const Inside&) = delete;
  Inside& operator=(const Inside&) = delete;
  ~Inside();

 private:
  bool was_;
};

/// Whose code a thread runs. One that the program starts goes on with the work of its parent.
enum class Work : std::uint8_t { kRuntime, kMain, kLoop, kKernel };
Work own_work();
void set_own_work(Work work);

/// After a run of a kernel whose result is not used. See Inputs::take_opened_here().
void forget_opened_here();

/// The files that the program opens, as file_calls.cpp reports them. Those that the job keeps are
/// read from its copies, so an edit to the original changes nothing. Thread-safe.
class Inputs {
 public:
  /// Null in a process that `bellows` did not start, and while this thread is at work in here.
  static Inputs* of_process();

  /// The copy to use in place of `path`, which is relative to the descriptor `folder`. Or else
  /// `path` itself.
  const char* substitute(int folder, const char* path) const;

  /// The same for open(). What the loop writes to a private copy would be lost.
  const char* substitute(int folder, const char* path, int flags) const;

  /// Null unless the job has a copy, or main() has come to one by following this name.
  const RealName* real_name(int folder, const char* path) const;
  /// The program asks where a name leads.
  void following(int folder, const char* path);
  /// Those of main()'s that lead to a kept input, and are not inputs themselves.
  std::vector<std::string> followed_to_inputs();

  /// Takes note of a file that has just been opened with `flags`. Gives false if it is an input
  /// that has changed since this node was let in, which the program must then not read. `caller` is
  /// an address in the code that opened it.
  bool opened(int folder, const char* path, int flags, int descriptor, const void* caller);

  bool is_in_main() const { return is_noting_; }
  /// main() has asked for a file, and this is the truth. Gives what it is to hear.
  Answer answer_main(int folder, const char* path, const Answer& truth);
  bool has_first_answers() const { return first_answers_.are_within_reach(); }
  /// Gives what the job first heard of a file, if it has had another answer than this.
  using Recall = std::function<std::optional<Answer>(const std::string& name, bool exists)>;
  void recall_with(Recall recall);
  /// A kernel, or a thread of the program's, has asked. It may keep the answer, so its first
  /// question gets what the job first heard: for each thread of kernels, and once for all others.
  std::optional<Answer> answer_first_question(const std::string& name, bool exists);
  /// The program is about to make, write or remove a file. See FirstAnswers.
  void changing(int folder, const char* path);

  /// The program has asked for a file, or failed to open it and may have carried on without.
  /// `outcome` is one of the four constants. Gives the file's name, if it counts as a kernel's.
  std::optional<std::string> looked_for(int folder, const char* path, const Version& outcome);
  /// This thread's kernel has not. Its node may lack a mount, which is no standard for others.
  void forget_missed();

  /// A call has failed with `error`, through no fault of the program's. That may carry on with a
  /// default, as HDF5 does with zeros, so this process can no longer be trusted. With an empty
  /// `path`, `folder` is the file.
  void could_not_read(int folder, const char* path, int error);
  /// The file is absent or forbidden. That comes to the same if it is an input.
  void could_not_reach(int folder, const char* path, int error);
  /// Those files, each with its error.
  std::map<std::string, int> unreadable();

  /// Anyone is about to change a file. If that is the job's copy, the original takes its place.
  void writing(int descriptor);

  /// Anyone is about to move in a file, which is then no log whose lines all go at the end.
  void seeking(int descriptor);

  /// A kernel or the loop is about to read. Fortran opens logs just as it does decks, so one that
  /// it opens that late counts only from then on.
  void reading(int descriptor);

  /// A library that main() has used and is about to close would otherwise go unseen.
  void closing_library(const char* path);
  std::vector<std::string> closed_libraries();

  /// The files for which main() has asked, and whether each was there at first.
  std::map<std::string, bool> asked_by_main();
  /// Those of them that are fit to be first answers: main() has not touched or waited for them, and
  /// they are plain files or absent.
  std::map<std::string, Answer> steady_answers();

  /// The files that main() has so far read or found, and may not do without. What its other threads
  /// have opened by now is a matter of timing.
  std::vector<std::string> sought_by_main();
  /// Those of the job's that main() has not come upon here.
  std::vector<std::string> missed_by_main(const wire::Computation& job);
  /// Without those that it has opened for writing too, and has not been seen to read.
  std::vector<std::string> files_read();

  /// What is opened from now on is the runtime's business, unless a kernel or the loop opens it.
  void stop_noting();

  /// Adds to `found` the files that were written, and those that were read
  /// or that are inputs of `job`. That is null while the job is being created. Throws Error.
  void close(const wire::Computation* job, wire::Computation& found);

  /// Throws Error if an input that the job does not keep has changed since close().
  void check_unchanged() const;

  /// Those inputs, as main() found them, or else as they were at close().
  const std::map<std::string, Version>& not_kept() const { return not_kept_; }

  /// How often kernels or the loop have opened a file to read it, of which the job has no copy, or
  /// have found one unreadable.
  std::uint64_t late_openings() const { return late_openings_; }
  /// Those files since the last call, as they were when they were opened.
  std::map<std::string, Version> take_opened_late();
  /// The same, of those that this thread has opened or looked for, or any that the program started.
  std::map<std::string, Version> take_opened_here();

 private:
  struct Read {
    Version version;
    bool writable = false;
    bool has_been_read = false;               ///< Of a writable one, as is the next.
    std::optional<std::uint64_t> first_hash;  ///< Only as the job is created.
  };

  struct Unread {
    std::string name;
    ino_t inode = 0;
  };

  struct Copy {
    std::string name;  ///< The original's.
    bool is_empty = false;
  };

  explicit Inputs(const std::string& kept_folder);
  std::string place_of(const std::string& name) const;
  void note_here(const std::string& name, const Version& version);
  bool is_private(const std::string& name) const;
  void note_writable(int descriptor, const std::string& name);
  void note_rewriting(const Read& read, wire::Ingredient& input) const;
  void note_unreadable(const std::string& name, int error);
  void note_copy(int descriptor, const Copy& copy);
  void leave_copy(int descriptor);
  bool opened_late(const std::string& name, const Version& version, int flags);

  const bool is_plain_;                      ///< The job has no copies yet.
  std::map<std::string, std::string> kept_;  ///< From the original's name to the copy's.
  std::map<std::string, Version> not_kept_;  ///< Filled by close(), and constant afterwards.
  std::atomic<bool> is_noting_ = true;
  std::atomic<bool> is_closed_ = false;
  std::mutex mutex_;
  std::map<std::string, Read> read_;
  std::set<std::string> written_;
  std::map<int, std::string> writable_;  ///< Of `read_`, by descriptor. It may have been closed.
  std::set<std::string> met_by_main_;    ///< Those that its own thread has read or asked for.
  const FirstAnswers first_answers_;
  const std::map<std::string, RealName> real_names_;
  std::set<std::string> followed_;  ///< By main().
  std::map<std::string, Answer> asked_by_main_;
  std::set<std::string> asked_by_kernels_;
  std::set<std::string> asked_by_threads_;
  Recall recall_;
  std::set<std::string> changed_;        ///< Of those that were asked for.
  std::map<int, Copy> writable_copies_;  ///< By descriptor, which may have been closed since.
  std::atomic<std::uint64_t> writable_bits_ = 0;  ///< Those modulo 64, for a look with no lock.
  std::map<int, std::string> made_to_append_;     ///< By descriptor too, with the original's name.
  std::atomic<bool> has_made_to_append_ = false;
  std::set<std::string> closed_libraries_;
  std::map<std::string, Version> opened_late_;
  std::map<std::string, Version> opened_by_threads_;
  std::atomic<bool> have_threads_opened_ = false;
  std::map<int, Unread> unread_;  ///< By descriptor, which may have been closed since.
  std::map<std::string, int> unreadable_;
  std::atomic<std::uint64_t> late_openings_ = 0;
};

}  // namespace bellows::node
