#include "protocol/coordinator/office/chronicle.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "store/history/history_reader.hpp"
#include "wire/record_codec.hpp"

namespace bellows::protocol {
namespace {

using wire::is_for_output;

/// Such as `rollback` or `warning`. It is no decision, but no later event makes up for it.
bool is_note(const wire::Event& event) {
  return !event.has_version() && !is_for_output(event) && event.event() != "saved";
}

}  // namespace

Chronicle::Chronicle(Context& context, const wire::Record& record)
    : context_(context),
      term_(record.term()),
      last_decided_(record.version() - record.claims()),
      tasks_(context.world()),
      bequeathed_(record.events().begin(), record.events().end()),
      unsynced_(bequeathed_),
      wants_sync_(!bequeathed_.empty()),
      in_doubt_(wants_sync_) {
  for (const auto& event : unsynced_) {
    if (event.event() == "output") unsynced_output_bytes_ += event.ByteSizeLong();
  }
}

wire::Event Chronicle::event(const char* name) const {
  wire::Event event;
  event.set_t(context_.job_time());
  event.set_event(name);
  return event;
}

Seconds Chronicle::backdate(Seconds at) const {
  constexpr Seconds kTick = 1e-6;
  return std::min(context_.job_time(), std::max(at, latest_t_ + kTick));
}

void Chronicle::log(wire::Event event) {
  latest_t_ = std::max(latest_t_, event.t());
  // Output is bounded by holding the job instead. It counts only after its `step` event.
  const bool is_output = event.event() == "output";
  if (!is_output && failing_ &&
      pending_.size() >= (is_note(event) ? 2 : 1) * tuning::kMaxPendingEvents) {
    if (event.event() == "step") skipped_step_ = std::move(event);
    return;
  }
  if (event.event() == "step") skipped_step_.reset();
  if (is_output && skipped_step_) enqueue(*std::exchange(skipped_step_, std::nullopt));
  enqueue(std::move(event));
}

void Chronicle::enqueue(wire::Event event) {
  remember(event);
  pending_.push_back(std::move(event));
}

void Chronicle::remember(const wire::Event& event) {
  if (event.event() == "step") silent_step_ = event;
  const bool is_output = event.event() == "output";
  if (is_output && silent_step_) unsynced_.push_back(*std::exchange(silent_step_, std::nullopt));
  if (is_output || event.has_version() || is_note(event)) unsynced_.push_back(event);
  if (is_output) unsynced_output_bytes_ += event.ByteSizeLong();
  // A successor must not go back behind a save that a client has heard of.
  const bool is_promise = event.has_version() || event.event() == "saved";
  wants_sync_ =
      wants_sync_ || is_promise || unsynced_.size() >= tuning::kSyncEveryEvents || is_full();
}

void Chronicle::entrust(wire::Record& record, std::size_t room_for_output) const {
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
  for (auto event = unsynced_.begin(); event != unsynced_.end(); ++event) {
    const bool goes = is_note(*event) ? notes_left-- <= tuning::kMaxNotesInLedger && in_doubt_
                                      : event->has_version() || event < end_of_output;
    if (goes) *record.add_events() = *event;
  }
  record.mutable_events()->MergeFrom(newest);
}

bool Chronicle::can_secure_output(Step step) {
  std::size_t bytes = 0;
  for (const auto& event : unsynced_) {
    if (!is_for_output(event)) continue;
    if (event.step() > step) break;
    bytes += event.ByteSizeLong();
    if (bytes > tuning::kOutputInLedgerBytes) break;
  }
  wants_sync_ = wants_sync_ || bytes > tuning::kOutputInLedgerBytes;
  return bytes <= tuning::kOutputInLedgerBytes;
}

bool Chronicle::is_full() const {
  return unsynced_output_bytes_ > tuning::kMaxUnsyncedOutputBytes;
}

bool Chronicle::is_output_at_risk() const {
  return in_doubt_ && std::ranges::any_of(unsynced_, is_for_output);
}

void Chronicle::warn(std::string why) {
  context_.world().log(why);
  auto warning = event("warning");
  warning.set_why(std::move(why));
  log(std::move(warning));
}

void Chronicle::remind(const std::string& topic, std::string why) {
  std::erase_if(silent_until_,
                [&](const auto& entry) { return context_.has_passed(entry.second); });
  if (silent_until_.emplace(topic, context_.now() + tuning::kBetweenWarnings).second)
    warn(std::move(why));
}

void Chronicle::after_writing(bool durably, std::function<void()> callback) {
  wants_sync_ = wants_sync_ || durably;
  // The disk may have room again since it last refused.
  if (durably) next_try_ = 0;
  const bool needs_another = durably || !pending_.empty() || !extras_.empty();
  waiters_.push_back({batches_begun_ + (needs_another ? 1 : 0), context_.after(durably ? 30 : 1),
                      durably ? failures_ + (busy_ ? 2 : 1) : 0, std::move(callback)});
  context_.again();
}

bool Chronicle::is_in_trouble() const {
  return in_doubt_ || (busy_ && context_.now() > busy_since_ + context_.failure_timeout() / 2);
}

void Chronicle::advance() {
  // A disk that hangs is waited for no more than one that fails.
  const bool hangs = busy_ && context_.due(busy_since_ + context_.shared_disk().hang_time());
  if (hangs && !std::exchange(tried_, true)) context_.again();
  if (!busy_ && !deposed_ && context_.due(next_try_)) {
    if (!writer_) {
      open();
    } else if (!extras_.empty() || wants_sync_ ||
               (!pending_.empty() &&
                (!waiters_.empty() || context_.due(written_at_ + tuning::kBusyReview)))) {
      write();
    }
  }
  while (!waiters_.empty() && !deposed_) {
    const auto& first = waiters_.front();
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

void Chronicle::open() {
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
    if (*past) std::tie(inherited_, loose_ends_) = **past;
    read_ = read_ || past->has_value();
    if (!writer.value) return failed(writer.error);
    writer_ = std::move(*writer.value);
    deposed_ = writer_ == nullptr;
    if (!deposed_) opened();
  });
}

void Chronicle::opened() {
  failing_ = false;
  inherited_ = writer_->inherited();
  last_step_ = inherited_.last_step;
  reached_ = inherited_.reached;
  std::erase_if(bequeathed_, [&](const wire::Event& event) {
    if (is_note(event)) return store::microseconds_of(event) <= inherited_.microseconds;
    return event.has_version() ? event.version() <= inherited_.version : event.step() <= last_step_;
  });
  for (const auto& event : bequeathed_) {
    if (event.event() == "snapshot") inherited_.snapshot = event.step();
  }
  pending_.insert(pending_.begin(), bequeathed_.begin(), bequeathed_.end());
  bequeathed_.clear();
}

/// A replay gives the same output again. Output follows its `step` event, in the same batch.
/// Supersteps that had none may be missing, if their coordinator went while the disk was failing.
void Chronicle::drop_repeated_output() {
  bool is_replay = false;
  std::optional<std::pair<Step, Step>> missing;
  const auto is_repeated = [&](const wire::Event& event) {
    if (event.event() == "step") {
      if (reached_ && event.step() > *reached_ + 1)
        missing = {std::min(missing ? missing->first : event.step(), *reached_ + 1),
                   std::max(missing ? missing->second : 0, event.step() - 1)};
      is_replay = last_step_ && event.step() <= *last_step_;
      last_step_ = std::max(last_step_.value_or(0), event.step());
    }
    reached_ = store::reached_after(reached_, event);
    return is_replay && event.event() == "output";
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

void Chronicle::write() {
  BELLOWS_CHECK(writer_ != nullptr && !busy_ && !deposed_);
  busy_ = true;
  written_at_ = context_.now();
  busy_since_ = context_.now();
  ++batches_begun_;
  drop_repeated_output();
  const auto events = std::make_shared<std::vector<wire::Event>>(std::exchange(pending_, {}));
  vetted_ = 0;
  const bool sync = std::exchange(wants_sync_, false);
  const auto work = [writer = writer_, events, sync, extras = std::exchange(extras_, {})] {
    for (const auto& extra : extras) extra(*writer);
    writer->append(*events, sync);
    events->clear();
    // What is written after a successor's seal is never read, so nothing may rest on it.
    return sync && writer->is_deposed();
  };
  const auto synced = sync ? std::ssize(unsynced_) : 0;
  const auto synced_bytes = sync ? unsynced_output_bytes_ : 0;
  tasks_.run(Pool::kHistory, "history", {}, work, [=, this](auto written) {
    busy_ = false;
    batches_ended_ = batches_begun_;
    if (written.value) {
      deposed_ = *written.value;
      failing_ = false;
      in_doubt_ = in_doubt_ && !sync;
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

void Chronicle::failed(const std::string& error) {
  if (!failing_) warn("cannot write the job's history: " + error);
  failing_ = in_doubt_ = wants_sync_ = true;
  ++failures_;
  extras_.clear();
  next_try_ = context_.after(1);
}

}  // namespace bellows::protocol
