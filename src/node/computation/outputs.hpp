#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <unordered_map>

#include "base/types.hpp"

namespace bellows::node {

/// The files and folders that the program makes or writes. It may ask whether those exist, as
/// before it adds to a log, and nodes rightly get different answers. So one that a process has both
/// written and asked for gets a mark in JOB, which tells the others.
///
/// Thread-safe. Nothing here throws.
class Outputs {
 public:
  /// By the computation's folder, as a whole path. If that is empty, no marks are made.
  explicit Outputs(std::string folder) : folder_(std::move(folder)) {}

  /// Before the file is touched, so that no node finds it without its mark.
  void writing(const std::string& name) { note(name, kWritten); }
  /// After a command of the program has written it.
  void written_by_command(const std::string& name);
  void asking(const std::string& name) { note(name, kAsked); }

  bool has(const std::string& name);

  /// From now on JOB lists what this process writes, by its path from the working folder.
  void keep_list();
  /// The files that any process has so listed, or the first few thousand, with their sizes now.
  std::map<std::string, std::uint64_t> listed() const;
  /// Whether this process has.
  bool has_listed(const std::string& name) { return (add_uses(name, 0) & kOnList) != 0; }
  const std::string& home() const { return home_; }

  /// This process opens it so that it can read what it writes, as a database does.
  void reading_back(const std::string& name) { add_uses(name, kReadBack); }
  bool is_read_back(const std::string& name) { return (add_uses(name, 0) & kReadBack) != 0; }

  /// The program writes some file once it has called run(). That outlasts an `amend`.
  void mark_as_writer();
  bool is_marked_as_writer() const;

  /// What any process has done with a file that it holds open. These outlast an `amend`.
  enum class Mark : std::uint8_t {
    kLog,
    kPlaced,
    kHeld,    ///< It has outlasted the iteration that opened it. With that one's first step.
    kJoined,  ///< Before the kernel that began it had returned. With its size then.
    kMade,    ///< These four are for Retries.
    kRemoved,
    kRemovedFolder,
    kReceived,
    kDump,        ///< A kernel leaves it open, but begins it each time.
    kAnswer,      ///< Of a command: see repeated_commands.hpp.
    kFilled,      ///< Kernels write into it without beginning it.
    kStale,       ///< It holds only what a Fortran unit's first record is to replace.
    kClosing,     ///< The code after run() adds to it in every process.
    kAhead,       ///< For Turns.
    kRemade,      ///< For Remakes.
    kListed,      ///< For listed().
    kIntroduced,  ///< For Retries.
    kFooter,      ///< With a hash of the shape of what kClosing counts.
  };
  static constexpr const char* kLastingFolder = "logs";
  /// Gives the marks of all that lay in the folder `from` to its new names too. May throw.
  void move_marks(const std::string& from, const std::string& to) const;
  void mark(const std::string& name, Mark mark);
  /// A text holds after its step, up to and including that of the next.
  void add_text(const std::string& name, Mark mark, Step step, const std::string& text) const;
  std::multimap<Step, std::string> texts(const std::string& name, Mark mark) const;
  std::optional<std::string> text_at(const std::string& name, Mark mark, Step step) const;
  void unmark(const std::string& name, Mark mark) const;
  bool is_marked(const std::string& name, Mark mark) const;
  void mark(const std::string& name, Mark mark, std::uint64_t number) const;
  /// A mark that JOB could not take is kept in memory. This tries again, now and then.
  void make_owed_marks() const;
  std::optional<std::uint64_t> number_of(const std::string& name, Mark mark) const;
  /// Keeps other processes waiting here, until the result is dropped. They go on without it after
  /// `patience`, since this one may have been paused, and get nothing.
  std::optional<std::shared_ptr<void>> lock(const std::string& name, Seconds patience) const;

 private:
  static constexpr std::uint8_t kWritten = 1;
  static constexpr std::uint8_t kAsked = 2;
  static constexpr std::uint8_t kMarked = kWritten | kAsked;
  static constexpr std::uint8_t kReadBack = 4;
  static constexpr std::uint8_t kOnList = 8;

  void note(const std::string& name, std::uint8_t use);
  void add_to_list(const std::string& name);
  /// Gives those that it had before.
  std::uint8_t add_uses(const std::string& name, std::uint8_t uses);
  std::string mark_of(const std::string& name) const;
  std::string mark_of(const std::string& name, Mark mark) const;
  bool write_mark(const std::string& name, Mark mark, std::uint64_t number) const;
  std::optional<std::uint64_t> owed(const std::string& name, Mark mark) const;
  void set_owed(const std::string& name, Mark mark, std::optional<std::uint64_t> number) const;
  void make(const std::filesystem::path& mark) const;

  const std::string folder_;
  std::string home_;  ///< Constant once the program runs.
  std::atomic<int> names_listed_ = 0;
  std::atomic<bool> is_writer_ = false;
  std::mutex mutex_;
  std::unordered_map<std::uint64_t, std::uint8_t> uses_;  ///< By the name's hash.
  mutable std::atomic<bool> owes_marks_ = false;
  mutable std::mutex owed_mutex_;
  mutable std::map<std::pair<std::string, Mark>, std::uint64_t> owed_;
  mutable Seconds next_try_ = 0;
};

}  // namespace bellows::node
