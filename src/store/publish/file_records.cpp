#include "store/publish/file_records.hpp"

#include <algorithm>
#include <optional>
#include <string_view>
#include <utility>

#include "wire/output.hpp"

namespace bellows::store {
namespace {

/// Far quicker than to parse the line. The kind comes before any text of the program's.
std::string_view kind_of(std::string_view line) {
  constexpr std::string_view kKey = R"("event":")";
  const std::size_t key = line.find(kKey);
  if (key == line.npos) return "";
  line.remove_prefix(key + kKey.size());
  return line.substr(0, line.find('"'));
}

bool is_of_record(std::string_view kind) {
  return kind == wire::kAppend || kind == wire::kReplace;
}

/// Nothing for the kinds that make up most of a history.
std::optional<wire::Event> parse_if_rare(std::string_view kind, std::string_view line) {
  return kind == "step" || kind == "output" || kind == wire::kValue || is_of_record(kind)
             ? std::nullopt
             : parse_event(line);
}

}  // namespace

FileRecords::FileRecords(Disk& job, Bookmark from, const Bookmark& sought)
    : job_(&job), from_(std::move(from)) {
  HistoryReader reader(job);
  reader.go_to(from_);
  reader.read_new([&](std::string_view line) {
    const std::string_view kind = kind_of(line);
    const wire::Event event = parse_if_rare(kind, line).value_or(wire::Event());
    if (kind == "checkpoint") checkpoint_ = event.step();
    if (kind == kFileLost) given_up_.emplace(event.file(), event.step());
    has_lost_events_ |= kind == "events_lost";
    if (takes_back(event)) {
      std::erase_if(given_up_, [&](const auto& version) { return version.second > event.step(); });
      rewinds_.push_back(event.step());
      checkpoint_ = 0;
    } else if (!is_of_record(kind)) {
      return;
    }
    last_place_ = reader.bookmark();
    has_sought_ |= last_place_ == sought;
  });
  end_ = reader.bookmark();
}

void FileRecords::for_each(const std::function<void(const Entry&)>& handle) const {
  if (last_place_ == Bookmark()) return;
  auto to_come = rewinds_.begin();
  HistoryReader reader(*job_);
  reader.go_to(from_);
  reader.read_new([&](std::string_view line) {
    const Bookmark place = reader.bookmark();
    if (place > end_) return;
    const std::string_view kind = kind_of(line);
    const auto rare = parse_if_rare(kind, line);
    if (rare && takes_back(*rare) && to_come != rewinds_.end()) ++to_come;
    const auto record = is_of_record(kind) ? parse_event(line) : std::nullopt;
    if (!record) return;
    const auto rewind =
        std::find_if(to_come, rewinds_.end(), [&](Step step) { return step < record->step(); });
    const auto nth = rewind == rewinds_.end() ? 0 : rewind - rewinds_.begin() + 1;
    handle({*record, place, static_cast<std::uint64_t>(nth)});
  });
  if (reader.bookmark() < end_) throw Error("the history does not read the same twice");
}

}  // namespace bellows::store
