#include "store/history/history.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/check.hpp"
#include "store/disk/files.hpp"
#include "store/disk/identity.hpp"
#include "store/history/event_json.hpp"
#include "store/history/history_reader.hpp"
#include "store/history/segment.hpp"
#include "wire/record_codec.hpp"

// Two rules let readers know what no seal can cut off. An opener creates its segment before it
// reads the one it seals. And a writer looks for a later segment before each write, and falls
// silent if there is one: so a batch with anything after it was whole before any successor looked.
namespace bellows::store {
namespace {

constexpr std::size_t kMostLayouts = 500;
constexpr std::size_t kRecentLayouts = 100;

/// The first and the recent ones stay. The others are thinned out where they are closest together.
std::vector<std::uint64_t> surplus_layouts(std::vector<std::uint64_t> kept) {
  std::vector<std::uint64_t> surplus;
  while (kept.size() > kMostLayouts) {
    const std::size_t densest =
        std::ranges::min(std::views::iota(std::size_t{1}, kept.size() - kRecentLayouts), {},
                         [&](std::size_t i) { return kept[i + 1] - kept[i - 1]; });
    surplus.push_back(kept[densest]);
    std::erase(kept, surplus.back());
  }
  return surplus;
}

/// A writer syncs before it adds a batch to more than this.
constexpr std::uint64_t kMostUnsyncedBytes = 1 << 20;

/// Durably. Gives its length.
std::uint64_t write_header(Disk& job, const Segment& segment, Disk::Writer& file, Header header,
                           const Summary& summary) {
  header.identity = job.identity().value_or("");
  const Bytes bytes = close_batch(header_line(header), summary);
  file.append(bytes);
  file.sync();
  sync_path(job, segment.path());
  return bytes.size();
}

class SegmentWriter final : public HistoryWriter {
 public:
  SegmentWriter(std::shared_ptr<Disk> job, const Segment& segment, std::string address,
                std::unique_ptr<Disk::Writer> file, std::uint64_t length, const Summary& inherited)
      : job_(std::move(job)),
        segment_(segment),
        address_(std::move(address)),
        file_(std::move(file)),
        synced_(length),
        inherited_(inherited),
        summary_(inherited) {}

  const Summary& inherited() const override { return inherited_; }

  void append(std::span<const wire::Event> events, bool sync) override {
    recover();
    if (unsynced_.size() > kMostUnsyncedBytes) make_durable();
    if (!unacknowledged_.empty()) secure_for_readers();
    std::vector<std::string> lines;
    for (const wire::Event& event : events) lines.push_back(event_json(event));
    const auto repeated =
        static_cast<std::size_t>(std::ranges::mismatch(lines, unacknowledged_).in1 - lines.begin());
    if (repeated < lines.size() && !is_deposed()) {
      move_on_if_gone();
      Write write{.summary = summary_};
      std::string text;
      for (std::size_t i = repeated; i < lines.size(); ++i) {
        text.append(lines[i]) += '\n';
        include(write.summary, events[i]);
      }
      write.bytes = close_batch(std::move(text), write.summary);
      write.lines = std::move(lines);
      write.is_batch = true;
      perform(std::move(write));
    }
    if (!events.empty()) vouch();
    if (sync || file_->is_remote()) make_durable();
    unacknowledged_.clear();
  }

  bool is_deposed() override {
    if (deposed_) return true;
    const std::vector<Segment> segments = list_segments(*job_);
    seems_gone_ = std::ranges::count(segments, segment_) == 0;
    deposed_ = std::ranges::any_of(segments, [&](const Segment& other) {
      return other.term > segment_.term ||
             (other.coordinator == segment_.coordinator && other > segment_);
    });
    return deposed_;
  }

  void keep_layout(const wire::Record& record) override {
    wire::Record kept;
    *kept.mutable_layout() = record.layout();
    *kept.mutable_members() = record.members();
    *kept.mutable_workers() = record.workers();
    write_whole(layout_path(record.layout().number()), wire::pack_record(kept));
    for (const auto number : surplus_layouts(list_layouts(*job_)))
      job_->remove(layout_path(number));
  }

  void write_final_status(const wire::JobStatus& status) override {
    recover();
    make_durable();
    if (is_deposed()) return;
    move_on_if_gone();
    write_whole(final_status_path(segment_.term), with_identity(*job_, status));
  }

