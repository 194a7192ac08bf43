#include "store/history/history_reader.hpp"

#include <algorithm>
#include <map>
#include <ranges>

#include "base/check.hpp"
#include "store/disk/files.hpp"
#include "store/history/segment.hpp"
#include "wire/record_codec.hpp"

namespace bellows::store {
namespace {

constexpr std::string_view kEventStart = R"({"t":)";
/// In place of the path of a segment that nothing names any more.
constexpr std::string_view kBeginning = "events/";
constexpr std::uint64_t kLeastStrideBytes = 4096;

struct Tip {
  Span span;
  Summary summary;
};

/// How far the history goes.
std::optional<Tip> find_tip(Disk& job, const std::vector<Segment>& segments, Extent extent) {
  std::optional<Span> sealed;
  for (const Segment& segment : segments | std::views::reverse) {
    const Span all = whole(job, segment.path());
    if (all.length == 0 || (sealed && all.path > sealed->path)) continue;
    // A successor may miss the very last batch, but none that has a byte after it.
    Span span{all.path, all.length - (extent == Extent::kSettled ? 1 : 0)};
    if (sealed && all.path == sealed->path) span.length = std::min(span.length, sealed->length);
    if (const auto last = last_batch(job, span)) return Tip{{span.path, last->end}, last->summary};
    // A successor may miss this header too. But if not, what the header cuts off stays cut off.
    const bool is_cut = sealed && all.path == sealed->path && sealed->length < all.length;
    if (const auto header = is_cut ? std::nullopt : read_header(job, all)) sealed = header->sealed;
  }
  return std::nullopt;
}

/// What comes before a segment. If its header has been damaged, the best guess is the whole of the
/// file before it.
Span predecessor(Disk& job, const std::vector<Segment>& segments, const Span& span) {
  const auto header = read_header(job, span);
  if (header && header->sealed.path.empty()) return {};
  for (const Segment& segment : segments | std::views::reverse) {
    const std::string path = segment.path();
    if (path >= span.path) continue;
    if (!header) return whole(job, path);
    if (path > header->sealed.path) continue;
    return path == header->sealed.path ? header->sealed : whole(job, path);
  }
  return {};
}

/// The writer syncs only what the job depends on. Segments before the tip were synced when sealed.
void make_durable(Disk& job, const Span& tip) {
  try {
    job.sync_file(tip.path);
  } catch (const Error&) {
    // A disk that is full, failing or read-only can still be read, and may say what went wrong.
    return;
  }
}

void give_events(std::string_view lines, const HistoryReader::LineHandler& handle) {
  for (std::size_t end = 0; (end = lines.find('\n')) != std::string_view::npos;
       lines.remove_prefix(end + 1)) {
    if (lines.starts_with(kEventStart)) handle(lines.substr(0, end));
  }
}

/// Bytes that belong to no batch.
struct Stray {
  bool was_vouched_for = false;  ///< A write that failed leaves some, but is never vouched for.
  std::optional<std::uint64_t> first_zero;
};

Stray look_at_stray(Disk& job, const std::string& path, std::uint64_t begin, std::uint64_t end) {
  constexpr std::uint64_t kLeastBatchBytes = 64;
  constexpr std::uint64_t kBlockBytes = 1 << 20;
  Stray stray;
  std::optional<std::uint64_t> batch_end;  // At the earliest.
  for (std::uint64_t at = begin; at < end; at += kBlockBytes) {
    const Bytes bytes = job.read(path, at, std::min(kBlockBytes + kVoucher.size() - 1, end - at));
    if (const auto zero = bytes.find('\0'); zero != Bytes::npos && !stray.first_zero)
      stray.first_zero = at + zero;
    if (const auto first = bytes.find_first_not_of(kVoucher); first != Bytes::npos && !batch_end)
      batch_end = at + first + kLeastBatchBytes;
    if (batch_end && bytes.find(kVoucher, std::max(*batch_end, at) - at) != Bytes::npos)
      stray.was_vouched_for = true;
  }
  return stray;
}

/// The offset of the first batch that was whole once, and is not now.
std::optional<std::uint64_t> find_damaged_batch(Disk& job, const Span& file, bool is_newest) {
  std::uint64_t end = 0;
  bool is_damaged = false;
  scan_batches(job, file, 0, [&](const Batch& batch) {
    if (batch.begin > end + kVoucher.size()) {
      const Stray gap = look_at_stray(job, file.path, end, batch.begin);
      // The header was synced first, so zeros there are of a file that was emptied under its
      // writer.
      is_damaged = gap.was_vouched_for || gap.first_zero == 0U;
    }
    if (!is_damaged) end = batch.end;
    return !is_damaged;
  });
  if (is_damaged) return end;
  const Stray rest = look_at_stray(job, file.path, end, file.length);
  // A power cut can leave zeros in what was never synced, and the next coordinator makes up for it.
  const bool was_cut_off = !is_newest && rest.first_zero;
  return rest.was_vouched_for && !was_cut_off ? std::optional(end) : std::nullopt;
}

/// Of a segment that follows none. Its writer may have found the earlier ones deleted.
bool begins_in_mid_run(Disk& job, const Span& file) {
  std::optional<Step> first;
  scan_batches(job, file, 0, [&](const Batch& batch) {
    give_events(batch.lines, [&](std::string_view line) {
      const auto event = first ? std::nullopt : parse_event(line);
      if (event && event->event() == "step") first = event->step();
    });
    return !batch.summary.last_step;
  });
  return first.value_or(0) > 1;
}

/// From the newest layout that can be read.
std::vector<std::string> last_known_workers(Disk& job) {
  const auto layouts = list_layouts(job);
  for (const std::uint64_t number : layouts | std::views::reverse) {
    try {
      const wire::Record record = read_layout(job, number);
      return {record.workers().begin(), record.workers().end()};
    } catch (const Error&) {
      continue;
    }
  }
  return {};
}

}  // namespace

void HistoryReader::read_new(const LineHandler& handle) {
  const auto tip = find_tip(*job_, list_segments(*job_), extent_);
  if (!tip || (tip->span.path == segment_ && tip->span.length <= offset_)) return;
  make_durable(*job_, tip->span);
  std::vector<Span> chain{tip->span};
  if (tip->span.path > segment_) {
    // Listed afresh: the tip may follow a segment that was created during the first listing.
    const auto segments = list_segments(*job_);
    while (chain.back().path > segment_) {
      chain.push_back(predecessor(*job_, segments, chain.back()));
    }
  }
  for (const Span& span : chain | std::views::reverse) {
    if (span.path < segment_) continue;
    if (span.path != segment_) offset_ = 0;
    segment_ = span.path;
    scan_batches(*job_, span, offset_, [&](const Batch& batch) {
      offset_ = batch.end;
      give_events(batch.lines, handle);
      return true;
    });
  }
}

void HistoryReader::read_new_events(const std::function<void(const wire::Event&)>& handle) {
  read_new([&](std::string_view line) {
    if (const auto event = parse_event(line)) handle(*event);
  });
}

void HistoryReader::go_back_until(const std::function<bool(const Summary&)>& is_early) {
  go_to({});
  const std::vector<Segment> segments = list_segments(*job_);
  const auto tip = find_tip(*job_, segments, extent_);
  for (Span span = tip ? tip->span : Span(); !span.path.empty();
       span = predecessor(*job_, segments, span)) {
    for (std::uint64_t back = 0; back < span.length; back = 2 * back + kLeastStrideBytes) {
      const auto batch = last_batch(*job_, {span.path, span.length - back});
      if (batch && is_early(batch->summary)) return go_to({span.path, batch->end});
    }
  }
}

void HistoryReader::skip_to_end() {
  const auto tip = find_tip(*job_, list_segments(*job_), extent_);
  if (!tip) return;
  segment_ = tip->span.path;
  offset_ = tip->span.length;
}

Summary summarise(Disk& job, Extent extent) {
  const auto tip = find_tip(job, list_segments(job), extent);
  return tip ? tip->summary : Summary{};
}

std::string HistoryDamage::sentence() const {
  if (path == kBeginning) return "the first part of the history is missing from events/";
  return fmt::format("{} is damaged or cut short after byte {}", path, offset);
}

std::vector<HistoryDamage> find_damage(Disk& job) {
  std::map<std::string, std::uint64_t> damaged_at;
  const auto segments = list_segments(job);
  for (const Segment& segment : segments) {
    const Span file = whole(job, segment.path());
    if (file.length == 0) continue;
    if (const auto at = find_damaged_batch(job, file, segment == segments.back()))
      damaged_at.emplace(file.path, *at);
    const auto header = read_header(job, file);
    if (header && header->sealed.path.empty() && segment.term > 1 &&
        !damaged_at.contains(file.path) && begins_in_mid_run(job, file))
      damaged_at.emplace(kBeginning, 0);
    if (!header || !header->sealed.path.starts_with("events/")) continue;
    const auto& [path, length] = header->sealed;
    const auto last = last_batch(job, {path, std::min(length, whole(job, path).length)});
    if (!last || last->end != length) damaged_at.emplace(path, last ? last->end : 0);
  }
  std::vector<HistoryDamage> damage;
  damage.reserve(damaged_at.size());
  for (const auto& [path, offset] : damaged_at) damage.push_back({path, offset});
  return damage;
}

LooseEnds loose_ends(Disk& job) {
  LooseEnds ends;
  double on_disk_at = 0;
  HistoryReader(job, Extent::kWritten).read_new([&](std::string_view line) {
    const auto has = [&](std::string_view word) { return line.find(word) != line.npos; };
    const bool matters = has("\"version\"") || has("\"checkpoint\"") || has("\"saved\"");
    const auto event = matters ? parse_event(line) : std::nullopt;
    if (!event) return;
    const auto& name = event->event();
    if (on_disk_at == 0 || name == "checkpoint" || event->source() == "checkpoint")
      on_disk_at = event->t();
    if (name == "saved") ends.work_s = event->t() - on_disk_at;
    if (!event->has_version()) return;
    if (name == "resize_begin") ends.resizes.insert(event->resize());
    if (name == "resize_commit" || name == "resize_abort") ends.resizes.erase(event->resize());
    if (name == "joined") ends.nodes.insert(event->node());
    if (name == "joined") ends.released.erase(event->node());
    if (name == "released") ends.released.insert(event->node());
    if (name == "released" || name == "lost" || name == "set_aside")
      ends.nodes.erase(event->node());
    if (name == "finished") ends.nodes.clear();
    if (name == "receipt") ends.receipts.push_back(*event);
    if (event->is_settled()) ends.disputes.erase(event->node());
    if (event->has_is_settled() && !event->is_settled())
      ends.disputes.emplace(event->node(), event->text());
    if (name == "failed" && wire::cause_named(event->cause()) == wire::IN_DOUBT)
      ends.disputes.clear();
  });
  ends.workers = last_known_workers(job);
  return ends;
}

std::vector<std::uint64_t> list_layouts(Disk& job) {
  std::vector<std::uint64_t> layouts;
  for (const std::string& name : job.list(kLayoutFolder)) {
    const auto numbers = numbers_in(name);
    if (numbers.size() == 1) layouts.push_back(numbers[0]);
  }
  return layouts;
}

wire::Record read_layout(Disk& job, std::uint64_t number) {
  const std::string path = layout_path(number);
  auto bytes = read_file(job, path);
  if (!bytes) throw Error("{} is missing", path);
  auto record = wire::unpack_record(without_checksum(std::move(*bytes), path));
  if (!record) throw Error("{} is damaged", path);
  return std::move(*record);
}

}  // namespace bellows::store
