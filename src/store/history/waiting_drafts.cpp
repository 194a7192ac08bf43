#include "store/history/waiting_drafts.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/check.hpp"
#include "store/disk/files.hpp"
#include "store/history/history_reader.hpp"
#include "wire/output.hpp"
#include "wire/trail.pb.h"

namespace bellows::store {
namespace {

bool ends_a_wait(const wire::Event& event) {
  return event.has_draft() && event.event() != wire::kDraftWaits;
}

/// The drafts of the cursor's iteration that wait there, by the history.
std::set<std::uint64_t> waiting_at(Disk& job, const wire::Cursor& cursor,
                                   const wire::Trail& trail) {
  std::set<std::uint64_t> waiting(trail.drafts().waiting().begin(), trail.drafts().waiting().end());
  std::map<std::uint64_t, Step> handed_in;
  std::uint64_t amendments = 0;
  HistoryReader reader(job);
  reader.go_back_until([&](const Summary& so_far) {
    const bool is_early =
        so_far.amendments <= cursor.amendments() && so_far.last_step < trail.first_step();
    if (is_early) amendments = so_far.amendments;
    return is_early;
  });
  reader.read_new([&](std::string_view line) {
    // Most lines, and slow to parse.
    if (amendments > cursor.amendments() || line.find(R"("event":"step")") != line.npos) return;
    const wire::Event event = parse_event(line).value_or(wire::Event());
    if (event.event() == "amended")
      amendments = std::max<std::uint64_t>(amendments + 1, event.amendments());
    if (takes_back(event))
      std::erase_if(handed_in, [&](const auto& one) { return one.second > event.step(); });
    if (!event.has_draft() || event.asked_at() < trail.first_step() || event.step() > cursor.step())
      return;
    if (wire::is_file_record(event)) {
      handed_in[event.draft()] = event.step();
    } else if (!ends_a_wait(event) && amendments == cursor.amendments()) {
      waiting.insert(event.draft());
    }
  });
  std::erase_if(waiting, [&](std::uint64_t number) { return handed_in.contains(number); });
  return waiting;
}

void correct(Disk& job, wire::Cursor& cursor) try {
  wire::Trail trail;
  if (!trail.ParseFromString(cursor.trail()) || !trail.has_drafts()) return;
  const Summary history = summarise(job);
  if (history.last_step <= cursor.step() && history.amendments == cursor.amendments()) return;
  const std::set<std::uint64_t> waiting = waiting_at(job, cursor, trail);
  trail.mutable_drafts()->mutable_waiting()->Assign(waiting.begin(), waiting.end());
  cursor.set_trail(trail.SerializeAsString());
} catch (const Error&) {
  // An old file that cannot be read must not keep the job from going on. The list is right as it
  // is, unless the checkpoint is of a repeat whose helpers had another pace.
  return;
}

}  // namespace

WaitingDrafts WaitingDrafts::from_text(std::string_view text) {
  const std::vector<std::uint64_t> numbers = numbers_in(text);
  WaitingDrafts drafts;
  if (numbers.empty() || numbers.size() > kMost + 1) return drafts;
  drafts.complete_from_ = numbers.front();
  drafts.numbers_.assign(numbers.begin() + 1, numbers.end());
  return drafts;
}

std::string WaitingDrafts::text() const {
  if (!complete_from_) return "";
  std::string text = fmt::to_string(*complete_from_);
  for (const std::uint64_t number : numbers_) text += fmt::format("-{}", number);
  return text;
}

void WaitingDrafts::include(const wire::Event& event) {
  // An amended program says anew which of its drafts wait.
  if (takes_back(event) || event.event() == "events_lost") *this = from_text(event.drafts());
  if (!event.has_draft()) return;
  // An older Bellows may have seen the asking of one that has waited.
  if (!complete_from_ && !event.has_waited()) complete_from_ = event.asked_at();
  std::erase(numbers_, event.draft());
  if (ends_a_wait(event) || !complete_from_) return;
  if (numbers_.size() < kMost) {
    numbers_.push_back(event.draft());
  } else {
    complete_from_ = std::max(*complete_from_, event.asked_at() + 1);
  }
}

bool WaitingDrafts::awaits(const wire::Event& output) const {
  return ends_a_wait(output) && std::ranges::count(numbers_, output.draft()) > 0;
}

bool WaitingDrafts::is_repeat(const wire::Event& output, bool is_of_replay) const {
  if (awaits(output)) return false;
  return is_of_replay ||
         (output.has_waited() && complete_from_ && output.asked_at() >= *complete_from_);
}

void list_waiting_drafts_as_logged(Disk& job, std::span<wire::Manifest> manifests) {
  for (wire::Manifest& manifest : manifests) correct(job, *manifest.mutable_cursor());
}

}  // namespace bellows::store
