#include "protocol/coordinator/record/record_writer.hpp"

#include <algorithm>
#include <utility>

#include "protocol/coordinator/record/tuning.hpp"
#include "protocol/coordinator/tuning.hpp"
#include "wire/record_codec.hpp"

namespace bellows::protocol {

RecordWriter::RecordWriter(Context& context, EventLog& event_log, Draft& draft, wire::Record record,
                           Hooks hooks)
    : context_(context),
      event_log_(event_log),
      draft_(draft),
      hooks_(std::move(hooks)),
      route_(context, event_log),
      term_(record.term()),
      written_(std::move(record)),
      ledger_stamp_(stamp_of(written_)),
      confirmed_(written_.version()),
      published_(written_.version()),
      kept_layout_(written_.layout().number()),
      next_audit_(context.now() + tuning::kAuditInterval) {}

/// The ledger may have taken that write, or may yet. Then the next one goes over it, and as it was
/// never published nothing rests on it.
bool RecordWriter::retract(const std::function<bool(const wire::Event&)>& is_it) {
  if (busy_ || written_.term() != term_) return false;
  if (!draft_.retract(is_it, writing_ ? &written_ : nullptr)) return false;
  writing_ = false;
  return true;
}

void RecordWriter::when_published(std::function<void()> callback) {
  if (has_published_all()) return callback();
  waiters_.emplace_back(draft_.record().version() + (draft_.has_changed() ? 1 : 0),
                        std::move(callback));
}

void RecordWriter::reconcile(const store::Summary& history) {
  if (!event_log_.is_ahead_of_ledger()) return;
  // A job that is over deletes its ledger, so an empty one is no surprise if no node was at work.
  if (written_.version() > written_.claims() || !event_log_.loose_ends().nodes.empty()) {
    event_log_.warn("the ledger is older than the job's history; it must have been restored");
  }
  draft_.catch_up(written_, history, event_log_.loose_ends());
}

void RecordWriter::advance() {
  route_.advance();
  if (busy_ || deposed_) return;
  if (!writing_ && draft_.has_changed() && written_.term() == term_ &&
      context_.due(next_write_at()))
    begin_write();
  if (writing_) {
    if (context_.due(next_try_)) write();
  } else if (written_.term() == term_ && context_.due(next_audit_)) {
    audit();
  }
}

/// Every member reads every version, so in a large job comings and goings wait for company.
Seconds RecordWriter::next_write_at() const {
  const auto gist = [](const wire::Record& record) {
    return std::tuple(record.term(), record.era(), record.state(), record.layout().number(),
                      record.last_resize());
  };
  if (gist(draft_.record()) != gist(written_)) return -kNever;
  return began_writing_at_ + tuning::kWriteGapForEach * draft_.record().members_size();
}

void RecordWriter::begin_write() {
  began_writing_at_ = context_.now();
  writing_ = true;
  next_try_ = 0;
  written_ = draft_.next_version(written_);
  event_log_.entrust(written_, has_ended(written_) || event_log_.is_output_at_risk()
                                   ? tuning::kOutputInLedgerBytes
                                   : 0);
}

void RecordWriter::write() {
  BELLOWS_CHECK(writing_ && !busy_ && !deposed_);
  busy_ = true;
  route_.swap(ledger_stamp_, {stamp_of(written_), wire::pack_record(written_)},
              [this](auto entry) { answered(std::move(entry)); });
}

/// Finds out soon, and not only at the next resize, if we were deposed or the ledger went back. It
/// does not hold up a write, so its answer may be out of date.
void RecordWriter::audit() {
  next_audit_ = kNever;
  const auto read = [this, version = written_.version()](std::optional<LedgerEntry> entry) {
    next_audit_ = context_.after(tuning::kAuditInterval);
    if (writing_ || version != written_.version()) return;
    away_ = !entry;
    if (entry && entry->stamp != ledger_stamp_) draft_.touch();
  };
  route_.read(read);
}

void RecordWriter::answered(std::optional<LedgerEntry> entry) {
  busy_ = false;
  away_ = !entry;
  if (!entry) {
    // A rival may be elected meanwhile, and a ledger that then went back would take this write.
    event_log_.look_for_successor();
    next_try_ = context_.after(0.2);
    return;
  }
  ledger_stamp_ = entry->stamp;
  if (entry->stamp == stamp_of(written_)) return committed();
  const auto found = wire::unpack_record(entry->value);
  if (found && found->term() >= term_ && found->coordinator() != context_.self()) {
    deposed_ = true;
  } else if (!is_knock(entry->stamp) && (!found || found->version() <= confirmed_)) {
    event_log_.warn("the ledger has gone back to an older state; writing the current one over it");
    // It has also forgotten any successor of ours. A sync finds that one in the history.
    busy_ = true;
    event_log_.after_writing(true, [this] { busy_ = false; });
  }
}

void RecordWriter::committed() {
  BELLOWS_CHECK(written_.version() > confirmed_);
  writing_ = false;
  confirmed_ = written_.version();
  departed_.clear();
  for (const auto& departure : written_.departures()) departed_[departure.id()] = departure.why();
  // Stamped now, as they have only now happened.
  for (auto event : written_.events()) {
    if (event.version() != written_.version()) continue;
    event.set_t(context_.job_time());
    event_log_.log(std::move(event));
  }
  if (std::exchange(kept_layout_, written_.layout().number()) != written_.layout().number()) {
    event_log_.also([record = written_](auto& writer) { writer.keep_layout(record); });
  }
  hooks_.committed(written_);
  auto publish = [this, record = written_] {
    BELLOWS_CHECK(record.version() > published_ && record.version() <= confirmed_);
    published_ = record.version();
    hooks_.publish(record);
    while (!waiters_.empty() && waiters_.front().first <= published_) {
      waiters_.front().second();
      waiters_.pop_front();
    }
  };
  if (!has_ended(written_)) return event_log_.after_writing(false, std::move(publish));
  event_log_.after_writing_all(patience_at_the_end(), std::move(publish));
}

/// All nodes exit when they hear of the end, and nobody is then left to write of it.
Seconds RecordWriter::patience_at_the_end() const {
  Seconds patience = tuning::kPatienceAtTheEnd;
  for (const auto& member : written_.members()) {
    if (member.has_deadline())
      patience =
          std::min(patience, member.deadline() - context_.job_time() - 2 * tuning::kExitMargin);
  }
  return patience;
}

}  // namespace bellows::protocol
