#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/types.hpp"
#include "store/disk/disk.hpp"
#include "wire/job.pb.h"
#include "wire/record.pb.h"

// A helper of the loop may close a draft at another superstep in each run, so the superstep cannot
// tell whether its record is a repeat. Only the asking is the same in all runs. It gives the draft
// a number, and is followed at once by the record, or else by a `draft_waits` event. A record at
// any other time counts if, and only if, the history is waiting for it.
// See journal/drafts-count-once.md.
namespace bellows::store {

class WaitingDrafts {
 public:
  /// Every batch of the history repeats them. Any more are judged by their supersteps.
  static constexpr std::size_t kMost = 1024;
  static constexpr std::size_t kMostTextBytes = 21 * (kMost + 1);

  /// Whatever is no part of a text() is passed over.
  static WaitingDrafts from_text(std::string_view text);
  /// Empty for a job whose loop has asked for no draft.
  std::string text() const;

  /// For each event that the history takes.
  void include(const wire::Event& event);

  /// Whether that output is a draft's record, and is waited for.
  bool awaits(const wire::Event& output) const;
  /// Whether that output repeats what the history has, given whether its superstep does.
  bool is_repeat(const wire::Event& output, bool is_of_replay) const;

  bool operator==(const WaitingDrafts&) const = default;

 private:
  /// Of those that were asked for before, some may wait without being listed.
  std::optional<Step> complete_from_;
  std::vector<std::uint64_t> numbers_;
};

/// A checkpoint may be of a repeat, which has handed in its drafts at other supersteps than the
/// history says. That matters once the history goes back to it, so this corrects the lists in such
/// manifests' trails. It reads the history from their iterations on, where it can.
void list_waiting_drafts_as_logged(Disk& job, std::span<wire::Manifest> manifests);

}  // namespace bellows::store
