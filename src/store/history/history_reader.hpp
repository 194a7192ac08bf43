#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "store/disk/disk.hpp"
#include "store/history/event_json.hpp"
#include "store/history/history.hpp"
#include "wire/record.pb.h"

// Reading a job's history, while it runs or afterwards. Every call may block, and throws Error when
// the disk fails.
namespace bellows::store {

/// A successor may cut off a batch until its writer has vouched for it. Only who is about to seal
/// the segment may count on such a batch.
enum class Extent : std::uint8_t { kSettled, kWritten };

/// Streams events, oldest first, holding one batch in memory at a time. It never gives an event
/// that a later coordinator's seal cuts off, and it syncs what it gives, so that no power cut does.
class HistoryReader {
 public:
  /// Given one JSON object, without its newline. parse_event() turns it back into an event.
  using LineHandler = std::function<void(std::string_view)>;

  /// `job` must outlive the reader.
  explicit HistoryReader(Disk& job, Extent extent = Extent::kSettled)
      : job_(&job), extent_(extent) {}

  /// Gives the events that no earlier call gave. Call it again and again to follow a job.
  void read_new(const LineHandler& handle);

  /// The same, parsed. A line that is no event is passed over.
  void read_new_events(const std::function<void(const wire::Event&)>& handle);

  /// Passes over all that read_new() would give now. It reads only the history's end.
  void skip_to_end();

  /// Goes to some place whose summary `is_early`, or else to the beginning. It is not much further
  /// from the end than the last such place, and little is read to find it.
  void go_back_until(const std::function<bool(const Summary&)>& is_early);

  /// Lets another reader go on from where this one is.
  struct Bookmark {
    std::string segment;
    std::uint64_t offset = 0;

    auto operator<=>(const Bookmark&) const = default;
  };
  Bookmark bookmark() const { return {segment_, offset_}; }
  void go_to(const Bookmark& bookmark) {
    segment_ = bookmark.segment;
    offset_ = bookmark.offset;
  }

 private:
  Disk* job_;
  Extent extent_;
  std::string segment_;  ///< Everything before `offset_` in this segment has been given.
  std::uint64_t offset_ = 0;
};

/// Of all that a reader would give now. It reads only the history's end.
Summary summarise(Disk& job, Extent extent = Extent::kSettled);

/// A place where events that were once whole cannot be read.
struct HistoryDamage {
  std::string path;
  std::uint64_t offset = 0;

  std::string sentence() const;
  bool operator==(const HistoryDamage&) const = default;
};

/// Readers pass over damage, so whoever presents the history as whole must ask. It reads all of it.
std::vector<HistoryDamage> find_damage(Disk& job);

/// What has begun and not ended, by all that the history has written.
struct LooseEnds {
  std::set<std::uint64_t> resizes;
  std::set<std::string> nodes;
  std::set<std::string> released;               ///< Of the names that are not in `nodes`.
  std::vector<wire::Event> receipts;            ///< The `receipt` events, oldest first.
  std::map<std::string, std::string> disputes;  ///< What each is about, by challenger.
  double work_s = 0;                 ///< From the last checkpoint, or the start, to the last save.
  std::vector<std::string> workers;  ///< Every name that has had a hand in the answer.
};
LooseEnds loose_ends(Disk& job);

/// The numbers of the layouts that were kept, ascending.
std::vector<std::uint64_t> list_layouts(Disk& job);

/// A record with only `layout`, `members` and `workers`. Throws Error if it is missing or damaged.
wire::Record read_layout(Disk& job, std::uint64_t number);

}  // namespace bellows::store
