#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/types.hpp"
#include "bellows/detail/definition.hpp"
#include "grid/user_code.hpp"
#include "wire/record.pb.h"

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
  };

  virtual ~DraftFile() = default;

  virtual const std::string& path() const = 0;
  virtual Look look() = 0;
  virtual Bytes read() = 0;
  /// Copies it to where it outlives this node, and has `record` say where that is.
  virtual void stage(Step step, wire::Event& record) = 0;
  virtual void remove() = 0;
  /// The name of any file that its folder has.
  virtual std::optional<std::string> leftover() = 0;
};

/// Is given the last part of a file's name. Unset in a process that cannot write files.
using DraftMaker = std::unique_ptr<DraftFile> (*)(std::string_view base_name);
extern std::atomic<DraftMaker> draft_maker;

/// Of all tiles' replacements in one superstep, or of the loop's between two, so much may be
/// carried in their records. The rest is staged.
inline constexpr std::size_t kMaxCarriedBytes = kMaxOutputBytes / 4;

/// The drafts of one call of a kernel, or of one iteration. It owns no memory while there are none.
class Drafts {
 public:
  /// The path lasts until finish(). Throws a breach if `name` could lead out of the files' folder.
  const std::string& open(FileKind kind, std::string_view name);

  /// Gives the records of those that have been closed since, in the order of their opening. They
  /// carry `room` bytes of replacements at most. `step` is not beyond that of their events.
  std::vector<std::string> collect(Step step, std::size_t room);
  /// The same for a repeat, whose records need no contents.
  std::vector<std::string> discard();

  /// After one of those. Throws a breach if anything that was written would be lost.
  void finish();

 private:
  struct Draft {
    FileKind kind;
    std::string name;
    std::unique_ptr<DraftFile> file;

    std::string request() const;
  };

  template <class Fill>
  std::vector<std::string> take_closed(const Fill& fill);

  std::vector<Draft> waiting_;
  std::vector<Draft> taken_;
};

/// Without the records of files, whose bytes may differ from one run to the next, as by a time
/// stamp.
std::vector<std::string> emitted_lines(const std::vector<std::string>& output);

}  // namespace bellows::grid
