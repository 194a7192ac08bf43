#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "protocol/coordinator/history/file_publishing.hpp"
#include "protocol/core/context.hpp"
#include "protocol/core/tasks.hpp"
#include "store/history/history.hpp"
#include "store/history/history_reader.hpp"
#include "store/history/output_digests.hpp"

namespace bellows::protocol {

/// The events that a coordinator left, less those that the history has.
std::vector<wire::Event> not_yet_logged(const std::vector<wire::Event>& bequeathed,
                                        const store::Summary& history, bool is_excerpt = false);

/// Writes the coordinator's events to the history, in the background. A failing disk delays the job
/// by a bounded time, unless megabytes of the program's output are waiting for it.
class EventLog {
 public:
  using Extra = std::function<void(store::HistoryWriter&)>;

  using Events = google::protobuf::RepeatedPtrField<wire::Event>;

  /// `record` is the first of this term. Whatever the history lacks of `arrears`, and then of the
  /// record's events, is logged first.
  EventLog(Context& context, const wire::Record& record, const wire::Arrears& arrears);
  /// Takes on more that a predecessor left. Only before this term has logged a superstep.
  void inherit(const Events& left);

  wire::Event event(const char* name) const;
  /// The time for an event that is heard of late. It is never before that of the last one logged.
  Seconds backdate(Seconds at) const;
  void log(wire::Event event);
  void warn(std::string why);
  /// For a trouble that lasts, and so may be found at every review. Each topic is warned of at
  /// once, and then only now and then.
  void remind(const std::string& topic, std::string why);

  /// Has something else written, just ahead of the events that are waiting. If that fails it is
  /// tried again, and the events do not wait for it.
  void also(Extra extra) {
    extras_.push_back(std::move(extra));
    extras_due_ = 0;
  }

  /// Calls back, in order, once all so far is written, and synced if `durably`; or once the disk
  /// has failed, or kept us waiting too long.
  void after_writing(bool durably, std::function<void()> callback);
  /// As if `durably`, but a disk that fails is tried for this long, and with all extras.
  void after_writing_all(Seconds patience, std::function<void()> callback);

  /// Has is_deposed() brought up to date soon.
  void look_for_successor() { wants_sync_ = true; }

  void advance();

  /// Puts into the record what must never be lost and may not be on disk: the decisions, and as
  /// many supersteps' output as fit in `room_for_output` bytes. While the disk is in trouble, the
  /// latest events of other kinds go too, and `step` and `saved` events in an abridged form.
  void entrust(wire::Record& record, std::size_t room_for_output) const;
  /// All that may not be on disk, with `step` and `saved` events abridged.
  Events arrears();
  /// Stands for all that has been logged so far.
  std::uint64_t mark() const { return logged_; }
  bool is_synced(std::uint64_t mark) const { return mark <= synced_; }
  /// The highest superstep that the history is known to have durably.
  Step synced_step() const { return std::max(synced_step_, inherited_.last_step.value_or(0)); }
  /// Too much that may not be dropped is waiting for the disk. Or a replay's output has yet to be
  /// compared, or to take the first run's place: a successor would take it for a repeat.
  bool holds_the_job() const;
  /// There is output that the disk has refused, or has not taken in time.
  bool is_output_at_risk() const;

  /// The disk has failed, or kept us waiting too long, since the last sync.
  bool is_in_trouble() const;

  FilePublishing& files() { return files_; }
  /// Whether JOB/files has all that has been logged.
  bool has_published_files() const;

  bool has_tried_to_open() const { return tried_; }
  bool is_open() const { return writer_ != nullptr; }
  /// Until then, `inherited` is empty for want of knowing.
  bool has_been_read() const { return read_; }
  bool is_deposed() const { return deposed_; }
  /// What earlier coordinators logged; nothing if their files could not be read.
  const store::Summary& inherited() const { return inherited_; }
  bool is_ahead_of_ledger() const { return inherited_.version > last_decided_; }
  /// If the history has gone further than the record, what it leaves open.
  const store::LooseEnds& loose_ends() const { return loose_ends_; }

 private:
  struct Waiter {
    std::uint64_t batch = 0;
    Seconds deadline = 0;
    std::uint64_t failures = 0;  ///< By that count, the disk has refused what it waits for.
    std::function<void()> callback;
    Seconds insists_until = -kNever;
  };

  bool is_full() const;
  void number(wire::Event& event);
  void open();
  void opened();
  void log_bequest(std::vector<wire::Event>::const_iterator at);
  void count_in_bequest();
  void write();
  void keep_extras(std::vector<Extra> failed, const std::string& error);
  void call_back(bool hangs);
  void remember_progress(const wire::Event& event);
  void remember_silent_step();
  void abridge_silent_step();
  void remember(const wire::Event& event);
  void failed(const std::string& error);
  bool repeats_snapshot(const wire::Event& event);
  bool is_own_replay(const wire::Event& event) const;
  bool needs_first_output() const;
  void read_first_output();
  std::vector<wire::Event>::const_iterator find_other_output() const;
  void supersede_if_different();
  void drop_repeats();

  Context& context_;
  const std::uint64_t term_;
  const std::uint64_t last_decided_;  ///< The version of the record, before any elections.
  Tasks tasks_;
  FilePublishing files_;
  bool is_writing_files_ = false;
  std::shared_ptr<store::HistoryWriter> writer_;
  store::Summary inherited_;
  store::LooseEnds loose_ends_;
  std::optional<Step> last_step_;
  std::optional<Step> reached_;  ///< Less than `last_step_` during a replay.
  bool has_output_ = false;      ///< Of this program, as far as repeats have been dropped.
  store::WaitingDrafts drafts_;  ///< Likewise.
  std::optional<store::SnapshotMark> last_snapshot_;
  std::set<std::string> last_snapshot_files_;
  std::optional<store::OutputDigests> first_output_;  ///< Once a replay has needed it.
  int failed_readings_ = 0;
  bool is_superseding_ = false;          ///< The event that says so has yet to be synced.
  store::Summary bequest_;               ///< Of all that predecessors have left.
  std::vector<wire::Event> bequeathed_;  ///< Of that, what waits for the history to open.
  std::vector<wire::Event> pending_;
  std::vector<wire::Event> unsynced_;       ///< With `saved` and silent `step` events abridged.
  std::ptrdiff_t syncing_ = 0;              ///< So many of them are in the write under way.
  std::optional<wire::Event> silent_step_;  ///< The last `step` event, until output follows it.
  std::size_t vetted_ = 0;                  ///< This many of them have been tried before.
  std::size_t unsynced_output_bytes_ = 0;
  std::map<std::string, Seconds> silent_until_;  ///< By topic.
  std::vector<Extra> extras_;
  std::deque<Waiter> waiters_;
  std::uint64_t last_serial_ = 0;
  std::uint64_t logged_ = 0;
  std::uint64_t synced_ = 0;
  Step synced_step_ = 0;
  std::uint64_t batches_begun_ = 0;
  std::uint64_t batches_ended_ = 0;
  std::uint64_t failures_ = 0;
  bool wants_sync_ = false;
  bool busy_ = false;
  bool tried_ = false;
  bool read_ = false;
  bool failing_ = false;
  bool in_doubt_ = false;  ///< Something has gone wrong since the last sync.
  bool deposed_ = false;
  Seconds next_try_ = 0;
  Seconds extras_due_ = 0;
  Seconds written_at_ = -kNever;
  Seconds latest_t_ = 0;
  Seconds busy_since_ = 0;
};

}  // namespace bellows::protocol
