#include "grid/drafts.hpp"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/check.hpp"
#include "base/hash.hpp"
#include "grid/slip.hpp"
#include "wire/output.hpp"

namespace bellows::grid {
namespace {

/// The history keeps for good what a record carries.
constexpr std::size_t kMostCarriedOfOneFile = 16 << 10;
/// Many readers of JSON take every number for a double.
constexpr int kBitsBeyondJson = 11;

const char* word_for(FileKind kind) {
  return kind == FileKind::kAppend ? wire::kAppend : wire::kReplace;
}

std::string_view base_name(std::string_view name) {
  return name.substr(name.rfind('/') + 1);
}

}  // namespace

std::atomic<DraftMaker> draft_maker = nullptr;

std::string Drafts::Draft::request() const {
  return fmt::format("{}(\"{}\")", word_for(kind), name);
}

wire::Event Drafts::Draft::event(const char* word) const {
  wire::Event event;
  event.set_event(word);
  event.set_file(name);
  if (!asked_at) return event;
  event.set_draft(number);
  event.set_asked_at(*asked_at);
  if (has_waited && event.event() != wire::kDraftWaits) event.set_has_waited(true);
  return event;
}

void Drafts::Draft::refuse_beside(const std::optional<std::string>& stray) const {
  if (!stray) return;
  throw breach(
      fmt::format("it wrote '{}' beside the path from {}, where that would be lost: ask for each "
                  "file by its whole name, with the suffix",
                  one_line(*stray), request()));
}

const std::string& Drafts::open(FileKind kind, std::string_view name,
                                std::optional<Asking> asking) {
  if (const std::string_view flaw = wire::flaw_of_file_name(name); !flaw.empty()) {
    throw breach(fmt::format(
        "it asked for the file '{}', but {}: give a name within the job's files, such as "
        "'dump/1.h5'",
        one_line(name.substr(0, 200)), flaw));
  }
  const DraftMaker make = draft_maker;
  BELLOWS_CHECK(make != nullptr);
  Draft& draft = waiting_.emplace_back(Draft{kind, std::string(name), make(base_name(name))});
  if (asking) {
    // Not by counting through the iteration, since a clock may decide whether another is asked for.
    if (std::exchange(last_asked_at_, asking->step) != asking->step) times_asked_.clear();
    draft.asked_at = asking->step;
    draft.number = hash_bytes(fmt::format("{} {} {} {}", asking->iteration, asking->step,
                                          times_asked_[draft.name]++, draft.request())) >>
                   kBitsBeyondJson;
    if (kind == FileKind::kAppend)
      logs_[draft.name] = hash_bytes(std::to_string(draft.number), logs_[draft.name]);
  }
  return paths_.emplace_front(draft.file->path());
}

std::optional<DraftFile::Look> Drafts::look_if_closed(const Draft& draft, Occasion occasion) {
  using enum DraftFile::State;
  const DraftFile::Look look = draft.file->look(occasion != Occasion::kSuperstep);
  if (look.state == kAbsent && occasion == Occasion::kSuperstep)
    draft.refuse_beside(draft.file->stray());
  return look.state == kClosed ? std::optional(look) : std::nullopt;
}

void Drafts::pass_over(Draft& draft, Occasion occasion, std::vector<std::string>& records) {
  if (!draft.asked_at || draft.is_handed_in) return;
  if (occasion == Occasion::kEnd) {
    if (draft.has_waited) records.push_back(wire::as_line(draft.event(wire::kDraftUnused)));
  } else if (!std::exchange(draft.has_waited, true)) {
    records.push_back(wire::as_line(draft.event(wire::kDraftWaits)));
  }
}

template <class Fill>
std::vector<std::string> Drafts::take_closed(Occasion occasion, const Numbers& owed,
                                             const Fill& fill) try {
  if (failure_) std::rethrow_exception(failure_);
  std::vector<std::string> records;
  std::vector<Draft*> passed;
  for (Draft& draft : waiting_) {
    const bool stays = occasion != Occasion::kEnd && owed.contains(draft.number);
    const auto look = stays ? std::nullopt : look_if_closed(draft, occasion);
    if (!look) {
      pass_over(draft, occasion, records);
      passed.push_back(&draft);
      continue;
    }
    if (look->is_shared) draft.file->seal();
    if (!draft.is_handed_in) {
      wire::Event record = draft.event(word_for(draft.kind));
      record.set_bytes(look->bytes);
      fill(draft, record);
      records.push_back(wire::as_line(record));
    }
    // The history is told at once, or a replay with a quicker helper would hand the earlier one in.
    for (Draft* const earlier : passed) {
      if (draft.kind != FileKind::kReplace || earlier->name != draft.name) continue;
      pass_over(*earlier, Occasion::kEnd, records);
      earlier->is_handed_in = earlier->is_overtaken = true;
    }
    if (look->is_shared) {
      spent_.push_back({draft.kind, draft.name, std::exchange(draft.file, nullptr)});
    } else {
      draft.refuse_beside(std::exchange(draft.file, nullptr)->remove());
    }
  }
  std::erase_if(waiting_, [](const Draft& draft) { return draft.file == nullptr; });
  return records;
} catch (...) {
  failure_ = std::current_exception();
  throw;
}

std::vector<std::string> Drafts::collect(Step step, std::size_t room, Occasion occasion) {
  return take_closed(occasion, {}, [&](const Draft& draft, wire::Event& record) {
    if (draft.kind == FileKind::kAppend && record.bytes() > kMaxOutputBytes) {
      throw beyond_limit(fmt::format(
          "it wrote over {} MiB at once through {}: write a file of its own for each part, by "
          "replace()",
          kMaxOutputBytes >> 20, draft.request()));
    }
    if (draft.kind == FileKind::kReplace) {
      const std::size_t cost = record.bytes() + draft.name.size();
      if (record.bytes() > kMostCarriedOfOneFile || cost > room)
        return draft.file->stage(step, record);
      room -= cost;
    }
    record.set_data(draft.file->read());
    record.set_bytes(record.data().size());
  });
}

std::vector<std::string> Drafts::discard(Occasion occasion, const Numbers& owed) {
  return take_closed(occasion, owed, [](const Draft&, wire::Event&) {});
}

void Drafts::describe(wire::Trail& trail) const {
  trail.clear_drafts();
  if (!last_asked_at_) return;
  wire::Trail::Drafts& drafts = *trail.mutable_drafts();
  for (const Draft& draft : waiting_) {
    if (!draft.is_handed_in) drafts.add_waiting(draft.number);
  }
  for (const auto& [name, hash] : logs_) drafts.add_logs(hash);
}

void Drafts::catch_up(const wire::Trail::Drafts& earlier) {
  const Numbers owed(earlier.waiting().begin(), earlier.waiting().end());
  for (Draft& draft : waiting_)
    draft.is_handed_in = draft.is_overtaken || !owed.contains(draft.number);
}

std::vector<std::string> Drafts::take_over(const wire::Trail::Drafts& earlier) {
  const Numbers owed(earlier.waiting().begin(), earlier.waiting().end());
  const Numbers logs(earlier.logs().begin(), earlier.logs().end());
  std::vector<std::string> events;
  for (Draft& draft : waiting_) {
    draft.is_handed_in =
        draft.is_overtaken || (draft.kind == FileKind::kAppend &&
                               logs.contains(logs_.at(draft.name)) && !owed.contains(draft.number));
    if (draft.has_waited && !draft.is_handed_in)
      events.push_back(wire::as_line(draft.event(wire::kDraftWaits)));
  }
  return events;
}

void Drafts::finish() {
  for (const Draft& draft : waiting_) {
    if (draft.file->look(true).state == DraftFile::State::kAbsent) continue;
    throw breach(fmt::format(
        "it left the file from {} open: close it before the iteration or the kernel ends, and ask "
        "again in the next",
        draft.request()));
  }
  for (const Draft& draft : waiting_) draft.refuse_beside(draft.file->remove());
  for (const Draft& draft : spent_) draft.refuse_beside(draft.file->remove());
  *this = {};
}

std::vector<std::string> Drafts::warn_of_open() {
  std::vector<std::string> warnings;
  for (const Draft& draft : waiting_) {
    if (draft.is_handed_in || draft.file->look(true).state == DraftFile::State::kAbsent) continue;
    wire::Event warning;
    warning.set_event("warning");
    warning.set_why(fmt::format(
        "stop_after has ended the job while the file from {} was open, so that is not handed in: "
        "choose a step at which it is closed",
        draft.request()));
    warnings.push_back(wire::as_line(warning));
  }
  return warnings;
}

std::vector<std::string> emitted_lines(const std::vector<std::string>& output) {
  std::vector<std::string> lines;
  std::ranges::copy_if(output, std::back_inserter(lines),
                       [](std::string_view line) { return !wire::is_file_record(line); });
  return lines;
}

}  // namespace bellows::grid
