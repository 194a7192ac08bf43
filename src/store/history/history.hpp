#pragma once

#include <array>
#include <bit>
#include <compare>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/types.hpp"
#include "store/disk/disk.hpp"
#include "store/history/waiting_drafts.hpp"
#include "wire/client.pb.h"
#include "wire/peer.hpp"

// A job's events, as JSON lines in its folder. Each coordinator writes a segment of its own, named
// by its term, and starts it by sealing the one before: whatever a deposed coordinator adds later
// is never read. Every call may block, and throws Error when the disk fails.
namespace bellows::store {

/// Snapshots are published in this order: all that one program asks for, and then the next one's.
struct SnapshotMark {
  std::uint64_t amendments = 0;
  Step step = 0;

  auto operator<=>(const SnapshotMark&) const = default;
};

/// The term of the coordinator that first logged an event, and the event's place in that term.
struct EventNumber {
  std::uint64_t term = 0;
  std::uint64_t serial = 0;

  auto operator<=>(const EventNumber&) const = default;
};

/// The events of one series reach the history in the order of their numbers. One series may
/// overtake another, since the ledger carries only some of the events that the disk has refused.
enum Series : std::uint8_t { kSupersteps, kCheckpoints, kNotes, kSeriesCount };

/// The last that the program has recorded under one name.
struct LatestValue {
  /// Every batch of the history repeats them. Those that were recorded longest ago make way.
  static constexpr std::size_t kMost = 16;

  std::string name;
  Step step = 0;
  std::uint64_t bits = 0;  ///< Of a double, which as a NaN would not equal itself.

  double value() const { return std::bit_cast<double>(bits); }
  bool operator==(const LatestValue&) const = default;
};

/// What the history has said so far, as far as a successor must know it.
struct Summary {
  std::uint64_t version = 0;      ///< The highest `version` of any event.
  std::uint64_t layout = 0;       ///< The highest `layout`.
  std::uint64_t resize = 0;       ///< The highest `resize`.
  std::optional<Step> last_step;  ///< The highest of any `step` event; output up to it is logged.
  std::optional<Step> saved;      ///< Of the last `saved` event, unless a `rollback` went below it.
  Step checkpoint = 0;            ///< The last that was reported, or gone back to.
  std::optional<SnapshotMark> snapshot;  ///< The highest of any `snapshot` event.
  std::uint64_t microseconds = 0;        ///< The highest `t`.
  std::optional<Step> reached;   ///< Of the last `step` event, or of a later `rollback` among them.
  std::uint64_t amendments = 0;  ///< How many `amended` events there are.
  std::array<EventNumber, kSeriesCount> numbers{};  ///< The highest in each series.
  bool has_programs_output = false;   ///< Whether any has followed the last amendment.
  bool has_files = false;             ///< Whether any event is a record of a file.
  std::vector<LatestValue> values{};  ///< The oldest first.
  WaitingDrafts drafts{};

  bool operator==(const Summary&) const = default;
};

/// Whether an event that a coordinator has left behind is still to be written.
bool lacks(const Summary& history, const wire::Event& event);

/// For a summary of only some events, which may not know what drafts wait: whether that is a
/// draft's record, and later than all of them.
bool is_later_hand_in(const Summary& excerpt, const wire::Event& event);

/// Whether the output beyond the event's step counts no more, and will be logged anew.
bool takes_back(const wire::Event& event);

std::optional<SnapshotMark> snapshot_after(std::optional<SnapshotMark> before,
                                           const wire::Event& event);
bool has_output_after(bool before, const wire::Event& event);
std::optional<Step> saved_after(std::optional<Step> before, const wire::Event& event);
void include(Summary& summary, const wire::Event& event);
std::optional<Step> reached_after(std::optional<Step> before, std::optional<Step> last_step,
                                  const wire::Event& event);

/// Who writes the newest segment. Being outside the ledger, it exposes a ledger that went back.
struct Head {
  std::uint64_t term = 0;
  wire::Peer coordinator;   ///< The address is empty until the segment has its header.
  std::uint64_t bytes = 0;  ///< Of that segment. While it grows, its writer lives.
};

std::optional<Head> read_head(Disk& job);

/// The status that the last coordinator left, if the job ended or was suspended in the newest term.
/// If its file is damaged, what the history says of it.
std::optional<wire::JobStatus> read_final_status(Disk& job);

/// The final status, as far as the events that ended the job tell it. It reads the whole history.
std::optional<wire::JobStatus> end_in_history(Disk& job);

/// The highest term that has left one, or zero. In a whole JOB that term has a segment too.
std::uint64_t last_term_with_status(Disk& job);

/// Notes in it that a user wants the job to stay suspended, whatever it was that stopped it.
void hold_suspension(Disk& job, wire::JobStatus status);

/// Takes it back, for a job that is about to be resumed. One that is over stays so, even if it is
/// cancelled meanwhile.
void clear_final_status(Disk& job);

class HistoryWriter {
 public:
  virtual ~HistoryWriter() = default;

  /// Of everything before this segment.
  virtual const Summary& inherited() const = 0;

  /// Appends all of the events or none, as readers and successors see it, and durably if `sync`.
  /// After a failure the same events can be appended again, with more after them, and appear once.
  virtual void append(std::span<const wire::Event> events, bool sync) = 0;

  /// Whether a successor has begun, so that appends are ignored. If not, no seal will cut off what
  /// has been appended so far.
  virtual bool is_deposed() = 0;

  /// Keeps a committed layout, with its nodes' names, for reports. Old ones are thinned out.
  virtual void keep_layout(const wire::Record& record) = 0;

  virtual void write_final_status(const wire::JobStatus& status) = 0;
};

/// Gives null if a later term has a segment already, or another node has one in this term: the
/// caller has been deposed. After a failure it can be called again with the same head.
std::unique_ptr<HistoryWriter> open_history(std::shared_ptr<Disk> job, const Head& head);

}  // namespace bellows::store
