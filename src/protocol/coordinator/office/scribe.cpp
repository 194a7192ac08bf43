#include "protocol/coordinator/office/scribe.hpp"

#include <algorithm>
#include <utility>

#include "wire/record_codec.hpp"

namespace bellows::protocol {

Scribe::Scribe(Context& context, Chronicle& chronicle, Draft& draft, wire::Record record,
               Hooks hooks)
    : context_(context),
      chronicle_(chronicle),
      draft_(draft),
      hooks_(std::move(hooks)),
      tasks_(context.world()),
      term_(record.term()),
      written_(std::move(record)),
      ledger_stamp_(stamp_of(written_)),
      confirmed_(written_.version()),
      published_(written_.version()),
      kept_layout_(written_.layout().number()),
      next_audit_(context.now() + tuning::kAuditInterval) {}

/// The ledger may have taken that write, or may yet. Then the next one goes over it, and as it was
/// never published nothing rests on it.
bool Scribe::retract(const std::function<bool(const wire::Event&)>& is_it) {
  if (busy_ || written_.term() != term_) return false;
  if (!draft_.retract(is_it, writing_ ? &written_ : nullptr)) return false;
  writing_ = false;
  return true;
}

void Scribe::when_published(std::function<void()> callback) {
  if (has_published_all()) return callback();
  waiters_.emplace_back(draft_.record().version() + (draft_.has_changed() ? 1 : 0),
                        std::move(callback));
}

void Scribe::reconcile(const store::Summary& history) {
  if (!chronicle_.is_ahead_of_ledger()) return;
  // A job that is over deletes its ledger, so an empty one is no surprise if no node was at work.
  if (written_.version() > written_.claims() || !chronicle_.loose_ends().nodes.empty()) {
    chronicle_.warn("the ledger is older than the job's history; it must have been restored");
  }
  draft_.catch_up(written_, history, chronicle_.loose_ends());
}

void Scribe::advance() {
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
Seconds Scribe::next_write_at() const {
  const auto gist = [](const wire::Record& record) {
    return std::tuple(record.term(), record.era(), record.state(), record.layout().number(),
                      record.last_resize());
  };
  if (gist(draft_.record()) != gist(written_)) return -kNever;
  return began_writing_at_ + tuning::kWriteGapForEach * draft_.record().members_size();
}

void Scribe::begin_write() {
  began_writing_at_ = context_.now();
  writing_ = true;
  next_try_ = 0;
  written_ = draft_.next_version(written_);
  chronicle_.entrust(written_, has_ended(written_) || chronicle_.is_output_at_risk()
                                   ? tuning::kOutputInLedgerBytes
                                   : 0);
}

void Scribe::write() {
  BELLOWS_CHECK(writing_ && !busy_ && !deposed_);
  busy_ = true;
  context_.world().swap_ledger(ledger_stamp_, {stamp_of(written_), wire::pack_record(written_)},
                               tasks_.guard([this](auto entry) { answered(std::move(entry)); }));
}

/// Finds out soon, and not only at the next resize, if we were deposed or the ledger went back. It
/// does not hold up a write, so its answer may be out of date.
void Scribe::audit() {
  next_audit_ = kNever;
  const auto read = [this, version = written_.version()](std::optional<LedgerEntry> entry) {
    next_audit_ = context_.after(tuning::kAuditInterval);
    if (writing_ || version != written_.version()) return;
    away_ = !entry;
    if (entry && entry->stamp != ledger_stamp_) draft_.touch();
  };
  context_.world().read_ledger(tasks_.guard(read));
}

void Scribe::answered(std::optional<LedgerEntry> entry) {
  busy_ = false;
  away_ = !entry;
  if (!entry) {
    // A rival may be elected meanwhile, and a ledger that then went back would take this write.
    chronicle_.look_for_successor();
    next_try_ = context_.after(0.2);
    return;
  }
  ledger_stamp_ = entry->stamp;
  if (entry->stamp == stamp_of(written_)) return committed();
  const auto found = wire::unpack_record(entry->value);
  if (found && found->term() >= term_ && found->coordinator() != context_.self()) {
    deposed_ = true;
  } else if (!is_knock(entry->stamp) && (!found || found->version() <= confirmed_)) {
    chronicle_.warn("the ledger has gone back to an older state; writing the current one over it");
    // It has also forgotten any successor of ours. A sync finds that one in the history.
    busy_ = true;
    chronicle_.after_writing(true, [this] { busy_ = false; });
  }
}

void Scribe::committed() {
  BELLOWS_CHECK(written_.version() > confirmed_);
  writing_ = false;
  confirmed_ = written_.version();
  departed_.clear();
  for (const auto& departure : written_.departures()) departed_[departure.id()] = departure.why();
  // Stamped now, as they have only now happened.
  for (auto event : written_.events()) {
    if (event.version() != written_.version()) continue;
    event.set_t(context_.job_time());
    chronicle_.log(std::move(event));
  }
  if (std::exchange(kept_layout_, written_.layout().number()) != written_.layout().number()) {
    chronicle_.also([record = written_](auto& writer) { writer.keep_layout(record); });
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
  if (!has_ended(written_)) return chronicle_.after_writing(false, std::move(publish));
  chronicle_.after_writing_all(patience_at_the_end(), std::move(publish));
}

/// All nodes exit when they hear of the end, and nobody is then left to write of it.
Seconds Scribe::patience_at_the_end() const {
  Seconds patience = tuning::kPatienceAtTheEnd;
  for (const auto& member : written_.members()) {
    if (member.has_deadline())
      patience =
          std::min(patience, member.deadline() - context_.job_time() - 2 * tuning::kExitMargin);
  }
  return patience;
}

}  // namespace bellows::protocol
