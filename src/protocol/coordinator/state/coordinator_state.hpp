#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "protocol/coordinator/history/event_log.hpp"
#include "protocol/coordinator/record/record_writer.hpp"
#include "protocol/coordinator/record/stage.hpp"
#include "protocol/coordinator/state/chapter_store.hpp"
#include "protocol/coordinator/state/requests.hpp"
#include "protocol/coordinator/state/safekeeping.hpp"
#include "protocol/coordinator/state/speeds.hpp"
#include "protocol/coordinator/state/tempo.hpp"
#include "protocol/copies/catalog.hpp"
#include "protocol/copies/goal.hpp"
#include "protocol/core/context.hpp"

namespace bellows::protocol {

/// What the coordinator's parts share.
///
/// Whatever goes into the order rests on the published view. Whatever goes into the record rests on
/// the draft.
class CoordinatorState {
 public:
  CoordinatorState(Context& context, wire::Record record, wire::Order order,
                   const wire::Arrears& arrears, RecordWriter::Hooks hooks);

  Context& context;
  EventLog event_log;
  Draft changes;  ///< To the record.
  RecordWriter record_writer;
  Safekeeping safekeeping;

  const wire::Record& draft() const { return changes.record(); }
  const wire::Member* member(NodeId node) const { return changes.member(node); }

  const wire::Order& order() const { return order_; }
  wire::Order& edit_order();
  /// The order, numbered, if it has been edited since the last call.
  std::optional<wire::Order> take_edited_order();
  /// Unique within the job.
  std::uint64_t next_id();

  /// All working members' tallies combined; null while no shape of the tree is whole.
  /// Until the tree has formed, it leaves out those who have just been put to work.
  const wire::Tally* total = nullptr;

  /// A member's latest report of this era; an empty one if there is none.
  const wire::Report& report_of(NodeId node) const;
  /// The same for the era of the order, which is behind that of the draft as a recovery begins.
  const wire::Report& report_under_order(NodeId node) const;
  /// How a future owner is getting on with that resize; empty until it has said.
  const wire::Seeding& seeding_of(const wire::Resize& resize, NodeId node) const;
  /// Of its seeds, as far as they have been reported.
  std::uint64_t bytes_done(const wire::Resize& resize) const;
  /// In job time, at its rate so far, once it has run for long enough to tell.
  std::optional<Seconds> seeded_at(const wire::Resize& resize) const;
  /// Reports that matter are repeated, so one that is not may be from a node that has died since.
  bool has_just_reported(NodeId node) const;
  void file(wire::Report report);
  void forget_old_reports();

  /// The cursor of a superstep that has ended, while the job is held at that boundary.
  std::optional<wire::Cursor> next_cursor;
  ChapterStore chapters;
  /// Null unless this node holds that chain with its saved copies.
  std::function<grid::Chapters(std::uint64_t last)> own_chapters;
  Tempo tempo{stall_budget(context.settings())};

  Requests requests;
  /// The last step that was reported saved. The order follows once that is in the history.
  Step saved_step = 0;
  wire::PhaseTimes phase_times;
  Speeds speeds;
  /// What the recovery found when it last took stock.
  struct Stock {
    std::uint64_t era = 0;
    Step whole_save = 0;  ///< Zero if there was none.
  } stock;
  /// The last damage that was found in a kept save.
  wire::Flaw flaw;
  Catalog catalog{context.tile_count()};
  /// Newcomers with a link that fails. They stay, but are given no tiles until it works.
  std::set<NodeId> cut_off;
  /// Members that have not answered for a failure timeout, and on which there is no verdict yet.
  std::set<NodeId> silent;
  /// Those, and any other that may have died, from the first sign until it answers.
  std::set<NodeId> suspects;
  /// The nodes that have said that they would compute something else, by name.
  std::set<std::string> unfit;
  /// A node's parts that have failed and that others have then written, since it last wrote one.
  struct Outdone {
    int times = 0;
    Seconds first_at = 0;
    Seconds last_at = 0;
    std::string trouble;
  };
  std::map<NodeId, Outdone> outdone;
  /// No later step may become the one to go back to, or that snapshot could never be made again.
  Step first_unsafe_snapshot = kNoStep;
  /// No later save should count yet, as the disk has the only other copy of that snapshot's cells.
  Step first_unpublished_snapshot = kNoStep;
  bool has_snapshots_to_finish = false;  ///< Before the job ends.
  /// A checkpoint has found no room, and no older one can go. It holds until the deposits are
  /// judged. The checkpointer counts up the first number, and the auditor the second.
  bool needs_room_of_deposits() const { return rooms_wanted > rooms_given; }
  std::uint64_t rooms_wanted = 0;
  std::uint64_t rooms_given = 0;
  /// A sentence for the save, and one for the checkpoint, if it is overdue.
  std::vector<std::string> late;
  /// How much of each tile is in lists, by the last census or restore. Empty before either.
  std::vector<std::uint32_t> measured_lists;
  /// The members would allow copies to lie further apart than the committed layout has them.
  bool are_keepers_too_near = false;
  /// The last layout that was so, and until when a better one can be expected.
  struct {
    std::uint64_t layout = 0;
    Seconds until = -kNever;
  } stopgap;
  /// Under an open order every owner runs the loop, whose death is then one fault that takes them
  /// all. Until when such orders are wanted, and until when that fault counts.
  struct {
    Seconds wanted_until = -kNever;
    Seconds counts_until = -kNever;
  } opening;
  /// The horizon of an open order that a rollback broke off. Owners may be in those calls still.
  Step broken_off_at = 0;
  /// Whether a member has just answered a ping. If not, it is sent one.
  std::function<bool(NodeId)> answers;
  /// Something has happened that the parts which look at every member should see.
  bool needs_review = true;