 private:
  /// Bytes for the file, and what is true once they are all in it.
  struct Write {
    Bytes bytes;
    std::vector<std::string> lines;
    Summary summary;
    bool is_batch = false;
  };

  /// Comes before anything follows a batch. A reader syncs what it gives, but on a network file
  /// system that covers only what its own machine has written.
  void secure_for_readers() {
    if (file_->is_remote()) make_durable();
  }

  /// Readers give a batch only once something follows it.
  void vouch() {
    secure_for_readers();
    if (is_deposed()) return;
    move_on_if_gone();
    perform({.bytes = Bytes(kVoucher), .lines = unacknowledged_, .summary = summary_});
  }

  std::uint64_t length() const { return synced_ + unsynced_.size(); }

  void perform(Write write) {
    in_doubt_ = std::move(write);
    has_failed_ = true;
    file_->append(in_doubt_->bytes);
    has_failed_ = false;
    if (!settle(length() + in_doubt_->bytes.size()))
      throw Error("{} does not read back as it was written", segment_.path());
  }

  void make_durable() {
    has_failed_ = true;
    file_->sync();
    has_failed_ = false;
    synced_ += std::exchange(unsynced_, {}).size();
  }

  /// After a write or a sync has failed, the system may have given up all that was not synced. So
  /// that is written again, in the same place, as readers and successors may have seen it there.
  /// Not after a batch that was only spoilt: this node might then spoil the others too.
  void recover() try {
    if (left_) return begin_next_segment();
    // A write that failed may have left nothing, a torn batch that readers skip, or a whole one.
    if (in_doubt_) settle(whole(*job_, segment_.path()).length);
    if (!has_failed_) return;
    file_->rewind(synced_);
    file_->append(unsynced_);
    const Bytes read = job_->read(segment_.path(), synced_, unsynced_.size());
    const auto will_do = [](char written, char found) {
      return written == ' ' || written == found;
    };
    if (!std::ranges::equal(unsynced_, read, will_do))
      throw Error("{} does not read back as it was written", segment_.path());
    has_failed_ = false;
  } catch (const Error&) {
    // A file server refuses every write to a file that another machine has deleted.
    if (left_ || is_deposed() || !move_on_if_gone()) throw;
  }

  /// A segment that has been deleted or replaced is put back, if it can still be read, and sealed
  /// by a new one. If it cannot, that seal shows readers what is missing.
  bool move_on_if_gone() {
    const bool is_deleted = std::exchange(seems_gone_, false) && !job_->size(segment_.path());
    if (!is_deleted && !file_->is_replaced()) return false;
    Span sealed{segment_.path(), length()};
    const bool is_readable = !file_->salvage(synced_ - 1, 1).empty();
    if (is_readable) put_back();
    if (is_readable || (!is_deleted && whole(*job_, sealed.path).length >= length())) {
      if (const auto last = last_batch(*job_, sealed)) sealed.length = last->end;
    } else {
      unacknowledged_.clear();
    }
    left_ = sealed;
    ++segment_.attempt;
    begin_next_segment();
    return true;
  }

  void put_back() const {
    replace_file(*job_, segment_.path(), "back", [&](Disk::Writer& copy) {
      for (std::uint64_t at = 0; at < synced_;) {
        const Bytes bytes = file_->salvage(at, std::min(kMostUnsyncedBytes, synced_ - at));
        if (bytes.empty()) throw Error("{} has been deleted", segment_.path());
        copy.append(bytes);
        at += bytes.size();
      }
      copy.append(unsynced_);
    });
  }

  void begin_next_segment() {
    job_->remove(segment_.path());  // An earlier try may have left it.
    auto file = job_->create(segment_.path());
    if (!file) throw Error("{} has another writer", segment_.path());
    synced_ = write_header(*job_, segment_, *file, {address_, left_.value()}, summary_);
    file_ = std::move(file);
    unsynced_.clear();
    in_doubt_.reset();
    has_failed_ = false;
    left_.reset();
  }

