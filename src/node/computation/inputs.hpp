#pragma once

#include <sys/stat.h>

#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "wire/job.pb.h"

namespace bellows::node {

/// Set for a program that `bellows` starts, to the folder in which the job keeps its copies of
/// input files, each under its whole path. It is empty while the job is being created.
inline constexpr const char* kKeptInputsVariable = "BELLOWS_KEPT_INPUTS";

/// What tells that a file has changed, without reading it.
struct Version {
  std::uint64_t size = 0;
  std::int64_t modified_ns = 0;

  bool operator==(const Version&) const = default;
};
Version version_of(const struct stat& status);
/// Of a file that was not there to be opened.
inline constexpr Version kAbsent{.modified_ns = -1};

/// Of all of an input's bytes if it is small enough to be kept, and otherwise of a sample.
std::uint64_t hash_of_input(std::string_view bytes, bool is_whole);
inline constexpr std::uint64_t kMaxKeptFileBytes = std::uint64_t{64} << 20;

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

/// The files that the program opens, as file_calls.cpp reports them. Those that the job keeps are
/// read from its copies, so an edit to the original changes nothing. Thread-safe.
class Inputs {
 public:
  /// Null in a process that `bellows` did not start, and while this thread is at work in here.
  static Inputs* of_process();

  /// The copy to use in place of `path`, which is relative to the descriptor `folder`. Or else
  /// `path` itself.
  const char* substitute(int folder, const char* path) const;

  /// Takes note of a file that has just been opened with `flags`. Gives false if it is an input
  /// that has changed since this node was let in, which the program must then not read. `caller` is
  /// an address in the code that opened it.
  bool opened(int folder, const char* path, int flags, int descriptor, const void* caller);

  /// There was no such file to open. A kernel may have carried on without it.
  void missed(int folder, const char* path);
  /// This thread's kernel has not. Its node may lack a mount, which is no standard for others.
  static void forget_missed();

  /// A kernel or the loop is about to read. Fortran opens logs just as it does decks, so one that
  /// it opens that late counts only from then on.
  void reading(int descriptor);

  /// A library that main() has used and is about to close would otherwise go unseen.
  void closing_library(const char* path);
  std::vector<std::string> closed_libraries();

  /// What is opened from now on is the runtime's business, unless a kernel or the loop opens it.
  void stop_noting() { is_noting_ = false; }

  /// Adds to `found` the files that were written, and those that were read
  /// or that are inputs of `job`. That is null while the job is being created. Throws Error.
  void close(const wire::Computation* job, wire::Computation& found);

  /// Throws Error if an input that the job does not keep has changed since close().
  void check_unchanged() const;

  /// Those inputs, as they were at close().
  const std::map<std::string, Version>& not_kept() const { return not_kept_; }

  /// How often kernels or the loop have opened a file to read it, of which the job has no copy.
  std::uint64_t late_openings() const { return late_openings_; }
  /// Those files since the last call, as they were when they were opened.
  std::map<std::string, Version> take_opened_late();
  /// The same, of those that this thread has opened or missed.
  static std::map<std::string, Version> take_opened_here();

 private:
  struct Read {
    Version version;
    bool writable = false;
  };

  struct Unread {
    std::string name;
    ino_t inode = 0;
  };

  explicit Inputs(const std::string& kept_folder);
  std::string place_of(const std::string& name) const;
  void leave_empty_copies();
  bool opened_late(const std::string& name, const Version& version, int flags);

  std::map<std::string, std::string> kept_;  ///< From the original's name to the copy's.
  std::map<std::string, Version> not_kept_;  ///< Filled by close(), and constant afterwards.
  std::atomic<bool> is_noting_ = true;
  std::atomic<bool> is_closed_ = false;
  std::mutex mutex_;
  std::map<std::string, Read> read_;
  std::set<std::string> written_;
  std::map<int, std::string> empty_copies_;  ///< Opened for writing too; by descriptor.
  std::set<std::string> closed_libraries_;
  std::map<std::string, Version> opened_late_;
  std::map<int, Unread> unread_;  ///< By descriptor, which may have been closed since.
  std::atomic<std::uint64_t> late_openings_ = 0;
};

}  // namespace bellows::node
