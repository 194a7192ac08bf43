#include "store/history/segment.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/hash.hpp"
#include "store/disk/files.hpp"
#include "store/history/event_json.hpp"

namespace bellows::store {
namespace {

using Json = nlohmann::json;

constexpr const char* kFolder = "events";
constexpr std::string_view kExtension = ".jsonl";
constexpr std::string_view kClosingStart = R"({"batch_bytes":)";
constexpr std::size_t kMaxClosingBytes =
    800 + 192 * LatestValue::kMost + WaitingDrafts::kMostTextBytes;
constexpr std::uint64_t kFirstReadBytes = 1024;
constexpr std::uint64_t kMaxReadBytes = 1 << 20;
/// In a closing line, for the term and the serial of each series' highest number.
constexpr std::array<std::pair<const char*, const char*>, kSeriesCount> kNumberKeys{
    {{"st", "ss"}, {"ct", "cs"}, {"nt", "ns"}}};

/// The end of a closing line: a checksum of all that comes before it in the batch.
std::string closing_end(std::string_view covered) {
  return fmt::format(",\"checksum\":\"{:016x}\"}}\n", hash_bytes(covered));
}

std::optional<std::uint64_t> number_at(const Json& object, const char* key) {
  const auto found = object.find(key);
  if (found == object.end() || !found->is_number_unsigned()) return std::nullopt;
  return found->get<std::uint64_t>();
}

std::string text_at(const Json& object, const char* key) {
  const auto found = object.find(key);
  return found != object.end() && found->is_string() ? found->get<std::string>() : "";
}

std::optional<SnapshotMark> snapshot_at(const Json& closing) {
  const auto step = number_at(closing, "snapshot");
  if (!step) return std::nullopt;
  return SnapshotMark{number_at(closing, "snapshot_amendments").value_or(0), *step};
}

std::array<EventNumber, kSeriesCount> event_numbers_at(const Json& closing) {
  std::array<EventNumber, kSeriesCount> numbers;
  std::ranges::transform(kNumberKeys, numbers.begin(), [&](const auto& keys) {
    return EventNumber{number_at(closing, keys.first).value_or(0),
                       number_at(closing, keys.second).value_or(0)};
  });
  return numbers;
}

std::vector<LatestValue> values_at(const Json& closing) {
  std::vector<LatestValue> values;
  for (const Json& one : closing.value("values", Json::array())) {
    if (values.size() == LatestValue::kMost) break;
    values.push_back(
        {text_at(one, "n"), number_at(one, "s").value_or(0), number_at(one, "b").value_or(0)});
  }
  return values;
}

/// The batch that is closed by the last line of `bytes`, which starts at `line_start`.
std::optional<Batch> closed_batch(std::string_view bytes, std::size_t line_start) {
  static const std::size_t kEndBytes = closing_end("").size();
  const std::string_view line = bytes.substr(line_start);
  if (!line.starts_with(kClosingStart)) return std::nullopt;
  if (line.size() < kEndBytes || line.size() > kMaxClosingBytes) return std::nullopt;
  const auto closing = Json::parse(line, nullptr, /*allow_exceptions=*/false);
  const auto size = number_at(closing, "batch_bytes");
  if (!size || *size > line_start) return std::nullopt;
  bytes.remove_prefix(line_start - *size);
  if (!bytes.ends_with(closing_end(bytes.substr(0, bytes.size() - kEndBytes)))) return std::nullopt;
  return Batch{.lines = std::string(bytes.substr(0, *size)),
               .summary = {.version = number_at(closing, "version").value_or(0),
                           .layout = number_at(closing, "layout").value_or(0),
                           .resize = number_at(closing, "resize").value_or(0),
                           .last_step = number_at(closing, "last_step"),
                           .saved = number_at(closing, "saved"),
                           .checkpoint = number_at(closing, "checkpoint").value_or(0),
                           .snapshot = snapshot_at(closing),
                           .microseconds = number_at(closing, "us").value_or(0),
                           .reached = number_at(closing, "reached"),
                           .amendments = number_at(closing, "amendments").value_or(0),
                           .numbers = event_numbers_at(closing),
                           .has_programs_output = number_at(closing, "said").has_value(),
                           .has_files = number_at(closing, "files").has_value(),
                           .values = values_at(closing),
                           .drafts = WaitingDrafts::from_text(text_at(closing, "drafts"))}};
}

}  // namespace

std::string Segment::path() const {
  return fmt::format("{}/{:010}-{:06}-{:020}{}", kFolder, term, attempt, coordinator, kExtension);
}

std::vector<Segment> list_segments(Disk& job) {
  std::vector<Segment> segments;
  for (const std::string_view name : job.list(kFolder)) {
    if (!name.ends_with(kExtension)) continue;
    const auto numbers = numbers_in(name.substr(0, name.size() - kExtension.size()));
    if (numbers.size() == 3) segments.push_back({numbers[0], numbers[1], numbers[2]});
  }
  return segments;
}

std::string header_line(const Header& header) {
  const std::string job = header.identity.empty() ? "" : ",\"job\":" + json_string(header.identity);
  return fmt::format("{{\"address\":{},\"follows\":{},\"sealed_at\":{}{}}}\n",
                     json_string(header.address), json_string(header.sealed.path),
                     header.sealed.length, job);
}

std::string close_batch(std::string lines, const Summary& summary) {
  const auto out = std::back_inserter(lines);
  fmt::format_to(out, R"({}{},"version":{},"layout":{},"resize":{},"checkpoint":{})", kClosingStart,
                 lines.size(), summary.version, summary.layout, summary.resize, summary.checkpoint);
  if (summary.last_step) fmt::format_to(out, R"(,"last_step":{})", *summary.last_step);
  if (summary.saved) fmt::format_to(out, R"(,"saved":{})", *summary.saved);
  if (summary.snapshot) fmt::format_to(out, R"(,"snapshot":{})", summary.snapshot->step);
  if (summary.snapshot && summary.snapshot->amendments > 0)
    fmt::format_to(out, R"(,"snapshot_amendments":{})", summary.snapshot->amendments);
  if (summary.microseconds > 0) fmt::format_to(out, R"(,"us":{})", summary.microseconds);
  if (summary.reached) fmt::format_to(out, R"(,"reached":{})", *summary.reached);
  if (summary.amendments > 0) fmt::format_to(out, R"(,"amendments":{})", summary.amendments);
  if (summary.has_programs_output) lines += R"(,"said":1)";
  if (summary.has_files) lines += R"(,"files":1)";
  for (const char* before = R"(,"values":[)"; const auto& [name, step, bits] : summary.values)
    fmt::format_to(out, R"({}{{"n":{},"s":{},"b":{}}})", std::exchange(before, ","),
                   json_string(name), step, bits);
  if (!summary.values.empty()) lines += ']';
  if (const std::string drafts = summary.drafts.text(); !drafts.empty())
    fmt::format_to(out, R"(,"drafts":"{}")", drafts);
  for (std::size_t series = 0; series < kSeriesCount; ++series) {
    const auto& [term_key, serial_key] = kNumberKeys[series];
    const auto& [term, serial] = summary.numbers[series];
    if (summary.numbers[series] != EventNumber())
      fmt::format_to(out, R"(,"{}":{},"{}":{})", term_key, term, serial_key, serial);
  }
  lines += closing_end(lines);
  return lines;
}

void scan_batches(Disk& job, const Span& span, std::uint64_t from,
                  const std::function<bool(Batch)>& handle) {
  Bytes buffer;  // The file from `from` on.
  std::size_t line_start = 0;
  for (std::uint64_t size = kFirstReadBytes; from + buffer.size() < span.length;
       size = std::min(2 * size, kMaxReadBytes)) {
    const std::uint64_t at = from + buffer.size();
    const Bytes more = job.read(span.path, at, std::min(size, span.length - at));
    if (more.empty()) return;
    std::size_t newline = buffer.size();
    buffer += more;
    std::size_t consumed = 0;
    for (; (newline = buffer.find('\n', newline)) != Bytes::npos; line_start = ++newline) {
      auto batch =
          closed_batch({buffer.data() + consumed, newline + 1 - consumed}, line_start - consumed);
      if (!batch) continue;
      consumed = newline + 1;
      batch->begin = from + line_start - batch->lines.size();
      batch->end = from + consumed;
      if (!handle(std::move(*batch))) return;
    }
    // No batch has a zero byte, so nothing before one need be kept.
    if (const std::size_t zero = more.rfind('\0'); zero != Bytes::npos) {
      consumed = std::max(consumed, buffer.size() - more.size() + zero + 1);
      line_start = std::max(line_start, consumed);
    }
    buffer.erase(0, consumed);
    line_start -= consumed;
    from += consumed;
  }
}

std::optional<Header> read_header(Disk& job, const Span& span) {
  Json line;
  scan_batches(job, span, 0, [&](const Batch& batch) {
    line = Json::parse(batch.lines, nullptr, /*allow_exceptions=*/false);
    return false;
  });
  const auto length = number_at(line, "sealed_at");
  if (!length) return std::nullopt;
  return Header{
      text_at(line, "address"), {text_at(line, "follows"), *length}, text_at(line, "job")};
}

// Looks further and further back from the end, so that a takeover does not read days of history.
std::optional<Batch> last_batch(Disk& job, const Span& span) {
  std::optional<Batch> last;
  for (std::uint64_t window = kFirstReadBytes;; window *= 4) {
    const std::uint64_t from = span.length - std::min(window, span.length);
    scan_batches(job, span, from, [&](Batch batch) {
      last = std::move(batch);
      return true;
    });
    if (last || from == 0) return last;
  }
}

Span whole(Disk& job, const std::string& path) {
  return {path, job.size(path).value_or(0)};
}

std::string layout_path(std::uint64_t number) {
  return fmt::format("{}/{:010}", kLayoutFolder, number);
}

std::string final_status_path(std::uint64_t term) {
  return fmt::format("{}/{:010}", kFinalStatusFolder, term);
}

}  // namespace bellows::store