  /// Returns whether the write counts. If not, blanks stand for what it left.
  bool settle(std::uint64_t file_length) {
    const bool is_whole = file_length == length() + in_doubt_->bytes.size() && !is_spoilt();
    if (is_whole) {
      summary_ = in_doubt_->summary;
      unacknowledged_ = std::move(in_doubt_->lines);
      unsynced_ += in_doubt_->bytes;
    } else if (file_length > length()) {
      unsynced_.append(file_length - length(), ' ');
    }
    in_doubt_.reset();
    return is_whole;
  }

  /// Readers skip a spoilt batch, so it must be written again. But one that only looks so from this
  /// node would then be there twice. While that may be, this throws, and the write stays in doubt.
  bool is_spoilt() const {
    const auto differs = [&] {
      try {
        const auto [path, length] = whole(*job_, segment_.path());
        const std::uint64_t size = in_doubt_->bytes.size();
        return length >= size && job_->read(path, length - size, size) != in_doubt_->bytes;
      } catch (const Error&) {
        return false;  // That shows nothing.
      }
    };
    if (!in_doubt_->is_batch || !differs()) return false;
    check_reading(*job_, segment_.path() + ".trial");
    return differs();
  }

  void write_whole(const std::string& path, Bytes bytes) {
    replace_file(*job_, path, std::to_string(segment_.term), with_checksum(std::move(bytes), path));
  }

