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

void Drafts::Draft::refuse_beside(const std::optional<std::string>& stray) const {
  if (!stray) return;
  throw breach(
      fmt::format("it wrote '{}' beside the path from {}, where that would be lost: ask for each "
                  "file by its whole name, with the suffix",
                  one_line(*stray), request()));
}

const std::string& Drafts::open(FileKind kind, std::string_view name) {
  if (const std::string_view flaw = wire::flaw_of_file_name(name); !flaw.empty()) {
    throw breach(fmt::format(
        "it asked for the file '{}', but {}: give a name within the job's files, such as "
        "'dump/1.h5'",
        one_line(name.substr(0, 200)), flaw));
  }
  const DraftMaker make = draft_maker;
  BELLOWS_CHECK(make != nullptr);
  const std::uint64_t id =
      kind == FileKind::kAppend ? hash_bytes(name, times_asked_[std::string(name)]++) : 0;
  waiting_.push_back({kind, std::string(name), make(base_name(name)), id});
  return paths_.emplace_front(waiting_.back().file->path());
}

std::optional<std::uint64_t> Drafts::size_if_due(const Draft& draft, Occasion occasion) {
  using enum DraftFile::State;
  DraftFile::Look look = draft.file->look(occasion == Occasion::kEnd);
  if (look.state == kShared && occasion == Occasion::kStop) look = draft.file->look(true);
  if (look.state == kAbsent && occasion == Occasion::kSuperstep)
    draft.refuse_beside(draft.file->stray());
  return look.state == kClosed ? std::optional(look.bytes) : std::nullopt;
}

template <class Fill>
std::vector<std::string> Drafts::take_closed(Occasion occasion, const Fill& fill) try {
  if (failure_) std::rethrow_exception(failure_);
  std::vector<std::string> records;
  std::vector<Draft*> passed;
  for (Draft& draft : waiting_) {
    const std::optional<std::uint64_t> bytes = size_if_due(draft, occasion);
    if (!bytes) {
      passed.push_back(&draft);
      continue;
    }
    const bool is_append = draft.kind == FileKind::kAppend;
    const bool may_be_needless = draft.is_overtaken || (is_append && occasion == Occasion::kStop);
    const bool is_shared =
        may_be_needless && draft.file->look(false).state == DraftFile::State::kShared;
    if (is_append ? !handed_at_stop_.contains(draft.id) : !is_shared) {
      wire::Event record;
      record.set_event(word_for(draft.kind));
      record.set_file(draft.name);
      record.set_bytes(*bytes);
      fill(draft, record);
      records.push_back(wire::as_line(record));
    }
    if (is_append && is_shared) handed_at_stop_.insert(draft.id);
    for (Draft* const earlier : passed)
      earlier->is_overtaken |= !is_append && earlier->name == draft.name;
    draft.refuse_beside(std::exchange(draft.file, nullptr)->remove());
  }
  std::erase_if(waiting_, [](const Draft& draft) { return draft.file == nullptr; });
  return records;
} catch (...) {
  failure_ = std::current_exception();
  throw;
}

std::vector<std::string> Drafts::collect(Step step, std::size_t room, Occasion occasion) {
  return take_closed(occasion, [&](const Draft& draft, wire::Event& record) {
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

std::vector<std::string> Drafts::discard(Occasion occasion) {
  return take_closed(occasion, [](const Draft&, wire::Event&) {});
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
  *this = {};
}

std::vector<std::string> Drafts::warn_of_open() {
  std::vector<std::string> warnings;
  for (const Draft& draft : waiting_) {
    if (draft.file->look(true).state == DraftFile::State::kAbsent) continue;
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