  /// By the draft, so a recovery or an end counts while it is on its way through the ledger.
  Stage stage() const { return stage_of(draft(), order_); }
  Stopping stopping() const { return stopping_of(draft(), order_); }
  /// The order has a cursor of the draft's era: the job is running, or writing its save.
  bool has_cursor() const { return stage() == Stage::kRunning || stage() == Stage::kWritingSave; }
  /// This era brings no tile to life: it is writing the save, or restoring in order to.
  bool is_write_only() const { return draft().restore().write_only(); }
  /// A recovery waits for the ledger, and the nodes still follow the last order.
  bool is_stranded() const;
  /// It has finished or is being suspended, and lacks only its last checkpoint.
  bool is_ending() const {
    return stopping() == Stopping::kFinished || stopping() == Stopping::kSuspending;
  }
  const std::string& name_of(NodeId member) const;
  /// The record's shape of the tree has brought a whole tally.
  bool has_tree_formed() const;
  bool do_all_know_the_layouts() const;
  bool has_switched() const;
  /// To be called whenever the record may have changed.
  void note_commit();
  /// By a tree that has all of that layout's nodes. Later plans and trees need not have got round.
  bool have_all_heard_of_commit() const;
  bool can_switch() const;
  bool are_saves_on() const;
  /// The kept cut has fewer than its layout would give it.
  bool lacks_second_copies() const;
  /// Some tile of the kept save has only one copy.
  bool is_exposed() const;
  /// Some tile of the kept save lies only on preemptible nodes, though the job has others too.
  bool could_preemption_take_save() const;
  /// The job has spread to more nodes, hosts or racks than a save on that layout has.
  bool has_outgrown(std::uint64_t layout) const;
  bool has_outgrown_save() const { return has_outgrown(order_.kept().layout()); }
  /// A save on that layout would have its copies nearer than the kept one's.
  bool is_a_step_back(std::uint64_t layout) const;
  /// A copy of the kept save has been found damaged. Only the next save mends that.
  bool has_flawed_save() const { return order_.has_kept() && flaw.cut() == order_.kept().cut(); }
  /// The last save that was reported still has its two copies, or a repair is making them again.
  bool counts_as_saved() const;
  /// A checkpoint has come as far as that step.
  bool is_on_disk(Step step) const { return order_.checkpoint_step() >= step; }
  /// The last save that was reported, if there is one: the one that has been promised.
  bool is_save_on_disk() const { return is_on_disk(saved_step); }
  /// The cut that the nodes keep, which is a later one if it was kept with one copy.
  bool is_kept_on_disk() const { return is_on_disk(order_.kept().step()); }
  /// With less than this left, a deadline comes before all else.
  Seconds last_moments() const;
  /// Some working member is that near to its last deadline.
  bool is_a_leaver_due() const { return is_a_leaver_due(last_moments()); }
  bool is_a_leaver_due(Seconds within) const;
  /// No leaver's deadline is so near that waiting for an audit could make it late.
  bool has_time_for_audits() const;

  /// Whether the node owns tiles in that layout, or may: a successor need not know old layouts.
  bool may_be_in(std::uint64_t layout, NodeId node) const;

  /// The step of the save that the nodes hold, or may. It would be lost if they all went now.
  Step step_in_memory() const;
  /// Says why the nodes of a job that is ending stay.
  void warn_of_unwritten(const std::string& what, const std::string& error);

  void suspend(const wire::Stop& stop);
  /// Every ending passes through here. Unless the job is cancelled, or its results are in doubt,
  /// the disk must have come as far as step_in_memory().
  void end_job(const wire::Stop& stop);

 private:
  const wire::Report& report_in(std::uint64_t era, NodeId node) const;

  /// A cut and its layout, the catalog's losses, the record's version, and the draft's working
  /// nodes.
  using Grounds = std::tuple<Cut, std::uint64_t, std::uint64_t, std::uint64_t, std::ptrdiff_t>;
  /// On which a repair's copies were last found to lie apart.
  mutable std::optional<Grounds> were_apart_;
  std::uint64_t committed_ = 0;  ///< A layout.
  std::uint64_t shape_at_commit_ = 0;
  wire::Order order_;
  bool order_edited_ = true;
  struct Filed {
    wire::Report report;
    Seconds at = 0;
  };
  std::map<NodeId, Filed> reports_;
};

}  // namespace bellows::protocol