  std::shared_ptr<Disk> job_;
  Segment segment_;
  std::string address_;
  std::unique_ptr<Disk::Writer> file_;
  std::uint64_t synced_;     ///< The file is durable up to here.
  Bytes unsynced_;           ///< The rest of it.
  bool has_failed_ = false;  ///< Set around each write and sync, and so left set if one throws.
  Summary inherited_;
  Summary summary_;
  std::optional<Write> in_doubt_;
  std::vector<std::string> unacknowledged_;  ///< In the file, though their append() threw.
  bool deposed_ = false;
  bool seems_gone_ = false;
  std::optional<Span> left_;  ///< A segment that was deleted, until the next one has its header.
};

bool is_overtaken(const Head& head, const std::vector<Segment>& segments) {
  return std::ranges::any_of(segments, [&](const Segment& other) {
    return other.term > head.term ||
           (other.term == head.term && other.coordinator != head.coordinator.id);
  });
}

/// Seals the newest segment before `own` that has a header, and gives its last batch.
std::pair<Span, Batch> seal_predecessor(Disk& job, const std::vector<Segment>& segments,
                                        const Segment& own) {
  for (const Segment& segment : segments | std::views::reverse) {
    if (segment >= own) continue;
    const std::string path = segment.path();
    const Span span = whole(job, path);
    const auto last = last_batch(job, span);
    // What is left out here is lost for good, so it must not be this node that reads it badly.
    if (span.length > (last ? last->end + kVoucher.size() : 0))
      check_reading(job, own.path() + ".trial");
    if (last) return {{path, last->end}, *last};
    // Hours of retries on a full disk must not leave thousands of files.
    if (segment.term == own.term) try_remove(job, path);
  }
  return {};
}

std::uint64_t microseconds_of(const wire::Event& event) {
  return event.t() > 0 ? static_cast<std::uint64_t>(std::min(1e6 * event.t(), 1e18)) : 0;
}

/// Nothing for an event that two coordinators may each number: a decision is known by its record's
/// version, and a snapshot by its superstep.
std::optional<Series> series_of(const wire::Event& event) {
  if (event.has_version() || event.event() == "snapshot") return std::nullopt;
  if (wire::is_for_output(event) || wire::is_progress(event)) return kSupersteps;
  return event.event() == "checkpoint" ? kCheckpoints : kNotes;
}

EventNumber number_of(const wire::Event& event) {
  return {event.term(), event.serial()};
}

}  // namespace

bool lacks(const Summary& history, const wire::Event& event) {
  // A superstep's output is written once, however often that superstep is computed.
  if (wire::is_for_output(event) && event.step() > history.last_step) return true;
  if (wire::is_output(event)) return history.drafts.awaits(event);
  if (const auto series = series_of(event)) return number_of(event) > history.numbers[*series];
  return event.has_version() ? event.version() > history.version
                             : snapshot_after({}, event) > history.snapshot;
}

bool is_later_hand_in(const Summary& excerpt, const wire::Event& event) {
  return event.has_draft() && number_of(event) > excerpt.numbers[kSupersteps];
}

bool takes_back(const wire::Event& event) {
  return event.event() == "amended" || event.event() == "superseded";
}

static void include_value(std::vector<LatestValue>& values, const wire::Event& event) {
  if (takes_back(event))
    std::erase_if(values, [&](const LatestValue& latest) { return latest.step > event.step(); });
  if (event.event() != wire::kValue) return;
  std::erase_if(values, [&](const LatestValue& latest) { return latest.name == event.name(); });
  if (values.size() == LatestValue::kMost) values.erase(values.begin());
  values.push_back({event.name(), event.step(), std::bit_cast<std::uint64_t>(event.value())});
}

void include(Summary& summary, const wire::Event& event) {
  summary.version = std::max(summary.version, event.version());
  summary.layout = std::max(summary.layout, event.layout());
  summary.resize = std::max(summary.resize, event.resize());
  summary.microseconds = std::max(summary.microseconds, microseconds_of(event));
  if (const auto series = series_of(event))
    summary.numbers[*series] = std::max(summary.numbers[*series], number_of(event));
  const std::string& kind = event.event();
  // A save from before a rollback must not be reported after it.
  if (kind == "rollback")
    summary.numbers[kSupersteps] = std::max(summary.numbers[kSupersteps], number_of(event));
  if (kind == "step") summary.last_step = std::max(summary.last_step.value_or(0), event.step());
  // The user does without the output up to there.
  if (kind == "events_lost" && event.step() > summary.last_step.value_or(0))
    summary.last_step = event.step();
  // What lies beyond the checkpoint will be computed by another program, which has its own output.
  if (takes_back(event) && summary.last_step > event.step()) summary.last_step = event.step();
  if (kind == "amended")
    summary.amendments = std::max<std::uint64_t>(summary.amendments + 1, event.amendments());
  summary.has_programs_output = has_output_after(summary.has_programs_output, event);
  summary.has_files |= wire::is_file_record(event);
  include_value(summary.values, event);
  summary.drafts.include(event);
  summary.reached = reached_after(summary.reached, summary.last_step, event);
  summary.saved = saved_after(summary.saved, event);
  summary.snapshot = snapshot_after(summary.snapshot, event);
  // Any checkpoint beyond the one that the job goes on from was of no use.
  const bool goes_on_from_disk =
      kind == "amended" ||
      (kind == "rollback" && (event.source() == "checkpoint" || event.source() == "start"));
  if (kind == "checkpoint" || goes_on_from_disk) summary.checkpoint = event.step();
}

std::optional<SnapshotMark> snapshot_after(std::optional<SnapshotMark> before,
                                           const wire::Event& event) {
  if (event.event() != "snapshot") return before;
  return std::max(before, std::optional(SnapshotMark{event.amendments(), event.step()}));
}

bool has_output_after(bool before, const wire::Event& event) {
  return wire::is_output(event) || (before && event.event() != "amended");
}

std::optional<Step> saved_after(std::optional<Step> before, const wire::Event& event) {
  if (event.event() == "rollback" && before > event.step()) return std::nullopt;
  return event.event() == "saved" ? event.step() : before;
}

std::optional<Step> reached_after(std::optional<Step> before, std::optional<Step> last_step,
                                  const wire::Event& event) {
  // A checkpoint may lie ahead of the replay that the job was in.
  if (event.event() == "rollback") return std::min(last_step, std::optional(event.step()));
  return event.event() == "step" ? event.step() : before;
}

std::unique_ptr<HistoryWriter> open_history(std::shared_ptr<Disk> job, const Head& head) {
  auto segments = list_segments(*job);
  if (is_overtaken(head, segments)) return nullptr;
  Segment own{.term = head.term, .coordinator = head.coordinator.id};
  if (!segments.empty() && segments.back().term == head.term) {
    own.attempt = segments.back().attempt + 1;
  }
  auto file = job->create(own.path());
  if (!file) return nullptr;

  // Of two that open at once, at least one sees the other now.
  segments = list_segments(*job);
  if (is_overtaken(head, segments)) {
    try_remove(*job, own.path());
    return nullptr;
  }

  const auto [sealed, last] = seal_predecessor(*job, segments, own);
  const Summary& summary = last.summary;
  // Its writer may have died before it synced, or just after a sync that failed. The summary
  // vouches for all of it.
  if (!sealed.path.empty())
    job->sync_anew(sealed.path, last.begin - std::min(last.begin, kMostUnsyncedBytes));
  const auto length = write_header(*job, own, *file, {head.coordinator.address, sealed}, summary);
  return std::make_unique<SegmentWriter>(std::move(job), own, head.coordinator.address,
                                         std::move(file), length, summary);
}

std::optional<Head> read_head(Disk& job) {
  const auto segments = list_segments(job);
  if (segments.empty()) return std::nullopt;
  const Segment& newest = segments.back();
  const Span span = whole(job, newest.path());
  const auto header = read_header(job, span);
  return Head{newest.term, {newest.coordinator, header ? header->address : ""}, span.length};
}

std::optional<wire::JobStatus> end_in_history(Disk& job) {
  std::optional<wire::JobStatus> status;
  HistoryReader(job).read_new([&](std::string_view line) {
    // Most lines, and slow to parse.
    if (line.find(R"("event":"step")") != line.npos) return status.reset();
    const wire::Event event = parse_event(line).value_or(wire::Event());
    const std::string& kind = event.event();
    const auto end = [&](wire::JobState state, const std::string& outcome) {
      status.emplace().set_state(state);
      status->set_outcome(outcome);
      status->set_step(event.step());
      status->set_cause(wire::cause_named(event.cause()));
      wire::migrate_cause(*status);
    };
    if (kind == "rollback") status.reset();
    if (kind == "finished") end(wire::FINISHED, event.digest());
    if (kind == "failed") end(wire::FAILED, event.why());
    if (kind == "suspended") end(wire::SUSPENDED, event.why());
    if (kind != "amended" || !status) return;
    wire::set_end(*status, wire::requested_suspension());
    status->set_step(event.step());
  });
  const Summary summary = summarise(job);
  if (status) status->set_checkpoint_step(summary.checkpoint);
  if (status) status->set_layout(summary.layout);
  return status;
}

std::optional<wire::JobStatus> read_final_status(Disk& job) {
  const auto segments = list_segments(job);
  if (segments.empty()) return std::nullopt;
  const std::string path = final_status_path(segments.back().term);
  // NFS remembers for a minute that a name was absent, unless its folder is opened.
  job.list("");
  if (job.list(kFinalStatusFolder).empty()) return std::nullopt;
  std::optional<Bytes> bytes;
  try {
    bytes = read_file(job, path);
  } catch (const Damage&) {
    bytes.emplace();  // Which fails its checksum.
  } catch (const Error&) {
    if (job.size(path)) throw;  // Otherwise the job has just been resumed.
  }
  if (!bytes) return std::nullopt;
  wire::JobStatus status;
  try {
    if (!status.ParseFromString(without_checksum(std::move(*bytes), path)))
      throw Damage("{} is damaged", path);
    check_identity(job, path, status.identity());
    status.clear_identity();
  } catch (const Damage& damage) {
    auto told = end_in_history(job);
    if (!told) throw;
    told->set_term(segments.back().term);
    told->add_late(fmt::format("{}, so this is taken from the history", damage.what()));
    return told;
  }
  // It is written ahead of the events that end the job, so that both take effect at one moment.
  if (status.closing_version() > summarise(job).version) return std::nullopt;
  wire::migrate_cause(status);
  return status;
}

std::uint64_t last_term_with_status(Disk& job) {
  std::uint64_t last = 0;
  for (const std::string& name : job.list(kFinalStatusFolder)) {
    const auto numbers = numbers_in(name);
    if (numbers.size() == 1) last = std::max(last, numbers[0]);
  }
  return last;
}

void hold_suspension(Disk& job, wire::JobStatus status) {
  status.set_is_held(true);
  const std::string path = final_status_path(status.term());
  replace_file(job, path, "held", with_checksum(with_identity(job, status), path));
}

void clear_final_status(Disk& job) {
  const auto segments = list_segments(job);
  // In this order, since whoever ends the job later does so in a later term.
  const auto last = read_final_status(job);
  if (segments.empty() || (last && wire::is_over(*last))) return;
  job.remove(final_status_path(segments.back().term));
}

}  // namespace bellows::store
