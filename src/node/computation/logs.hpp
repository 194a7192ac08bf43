#pragma once

#include <sys/stat.h>

#include <atomic>
#include <cstdio>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/types.hpp"
#include "node/computation/descriptor_hint.hpp"
#include "node/computation/first_main.hpp"
#include "node/computation/outputs.hpp"
#include "node/computation/sequels.hpp"

namespace bellows::node {

/// The files that the program has open for writing, and that other processes of the job may write
/// too. Each process has a position of its own. So what one writes at the end, as it knows the
/// file, is made to go to the true end, and only a place that it has chosen is taken at its word,
/// for as long as Placing says.
///
/// Any thread may report, since libraries empty their buffers as the process ends. Thread-safe.
class Logs {
 public:
  Logs(Outputs& outputs, FirstMain& first_main) : outputs_(outputs), first_main_(first_main) {}

  /// After run(): whether this opening is only another process's turn at a log, and must not empty
  /// it. The program then opens /dev/null, and opened() puts the log in its place.
  bool is_resumed(const std::string& name, int flags);
  void opened(int descriptor, const std::string& name, int flags, FILE* stream);
  void duplicated(int descriptor, int copy);
  void wrapped(FILE* stream);
  bool has(int descriptor) { return hold(descriptor).first != nullptr; }
  bool may_have(int descriptor) const { return hint_.may_contain(descriptor); }
  /// Whether kernels write into it, so that no draft of the loop's is all of it.
  bool is_filled_by_kernels(const std::string& name) const {
    return outputs_.is_marked(name, Outputs::Mark::kFilled);
  }
  /// How far before its end a unit stands, while it has gone back within a record.
  std::optional<off_t> bytes_behind(int descriptor);
  void remove(int descriptor);
  /// The original has taken the place of the job's copy.
  void switched(int descriptor);

  /// Before the call. `stream` is null unless the call is one of stdio's. Gives what to add to the
  /// offset, since a unit that goes back for a record's length reckons without other processes.
  off_t seeking(int descriptor, off_t offset, int whence, FILE* stream);
  /// The program asks stdio where the file stands.
  void telling(int descriptor);
  /// Gives the name of a file that Fortran thereby begins afresh.
  std::optional<std::string> writing(int descriptor, bool is_swallowed);
  void wrote(int descriptor, ssize_t bytes);
  /// False if the call is to be left out, since it would only cut off what others have added.
  bool truncating(int descriptor, off_t size);
  /// A descriptor that pwrite() can use in its place, and that the caller then closes. Or nothing.
  std::optional<int> for_chosen_place(int descriptor);

  /// Fortran's statements. Its library seeks when it need not, and skips a seek when it can.
  enum class Statement : std::uint8_t { kWriteOn, kWriteAt, kRewind, kSeekEnd };
  void unit_does(int descriptor, Statement statement);
  void unit_goes_back(int descriptor);
  /// After ENDFILE, a BACKSPACE goes back over no record.
  void unit_is_past_end(int descriptor, bool is_so);
  /// Its OPEN does not append.
  void unit_is_at_start(int descriptor);
  enum class Connection : std::uint8_t {
    kByWrite,  ///< That has found the unit closed.
    kPlain,    ///< By an OPEN that differs from that only in its file.
    kSpecial,
  };
  void unit_opened(int descriptor, int unit, Connection connection);
  /// The file that the iterations before this one have left plainly open on that unit.
  std::optional<std::string> path_of_unit(int unit) const;
  /// The same, before it is opened here.
  std::optional<std::string> inherit_unit(int unit);
  /// Whether the job has gone back to before the loop gave this unit another file.
  bool is_of_later_iteration(int descriptor);
  /// Whether it is open only because the iteration that opened it was given up.
  bool is_abandoned(int descriptor, int unit);

  /// Before end_main(), and outside any report, since the writes are the program's.
  void flush_all();
  /// Puts the files in the place of their drafts. Gives the names of those, by descriptor.
  std::map<int, std::string> end_main();
  /// Calls `hand_in`, and then has the descriptors of a Repeat's draft lead to the real file.
  void leave_draft(const std::vector<int>& open, const std::string& name, bool adds,
                   const std::function<void()>& hand_in);
  void begin_run();
  void begin_iteration(Step first_step);
  std::uint64_t runs() const { return runs_; }
  Step iterations_first_step() const { return iterations_first_step_; }

  /// A file that outlasts the iteration which has begun it may be a log that is opened at first
  /// use, or a dump that is never closed. Only a dump is begun again if that iteration is replayed.
  bool has_doubts() const { return has_doubts_; }
  /// Unless it `was_replayed`, the word of the process that ran it in earnest stands.
  void settle_doubts(bool was_replayed);

  /// As a call ends: the files that it has written in place of one that another process has open.
  static std::vector<std::string> take_stray();
  /// As a call ends: the names of those that have been written at a place that is not the same in
  /// every process.
  std::vector<std::string> take_misplaced();

 private:
  struct Log;
  using Held = std::pair<std::shared_ptr<Log>, std::unique_lock<std::mutex>>;

  /// Null if the descriptor is none of these, or is another file's by now.
  Held hold(int descriptor);
  void add(std::shared_ptr<Log> log);
  std::vector<int> descriptors();
  void choose_place(Log& log, off_t place);
  void begin_unit(Log& log, bool is_swallowed);
  void outlast_iteration(Log& log);
  void share(Log& log);
  void go_on_in(const Sequels::File& sequel);
  void mark(Log& log, Outputs::Mark mark);
  bool is_first_beginning(const std::string& name);
  bool is_begun_elsewhere(const std::string& name);
  void wait_for_other_kernel(const std::string& name);
  void leave_draft(int descriptor, const std::string& name);

  Outputs& outputs_;
  FirstMain& first_main_;
  Sequels sequels_{outputs_};
  DescriptorHint hint_;
  std::atomic<bool> is_in_main_ = true;
  std::atomic<bool> needs_look_ = false;
  std::atomic<bool> is_any_threads_ =
      false;  ///< One that a thread has opened may not be shared yet.
  std::atomic<bool> has_doubts_ = false;
  std::atomic<std::uint64_t> runs_ = 0;
  std::atomic<Step> iterations_first_step_ = 0;

  std::mutex mutex_;  ///< No file is touched under it.
  std::map<int, std::shared_ptr<Log>> logs_;
  std::map<int, FILE*> streams_of_main_;  ///< Also those that append by themselves.
  std::map<std::string, Step> begun_at_;  ///< When this process last began each, after run().
  std::set<std::string> begun_again_;
  std::map<std::string, int> last_of_kernels_;  ///< The descriptor by which each was begun.
  std::set<int> units_of_iteration_;            ///< That it has opened, if only for reading.
  std::set<int> abandoned_units_;
  std::map<std::string, Step> doubts_;  ///< Each with the first step of its iteration.
};

}  // namespace bellows::node
