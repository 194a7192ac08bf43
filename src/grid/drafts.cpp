#include "grid/drafts.hpp"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/check.hpp"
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

const std::string& Drafts::open(FileKind kind, std::string_view name) {
  if (const std::string_view flaw = wire::flaw_of_file_name(name); !flaw.empty()) {
    throw breach(fmt::format(
        "it asked for the file '{}', but {}: give a name within the job's files, such as "
        "'dump/1.h5'",
        one_line(name.substr(0, 200)), flaw));
  }
  const DraftMaker make = draft_maker;
  BELLOWS_CHECK(make != nullptr);
  waiting_.push_back({kind, std::string(name), make(base_name(name))});
  return waiting_.back().file->path();
}

template <class Fill>
std::vector<std::string> Drafts::take_closed(const Fill& fill) {
  std::vector<std::string> records;
  std::vector<bool> is_taken;
  for (const Draft& draft : waiting_) {
    const DraftFile::Look look = draft.file->look();
    is_taken.push_back(look.state == DraftFile::State::kClosed);
    if (!is_taken.back()) continue;
    wire::Event record;
    record.set_event(word_for(draft.kind));
    record.set_file(draft.name);
    record.set_bytes(look.bytes);
    fill(draft, record);
    records.push_back(wire::as_line(record));
  }
  std::vector<Draft> drafts = std::exchange(waiting_, {});
  for (std::size_t nth = 0; nth < drafts.size(); ++nth) {
    if (is_taken[nth]) drafts[nth].file->remove();
    (is_taken[nth] ? taken_ : waiting_).push_back(std::move(drafts[nth]));
  }
  return records;
}

std::vector<std::string> Drafts::collect(Step step, std::size_t room) {
  return take_closed([&](const Draft& draft, wire::Event& record) {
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

std::vector<std::string> Drafts::discard() {
  return take_closed([](const Draft&, wire::Event&) {});
}

void Drafts::finish() {
  const auto refuse_leftover = [](const Draft& draft) {
    const std::optional<std::string> left = draft.file->leftover();
    if (!left) return;
    if (*left == base_name(draft.name)) {
      throw breach(fmt::format(
          "it wrote again to the path from {}, after that file had been closed and a superstep had "
          "run: ask for a new path each time",
          draft.request()));
    }
    throw breach(
        fmt::format("it wrote '{}' beside the path from {}, where that would be lost: ask for each "
                    "file by its whole name, with the suffix",
                    one_line(*left), draft.request()));
  };
  for (const Draft& draft : waiting_) {
    if (draft.file->look().state == DraftFile::State::kAbsent) continue;
    throw breach(fmt::format(
        "it left the file from {} open: close it before the iteration or the kernel ends, and ask "
        "again in the next",
        draft.request()));
  }
  std::ranges::for_each(waiting_, refuse_leftover);
  std::ranges::for_each(taken_, refuse_leftover);
  waiting_.clear();
  taken_.clear();
}

std::vector<std::string> emitted_lines(const std::vector<std::string>& output) {
  std::vector<std::string> lines;
  std::ranges::copy_if(output, std::back_inserter(lines),
                       [](std::string_view line) { return !wire::is_file_record(line); });
  return lines;
}

}  // namespace bellows::grid
