#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>

#include "protocol/core/context.hpp"
#include "store/history/history_reader.hpp"

namespace bellows::protocol {

/// The record as it will be, and its one writer. The coordinator's other parts decide, and these
/// are all the changes that they can ask for. None has happened until the RecordWriter has had the
/// ledger take it. Its events are logged only then, so the history never tells of one that did not
/// happen.
class Draft {
 public:
  template <class Item>
  using List = google::protobuf::RepeatedPtrField<Item>;

  Draft(Context& context, wire::Record record);

  const wire::Record& record() const { return record_; }
  /// Null for any other node. Unlike find_member() it does not search, so a loop over nodes or
  /// tiles may call it.
  const wire::Member* member(NodeId node) const;

  /// An event that is logged if and when this version commits.
  wire::Event& announce(const char* name);
  wire::Event& announce(const char* name, const std::string& node, const std::string& why = "");
  void announce(const char* name, const wire::Member& member);
  /// Has a version written, even if nothing changes.
  void touch() { edit(); }
  /// The same, but nothing waits for it.
  void touch_aside() { edit_aside(); }

  // ---- Members.

  /// `age_s` is that of its process. A coordinator that has elected itself is listed already.
  void admit(const wire::NodeInfo& node, Seconds age_s);
  void set_working(NodeId node, bool is_working);
  void take_out_of_tree(NodeId leaver);
  void set_deadline(NodeId node, Seconds deadline, Seconds last_deadline, bool is_queued);
  void call_up_queue();
  void set_cannot_write(NodeId node, bool cannot);
  void remove(NodeId node, wire::Departure::Why why);
  /// Undoes remove().
  void reinstate(const wire::Member& member);
  /// One that has gone is a holder until that job time. See Departure.
  void await(NodeId departed, Seconds until, const wire::Member* staying = nullptr);
  void await_no_longer(const std::function<bool(const wire::Departure&)>& is_done);
  void await_nobody();
  void set_awaits_holders(bool awaits) {
    if (record_.awaits_holders() != awaits) edit_aside().set_awaits_holders(awaits);
  }
  /// For a coordinator whose job time is its own clock: each holder keeps the time that it had
  /// left.
  void await_by_own_clock();
  /// One that has gone turns out to have been sick.
  void refuse(NodeId departed);
  void keep(wire::Receipt receipt);
  /// A recovery may go back to this save, though the history does not name it.
  void vouch_for_save(Step step);
  void set_step_s(std::uint64_t resize, Seconds step_s);
  void offer_early_cut(std::uint64_t cut);
  void set_support(std::optional<std::uint32_t> support);
  void name_successor(NodeId node);
  /// Makes it a leaf of the tree until stock has been taken, so that no report has to pass it.
  void bypass(NodeId node) {
    if (bypassed_.insert(node).second) edit_aside();
  }
  // Each of these two has one writer, which tools/check_protocol.py sees to.
  List<wire::Retirement>& edit_retirements() { return *edit().mutable_retirements(); }
  List<wire::Dispute>& edit_disputes() { return *edit().mutable_disputes(); }

  // ---- Resizes.

  void begin_resize(wire::Resize resize);
  /// It waits for no other resize any longer.
  void set_going(std::uint64_t id);
  /// Some of its newcomers, but not all, go on with their shadows in a new wave.
  void split_wave(std::uint64_t id, const std::set<NodeId>& nodes);
  /// Gives those tiles of the only resize to others of its receivers, and amends the target.
  void redeal(const std::map<TileId, NodeId>& receivers);
  /// To follow any change to the resizes that are in it. It is given a new number.
  void set_target(std::optional<wire::Layout> target);
  /// A layout that has no number is given the next. `step` is the one under way. Drops the target.
  void commit_resizes(const std::vector<wire::Resize>& resizes, wire::Layout layout, Step step);
  /// Aborts all others. These may have fewer moves than they had.
  void keep_resizes(const std::vector<wire::Resize>& going_on, const std::string& why);
  void abort_resizes(const std::string& why) { keep_resizes({}, why); }
  void set_copy_moves(const std::vector<wire::CopyMove>& moves);

  // ---- Eras, each in three steps, and the end.

  void set_setbacks(const wire::Setbacks& setbacks) { *edit().mutable_setbacks() = setbacks; }
  void begin_era(const std::string& why);
  void commit_restore(wire::Restore restore, wire::Layout layout);
  void set_running() { edit().set_state(wire::RUNNING); }
  void set_halt(const wire::Stop& stop);
  void clear_halt() { edit().clear_halt(); }
  void hold() { edit().set_is_held(true); }
  void set_suspending(const wire::Stop& stop);
  /// The job goes on after all.
  void clear_suspending();
  void end(const wire::Stop& stop, Step step);

  /// For a ledger that was restored from an old copy: steps over the numbers that it has forgotten,
  /// and closes what the history leaves open.
  void catch_up(const wire::Record& inherited, const store::Summary& history,
                const store::LooseEnds& ends);

  // ---- For the RecordWriter.

  bool has_changed() const { return has_changed_; }
  /// The version with the last change that the coordinator has to wait for.
  std::uint64_t settles_at() const { return settles_at_; }
  wire::Record next_version(const wire::Record& previous);
  /// Takes back an announcement: one of this draft's, or of the version that is being written. The
  /// others of that version are then announced afresh. Returns whether it was found.
  bool retract(const std::function<bool(const wire::Event&)>& is_it, const wire::Record* writing);

 private:
  void doubt_forgotten_disputes(const store::LooseEnds& ends);
  wire::Record& edit();
  /// For a change that nothing has to wait for, such as an arrival. A stream of those could
  /// otherwise keep the record from ever being settled.
  wire::Record& edit_aside();
  std::uint64_t next_layout_number();
  /// After a member has come, gone or changed its place.
  void index_members();

  Context& context_;
  wire::Record record_;
  std::unordered_map<NodeId, int> positions_;
  std::set<NodeId> bypassed_;
  bool has_changed_ = false;
  std::uint64_t settles_at_ = 0;
};

}  // namespace bellows::protocol
