#include "protocol/coordinator/history/event_log.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <iterator>
#include <tuple>
#include <utility>

#include "protocol/coordinator/history/abridgement.hpp"
#include "protocol/coordinator/history/tuning.hpp"
#include "protocol/coordinator/tuning.hpp"
#include "store/history/history_reader.hpp"
#include "wire/record_codec.hpp"

namespace bellows::protocol {
namespace {

using wire::is_for_output;
using wire::is_progress;

/// Such as `rollback` or `warning`. It is no decision, but no later event makes up for it.
bool is_note(const wire::Event& event) {
  return !event.has_version() && !is_for_output(event) && !is_progress(event);
}

bool is_of_file(const wire::Event& event) {
  return wire::is_file_record(event) || store::takes_back(event);
}

/// Writes abridgements out, in batches that bound the memory. If it throws, `events` is left with
/// those that are still to be written.
void append_in_full(store::HistoryWriter& writer, std::vector<wire::Event>& events, bool sync) {
  while (std::ranges::any_of(events, &wire::Event::has_abridgement)) {
    std::vector<wire::Event> batch;
    auto next = events.begin();
    for (; next != events.end(); ++next) {
      if (!next->has_abridgement()) {
        batch.push_back(*next);
      } else if (batch.size() < 2 * tuning::kMaxPendingEvents) {
        std::ranges::move(unabridge(*next), std::back_inserter(batch));
      } else {
        break;
      }
    }
    writer.append(batch, true);
    events.erase(events.begin(), next);
  }
  writer.append(events, sync);
  events.clear();
}

/// Gives those that fail, and the last error.
std::pair<std::vector<EventLog::Extra>, std::string> try_each(
    const std::vector<EventLog::Extra>& extras, store::HistoryWriter& writer) {
  std::pair<std::vector<EventLog::Extra>, std::string> failed;
  for (const auto& extra : extras) {
    try {
      extra(writer);
    } catch (const Error& error) {
      failed.first.push_back(extra);
      failed.second = error.what();
    }
  }
  return failed;
}

}  // namespace

std::vector<wire::Event> not_yet_logged(const std::vector<wire::Event>& bequeathed,
                                        const store::Summary& history, bool is_excerpt) {
  std::vector<wire::Event> events;
  for (const auto& event : bequeathed) {
    if (!event.has_abridgement()) {
      if (store::lacks(history, event) || (is_excerpt && store::is_later_hand_in(history, event)))
        events.push_back(event);
      continue;
    }
    for (auto& one : unabridge(event)) {
      if (!store::lacks(history, one)) continue;
      // Its time is only a guess, and should not make the history's times go back.
      one.set_t(std::max(one.t(), 1e-6 * static_cast<double>(history.microseconds)));
      events.push_back(std::move(one));
    }
  }
  return events;
}

EventLog::EventLog(Context& context, const wire::Record& record, const wire::Arrears& arrears)
    : context_(context),
      term_(record.term()),
      last_decided_(record.version() - record.claims()),
      tasks_(context.world()),
      files_(context, term_, [this](std::string why) { warn(std::move(why)); }) {
  inherit(arrears.events());
  inherit(record.events());
}

void EventLog::inherit(const Events& left) {
  std::vector<wire::Event> events(left.begin(), left.end());
  // The decisions in a record's last version were written there before they were logged.
  for (auto& event : events) {
    if (event.has_version() && !event.has_serial()) number(event);
  }
  auto added = not_yet_logged(events, bequest_, /*is_excerpt=*/true);
  if (added.empty()) return;
  for (const auto& event : added) store::include(bequest_, event);
  // The first stay abridged.
  if (logged_++ > 0) events = std::move(added);
  for (const auto& event : events) {
    if (wire::is_output(event)) unsynced_output_bytes_ += event.ByteSizeLong();
    unsynced_.push_back(event);
    bequeathed_.push_back(event);
  }
  wants_sync_ = in_doubt_ = true;
  if (writer_) return log_bequest(pending_.end());
  if (read_) count_in_bequest();
}

void EventLog::number(wire::Event& event) {
  event.set_term(term_);
  event.set_serial(++last_serial_);
}

wire::Event EventLog::event(const char* name) const {
  wire::Event event;
  event.set_t(context_.job_time());
  event.set_event(name);
  return event;
}

Seconds EventLog::backdate(Seconds at) const {
  constexpr Seconds kTick = 1e-6;
  return std::min(context_.job_time(), std::max(at, latest_t_ + kTick));
}

void EventLog::log(wire::Event event) {
  latest_t_ = std::max(latest_t_, event.t());
  // Supersteps are bounded by abridging them, and output, saves and snapshots by holding the job.
  // Decisions are few, and clients wait for them.
  const bool is_crowded = failing_ && pending_.size() >= tuning::kMaxPendingEvents;
  if (is_crowded && event.event() == "step") abridge_silent_step();
  if (is_crowded && is_note(event) && event.event() != "snapshot" &&
      pending_.size() >= 2 * tuning::kMaxPendingEvents)
    return;
  ++logged_;
  number(event);
  remember(event);
  pending_.push_back(std::move(event));
}

/// What has been tried before may be on the disk, and must come again as it was.
void EventLog::abridge_silent_step() {
  const std::size_t untried = pending_.size() - vetted_;
  if (untried == 0 || pending_.back().event() != "step") return;
  if (untried > 1 && extend(pending_.end()[-2], pending_.back())) return pending_.pop_back();
  pending_.back() = abridge(std::move(pending_.back()));
}

void EventLog::remember(const wire::Event& event) {
  const bool is_output = wire::is_output(event);
  if (is_output && silent_step_) unsynced_.push_back(*std::exchange(silent_step_, std::nullopt));
  remember_silent_step();
  if (event.event() == "step") {
    silent_step_ = event;
  } else if (is_progress(event)) {
    remember_progress(event);
  } else {
    unsynced_.push_back(event);
  }
  if (is_output) unsynced_output_bytes_ += event.ByteSizeLong();
  // A successor must not go back behind a save that a client has heard of.
  const bool is_promise = event.has_version() || event.event() == "saved";
  wants_sync_ =
      wants_sync_ || is_promise || unsynced_.size() >= tuning::kSyncEveryEvents || is_full();
}

void EventLog::remember_silent_step() {
  if (silent_step_) remember_progress(*std::exchange(silent_step_, std::nullopt));
}

void EventLog::remember_progress(const wire::Event& event) {
  if (std::ssize(unsynced_) > syncing_ && extend(unsynced_.back(), event)) return;
  unsynced_.push_back(event.event() == "step" ? abridge(event) : event);
}

void EventLog::entrust(wire::Record& record, std::size_t room_for_output) const {
  // A superstep's output goes whole or not at all.
  auto end_of_output = unsynced_.begin();
  std::size_t bytes = 0;
  for (auto event = unsynced_.begin(); event != unsynced_.end() && bytes <= room_for_output;
       ++event) {
    if (event->event() == "step") end_of_output = event;
    if (is_for_output(*event)) bytes += event->ByteSizeLong();
  }
  if (bytes <= room_for_output) end_of_output = unsynced_.end();

  const auto newest = std::exchange(*record.mutable_events(), {});
  auto notes_left = std::ranges::count_if(unsynced_, is_note);
  std::size_t progress_bytes = 0;
  for (auto event = unsynced_.begin(); event != unsynced_.end(); ++event) {
    // A superstep that the history has is taken to have its output there, so none goes without.
    bool goes = event->has_version() || event < end_of_output;
    if (is_note(*event)) goes = notes_left-- <= tuning::kMaxNotesInLedger && is_in_trouble();
    if (goes && is_progress(*event)) {
      progress_bytes += event->ByteSizeLong();
      goes = progress_bytes <= tuning::kProgressInLedgerBytes && is_in_trouble();
    }
    if (goes) *record.add_events() = *event;
  }
  record.mutable_events()->MergeFrom(newest);
}

EventLog::Events EventLog::arrears() {
  remember_silent_step();
  return {unsynced_.begin(), unsynced_.end()};
}

bool EventLog::is_full() const {
  return unsynced_output_bytes_ > tuning::kMaxUnsyncedOutputBytes ||
         (failing_ && pending_.size() >= 2 * tuning::kMaxPendingEvents);
}

bool EventLog::is_output_at_risk() const {
  return in_doubt_ && std::ranges::any_of(unsynced_, is_for_output);
}

void EventLog::warn(std::string why) {
  context_.world().log(why);
  auto warning = event("warning");
  warning.set_why(std::move(why));
  log(std::move(warning));
}

void EventLog::remind(const std::string& topic, std::string why) {
  std::erase_if(silent_until_,
                [&](const auto& entry) { return context_.has_passed(entry.second); });
  if (silent_until_.emplace(topic, context_.now() + tuning::kBetweenWarnings).second)
    warn(std::move(why));
}

void EventLog::after_writing(bool durably, std::function<void()> callback) {
  wants_sync_ = wants_sync_ || durably;
  // The disk may have room again since it last refused.
  if (durably) next_try_ = 0;
  const bool has_extras = !extras_.empty() && context_.has_passed(extras_due_);
  const bool needs_another = durably || !pending_.empty() || has_extras;
  waiters_.push_back({batches_begun_ + (needs_another ? 1 : 0), context_.after(durably ? 30 : 1),
                      durably ? failures_ + (busy_ ? 2 : 1) : 0, std::move(callback)});
  context_.again();
}

void EventLog::after_writing_all(Seconds patience, std::function<void()> callback) {
  after_writing(true, std::move(callback));
  waiters_.back().insists_until = context_.now() + patience;
}

bool EventLog::is_in_trouble() const {
  return in_doubt_ || (busy_ && context_.now() > busy_since_ + context_.failure_timeout() / 2);
}

void EventLog::advance() {
  remember_silent_step();
  // A disk that hangs is waited for no more than one that fails.
  const bool hangs = busy_ && context_.due(busy_since_ + context_.shared_disk().hang_time());
  if (hangs && !std::exchange(tried_, true)) context_.again();
  if (!busy_ && !deposed_ && context_.due(next_try_)) {
    if (!writer_) {
      open();
    } else if (needs_first_output()) {
      read_first_output();
    } else if ((!extras_.empty() && context_.due(extras_due_)) || wants_sync_ ||
               (!pending_.empty() &&
                (!waiters_.empty() || context_.due(written_at_ + tuning::kBusyReview)))) {
      write();
    }
  }
  if (!deposed_) files_.advance();
  call_back(hangs);
}

bool EventLog::has_published_files() const {
  return files_.is_idle() && !is_writing_files_ && std::ranges::none_of(pending_, is_of_file);
}

void EventLog::call_back(bool hangs) {
  while (!waiters_.empty() && !deposed_) {
    const auto& first = waiters_.front();
    const bool is_all_written =
        !busy_ && !in_doubt_ && extras_.empty() && (files_.is_idle() || !files_.error().empty());
    if (!is_all_written && !hangs && !context_.due(first.insists_until)) break;
    if (first.batch > batches_ended_) {
      const bool has_failed = hangs || (failing_ && failures_ >= first.failures);
      if (!has_failed && !context_.due(first.deadline)) break;
      in_doubt_ = wants_sync_ = true;
    }
    const auto callback = first.callback;
    waiters_.pop_front();
    callback();
    context_.again();
  }
}

void EventLog::open() {
  busy_ = true;
  busy_since_ = context_.now();
  const store::Head head{term_, {context_.self(), context_.config().info.address()}};
  // A full disk can still be read.
  const auto past = std::make_shared<std::optional<std::pair<store::Summary, store::LooseEnds>>>();
  const auto work = [head, past, version = last_decided_, disk = context_.config().job_disk] {
    const auto read = [&] {
      const auto summary = store::summarise(*disk, store::Extent::kWritten);
      *past = {summary, summary.version > version ? store::loose_ends(*disk) : store::LooseEnds{}};
    };
    read();
    const std::shared_ptr writer = store::open_history(disk, head);
    if (writer && writer->inherited().version != (*past)->first.version)
      read();  // It was still writing.
    return writer;
  };
  tasks_.run(Pool::kHistory, "open history", {}, work, [this, past](auto writer) {
    busy_ = false;
    tried_ = true;
    if (*past) {
      std::tie(inherited_, loose_ends_) = **past;
      count_in_bequest();
    }
    read_ = read_ || past->has_value();
    if (!writer.value) return failed(writer.error);
    writer_ = std::move(*writer.value);
    deposed_ = writer_ == nullptr;
    if (!deposed_) opened();
  });
}

void EventLog::opened() {
  failing_ = false;
  inherited_ = writer_->inherited();
  last_step_ = inherited_.last_step;
  reached_ = inherited_.reached;
  has_output_ = inherited_.has_programs_output;
  drafts_ = inherited_.drafts;
  if (inherited_.has_files) files_.wake();
  log_bequest(pending_.begin());
}

void EventLog::log_bequest(std::vector<wire::Event>::const_iterator at) {
  const auto events = not_yet_logged(bequeathed_, inherited_);
  pending_.insert(at, events.begin(), events.end());
  count_in_bequest();
  bequeathed_.clear();
}

/// What is about to be logged for a predecessor binds its successor too.
void EventLog::count_in_bequest() {
  for (const auto& event : not_yet_logged(bequeathed_, inherited_)) {
    inherited_.saved = store::saved_after(inherited_.saved, event);
    inherited_.snapshot = store::snapshot_after(inherited_.snapshot, event);
  }
}

/// A coordinator that cannot read the history makes again any snapshot that it is not sure of.
bool EventLog::repeats_snapshot(const wire::Event& event) {
  const auto mark = store::snapshot_after({}, event);
  if (!mark) return false;
  if (mark <= writer_->inherited().snapshot || mark < last_snapshot_) return true;
  if (std::exchange(last_snapshot_, mark) != mark) last_snapshot_files_.clear();
  return !last_snapshot_files_.insert(event.file()).second;
}

/// Of a superstep that an earlier term has logged. What a predecessor left of its own replay comes
/// without the output.
bool EventLog::is_own_replay(const wire::Event& event) const {
  return event.event() == "step" && event.term() == term_ && event.step() <= inherited_.last_step;
}

/// While a node remembers the first run, a replay is held against that run's globals. Otherwise a
/// node that erred and died with all the others would leave its output behind.
bool EventLog::needs_first_output() const {
  if (first_output_ || inherited_.last_step <= context_.order().first_run().step()) return false;
  return std::any_of(pending_.begin() + static_cast<std::ptrdiff_t>(vetted_), pending_.end(),
                     [this](const wire::Event& event) { return is_own_replay(event); });
}

void EventLog::read_first_output() {
  busy_ = true;
  busy_since_ = context_.now();
  const auto is_disk_well = std::make_shared<bool>();
  const auto work = [is_disk_well, disk = context_.config().job_disk] {
    store::summarise(*disk, store::Extent::kWritten);
    *is_disk_well = true;
    return store::read_output_digests(*disk);
  };
  tasks_.run(Pool::kHistory, "read output", {}, work, [this, is_disk_well](auto digests) {
    busy_ = false;
    if (digests.value) {
      first_output_ = std::move(*digests.value);
    } else if (!*is_disk_well) {
      // It would take no new events either, so nothing is gained by giving up.
      remind("first output",
             "the replay waits until the job's history can be read: " + digests.error);
      next_try_ = context_.after(1);
    } else if (++failed_readings_ < tuning::kReadingsOfOldOutput) {
      next_try_ = context_.after(1);
    } else {
      // An old file that cannot be read must not keep new events from the disk.
      first_output_ = {.after = inherited_.checkpoint, .is_unknown = has_output_};
      warn("the replay's output cannot be compared with the first run's, and takes its place: " +
           digests.error);
    }
  });
}

std::vector<wire::Event>::const_iterator EventLog::find_other_output() const {
  if (!first_output_) return pending_.end();
  for (auto next = pending_.begin() + static_cast<std::ptrdiff_t>(vetted_); next != pending_.end();
       ++next) {
    if (!is_own_replay(*next) || next->step() <= first_output_->after) continue;
    std::uint64_t digest = 0;
    for (auto line = next + 1; line != pending_.end() && wire::is_output(*line); ++line)
      digest = store::digest_with(digest, *line);
    if (first_output_->is_unknown || digest != first_output_->of(next->step())) return next;
  }
  return pending_.end();
}

/// From the first superstep whose output differs, the replay's takes the place of the first run's.
void EventLog::supersede_if_different() {
  const auto other = find_other_output();
  if (other == pending_.end()) return;
  const Step last_alike = other->step() - 1;
  auto mark = event("superseded");
  mark.set_t(other->t());
  mark.set_step(last_alike);
  if (auto drafts = first_output_->drafts_at(last_alike).text(); !drafts.empty())
    mark.set_drafts(std::move(drafts));
  pending_.insert(other, std::move(mark));
  inherited_.last_step = last_alike;
  synced_step_ = std::min(synced_step_, last_alike);
  is_superseding_ = wants_sync_ = true;
}

bool EventLog::holds_the_job() const {
  return is_full() || is_superseding_ || needs_first_output() ||
         find_other_output() != pending_.end();
}

/// A replay gives the same output again. Output follows its `step` event, in the same batch.
/// Supersteps that had none may be missing, if their coordinator died with disk and ledger away.
void EventLog::drop_repeats() {
  // A program that ends without a superstep has no `step` event, and that is all its output.
  bool is_replay = has_output_;
  std::optional<std::pair<Step, Step>> missing;
  const auto is_repeated = [&](wire::Event& event) {
    if (event.event() == "step" || event.has_abridgement()) {
      const Step first = event.has_abridgement() ? event.abridgement().first_step() : event.step();
      if (reached_ && first > *reached_ + 1)
        missing = {std::min(missing ? missing->first : first, *reached_ + 1),
                   std::max(missing ? missing->second : 0, first - 1)};
      is_replay = last_step_ && event.step() <= *last_step_;
      last_step_ = std::max(last_step_.value_or(0), event.step());
    }
    if (store::takes_back(event)) last_step_ = std::min(last_step_, std::optional(event.step()));
    reached_ =
        event.has_abridgement() ? event.step() : store::reached_after(reached_, last_step_, event);
    has_output_ = store::has_output_after(has_output_, event);
    if (event.event() == "rollback") is_replay = has_output_;
    if (wire::is_output(event) && drafts_.is_repeat(event, is_replay)) return true;
    // A replay's helper may be quicker than the first run's. The files' steps must not go back.
    if (drafts_.awaits(event)) event.set_step(std::max(event.step(), last_step_.value_or(0)));
    drafts_.include(event);
    return repeats_snapshot(event);
  };
  std::size_t kept = vetted_;
  for (std::size_t i = vetted_; i < pending_.size(); ++i) {
    if (!is_repeated(pending_[i])) std::swap(pending_[kept++], pending_[i]);
  }
  pending_.resize(kept);
  if (!missing) return;
  warn(
      fmt::format("the history lacks `step` events from superstep {} to {}, as they could not be "
                  "written in time",
                  missing->first, missing->second));
}

void EventLog::write() {
  BELLOWS_CHECK(writer_ != nullptr && !busy_ && !deposed_);
  busy_ = true;
  written_at_ = context_.now();
  busy_since_ = context_.now();
  ++batches_begun_;
  supersede_if_different();
  drop_repeats();
  const auto events = std::make_shared<std::vector<wire::Event>>(std::exchange(pending_, {}));
  vetted_ = 0;
  // A rewind is nothing to a program that has written no file.
  is_writing_files_ = std::ranges::any_of(*events, [this](const wire::Event& event) {
    return files_.has_begun() ? is_of_file(event) : wire::is_file_record(event);
  });
  const bool sync = std::exchange(wants_sync_, false);
  const auto left = std::make_shared<std::pair<std::vector<Extra>, std::string>>();
  const auto work = [writer = writer_, events, sync, left, extras = std::exchange(extras_, {})] {
    *left = try_each(extras, *writer);
    append_in_full(*writer, *events, sync);
    // What is written after a successor's seal is never read, so nothing may rest on it.
    return sync && writer->is_deposed();
  };
  const auto synced = syncing_ = sync ? std::ssize(unsynced_) : 0;
  const auto synced_bytes = sync ? unsynced_output_bytes_ : 0;
  const auto mark = sync ? logged_ : synced_;
  tasks_.run(Pool::kHistory, "history", {}, work, [=, this](auto written) {
    busy_ = false;
    syncing_ = 0;
    batches_ended_ = batches_begun_;
    if (std::exchange(is_writing_files_, false)) files_.wake();
    keep_extras(std::move(left->first), written.value ? left->second : "");
    if (written.value) {
      deposed_ = *written.value;
      failing_ = false;
      if (!deposed_) synced_ = mark;
      if (!deposed_ && sync) synced_step_ = last_step_.value_or(0);
      in_doubt_ = in_doubt_ && !sync;
      is_superseding_ = is_superseding_ && !sync;
      BELLOWS_CHECK(synced <= std::ssize(unsynced_) && synced_bytes <= unsynced_output_bytes_);
      unsynced_.erase(unsynced_.begin(), unsynced_.begin() + synced);
      unsynced_output_bytes_ -= synced_bytes;
      return;
    }
    vetted_ = events->size();
    pending_.insert(pending_.begin(), events->begin(), events->end());
    failed(written.error);
  });
}

void EventLog::keep_extras(std::vector<Extra> failed, const std::string& error) {
  if (failed.empty()) return;
  if (!error.empty()) remind("extras", "cannot write the job's history: " + error);
  extras_.insert(extras_.begin(), failed.begin(), failed.end());
  extras_due_ = context_.after(tuning::kRetry);
}

void EventLog::failed(const std::string& error) {
  if (!failing_) warn("cannot write the job's history: " + error);
  failing_ = in_doubt_ = wants_sync_ = true;
  ++failures_;
  next_try_ = context_.after(1);
}

}  // namespace bellows::protocol
