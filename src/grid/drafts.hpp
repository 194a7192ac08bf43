#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <exception>
#include <forward_list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/types.hpp"
#include "bellows/detail/definition.hpp"
#include "grid/user_code.hpp"
#include "wire/record.pb.h"
#include "wire/trail.pb.h"

// The program's side of the door for files. The program writes a private file, its *draft*, and a
// closed draft becomes a record in the output. So a call that is repeated writes its files again,
// and its records are dropped as its lines are. See journal/the-door.md.
namespace bellows::grid {

/// One draft, in a folder of its own, which goes with this object. The calls throw Error.
class DraftFile {
 public:
  enum class State : std::uint8_t { kAbsent, kOpen, kClosed };
  struct Look {
    State state = State::kAbsent;
    std::uint64_t bytes = 0;  ///< If it is closed.
    bool is_shared = false;   ///< Likewise: a helper may still have a hand in it.
  };

  virtual ~DraftFile() = default;

  virtual const std::string& path() const = 0;
  /// Only `at_last` does it wait for a child of the program. It throws if a call on the file may
  /// have failed.
  virtual Look look(bool at_last) = 0;
  /// It has been found closed, and may not be written again.
  virtual void seal() {}
  virtual Bytes read() = 0;
  /// Copies it to where it outlives this node, and has `record` say where that is.
  virtual void stage(Step step, wire::Event& record) = 0;
  /// Ends it, and its path with it. Gives the name of any other file that its folder had.
  virtual std::optional<std::string> remove() = 0;
  /// While it is absent: the name of any file in its folder that has been closed.
  virtual std::optional<std::string> stray() = 0;
};

/// Is given the last part of a file's name. Unset in a process that cannot write files.
using DraftMaker = std::unique_ptr<DraftFile> (*)(std::string_view base_name);
extern std::atomic<DraftMaker> draft_maker;

/// Of all tiles' replacements in one superstep, or of the loop's between two, so much may be
/// carried in their records. The rest is staged.
inline constexpr std::size_t kMaxCarriedBytes = kMaxOutputBytes / 4;

/// The drafts of one call of a kernel, or of one iteration. It owns no memory while there are none.
///
/// A helper of the loop may close a draft at another superstep in each run. So each has a number,
/// by which the trail and the history say that it waits: see journal/drafts-count-once.md.
class Drafts {
 public:
  enum class Occasion : std::uint8_t {
    kSuperstep,  ///< The loop is about to run one.
    kStop,       ///< The same, but the job ends there.
    kEnd,        ///< Of the kernel or the iteration.
  };

  struct Asking {
    std::uint64_t iteration = 0;
    Step step = 0;
  };
  using Numbers = std::set<std::uint64_t>;

  /// The path lasts until finish(). Throws a breach if `name` could lead out of the files' folder.
  /// Only the loop gives its `asking`.
  const std::string& open(FileKind kind, std::string_view name, std::optional<Asking> asking = {});

  /// Gives the records of those that have been closed since, in the order of their opening. They
  /// carry `room` bytes of replacements at most. `step` is not beyond that of their events. Throws
  /// a breach if anything that was written would be lost. Among them are the events that tell the
  /// history which others wait.
  std::vector<std::string> collect(Step step, std::size_t room, Occasion occasion = Occasion::kEnd);
  /// The same for a repeat, whose records need no contents. Those that are `owed` stay.
  std::vector<std::string> discard(Occasion occasion, const Numbers& owed = {});

  /// After one of those, at the end. Throws a breach if any is still open.
  void finish();

  /// Puts into the trail how they stand.
  void describe(wire::Trail& trail) const;
  /// A replay has come to where `earlier` was described. What does not wait there has been handed
  /// in, and is dropped once it is closed.
  void catch_up(const wire::Trail::Drafts& earlier);
  /// The same for an amended program, which is held to that only for the logs that it has asked for
  /// alike. Gives the events that tell the history anew which wait.
  std::vector<std::string> take_over(const wire::Trail::Drafts& earlier);

  /// After a stop: a warning for each that is still open, which travels as a record does.
  std::vector<std::string> warn_of_open();

 private:
  struct Draft {
    FileKind kind;
    std::string name;
    std::unique_ptr<DraftFile> file;
    std::optional<Step> asked_at{};  ///< Only the loop's have this, and a number.
    std::uint64_t number = 0;
    bool has_waited = false;
    bool is_handed_in = false;  ///< By an earlier run, or it never will be.
    bool is_overtaken = false;  ///< A later replacement of that name has been handed in.

    std::string request() const;
    wire::Event event(const char* word) const;
    void refuse_beside(const std::optional<std::string>& stray) const;
  };

  /// Gives nothing for one that is not closed.
  static std::optional<DraftFile::Look> look_if_closed(const Draft& draft, Occasion occasion);
  static void pass_over(Draft& draft, Occasion occasion, std::vector<std::string>& records);
  template <class Fill>
  std::vector<std::string> take_closed(Occasion occasion, const Numbers& owed, const Fill& fill);

  std::vector<Draft> waiting_;
  std::vector<Draft> spent_;  ///< They stay, as a helper may yet set their mode or ask their size.
  std::forward_list<std::string> paths_;
  std::optional<Step> last_asked_at_;
  std::map<std::string, std::uint64_t> times_asked_;  ///< At that step, by name.
  std::map<std::string, std::uint64_t> logs_;         ///< As in the trail.
  std::exception_ptr failure_;  ///< It is final, since the body may catch it and go on.
};

/// Without the records of files, whose bytes may differ from one run to the next, as by a time
/// stamp.
std::vector<std::string> emitted_lines(const std::vector<std::string>& output);

}  // namespace bellows::grid
