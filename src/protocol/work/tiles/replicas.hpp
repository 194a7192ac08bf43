#pragma once

#include <algorithm>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <tuple>

#include "protocol/core/context.hpp"
#include "protocol/core/tasks.hpp"
#include "protocol/work/tiles/inbox.hpp"
#include "protocol/work/tiles/loan.hpp"
#include "protocol/work/tiles/replica.hpp"

namespace bellows::protocol {

/// Holds this node's live tiles. At rest, it lends them all to a Dataflow, and what it knows of
/// them is then brought up to date as they reach the horizon. In a resize, where the order of
/// kernels matters more than their overhead, it assigns them one by one, as the rules say.
class Replicas {
 public:
  class Rules {
   public:
    virtual ~Rules() = default;
    /// Faces apart, whether and how the replica may compute.
    virtual std::optional<Run> next_run(const Replica& replica) const = 0;
    /// When it should take a free thread. Until then it is asked again at every advance().
    virtual Seconds earliest_start(const Replica& replica, const Run& run) const = 0;
    virtual void computed(const Replica& replica, Computed computed) = 0;
    virtual void threw(TileId tile, const Run& run, const grid::Thrown& error) = 0;
    /// A clock that runs while transfers keep a compute thread from its core. Nothing if that is
    /// to count as the kernels' own time.
    virtual std::optional<Seconds> taken_s() const = 0;

    // Of owned tiles, in the dataflow or coming back from it.
    virtual void reached_horizon(const Replica& replica) = 0;
    virtual void gave(std::vector<grid::Face> faces) = 0;
    virtual void hashed(const Dataflow::Hashed& hashed) = 0;
    virtual void sent(std::uint64_t bytes) = 0;
    virtual void ended(OpenStretch::Outcome outcome) = 0;
    virtual void summed(Step step, const Sums& sums) = 0;
    virtual void failed(TileId tile, Step step, const grid::Thrown& error) = 0;
  };

  /// A read of a tile's cells, off the protocol's thread.
  struct Visit {
    const char* name = "";
    std::function<void(const grid::Tile&)> work;
    std::function<void(const std::string& error)> done;
    bool is_brief = false;  ///< It only pins fields, so it is made at once and needs no thread.
    Pool pool = Pool::kCopy;
  };
  /// Called when the tile is at rest, or with null if it has gone.
  using Visitor = std::function<std::optional<Visit>(const Replica*)>;

  Replicas(Context& context, Inbox& inbox, Rules& rules);

  const Replica& add(TileId id, std::shared_ptr<grid::Tile> tile, Seconds cost = 0,
                     std::uint32_t samples = 0);
  void remove(TileId id);
  /// Once no superstep is left. False if it cannot be done just now.
  bool remove_all();
  const Replica* find(TileId id) const;
  bool is_computing(TileId id) const;
  bool is_being_visited(TileId id) const;
  std::size_t size() const { return slots_.size(); }
  /// In whole units. Zero for a tile that is not here.
  std::uint64_t list_bytes(TileId id) const;
  /// kNever if some replica has yet to be timed.
  Seconds longest_cost() const;

  template <class Each>
  void for_each(Each&& each) const {
    for (const auto& [id, slot] : slots_) each(slot.replica);
  }

  /// Forgets how long its earlier supersteps took.
  void restart_cost(TileId id, Seconds cost);

  /// Visits go ahead of the tile's next superstep.
  void visit(TileId id, Visitor visitor);

  /// To be called when what the rules say of a replica, or its faces, may have changed.
  void reconsider(TileId id);
  void reconsider_all();

  /// Or a vote.
  void add_face(const grid::Face& face);
  /// What has come by the channels.
  Doorstep::Left take_arrivals();

  /// Has the threads run all replicas through these supersteps by themselves. Does nothing unless
  /// all are at the first one's step, and at rest. `routes` may be null.
  void lend_all(std::span<const SharedCursor> cursors, std::vector<Probe> probes,
                std::shared_ptr<const Routes> routes);
  /// The same for an open stretch. False if they could not be lent.
  bool lend_all(OpenStretch::Terms terms, std::vector<Probe> probes,
                std::shared_ptr<const Routes> routes);
  void end_open_stretch_soon();
  /// The furthest step that one of these tiles has set out for. Those that are lent go no further
  /// until go_on_to(), and the rules must see to the others.
  Step brake(std::span<const TileId> tiles);
  void go_on_to(Step horizon);
  /// Not while they are skewed, when no tile is at any one step, nor in an open stretch.
  bool can_be_recalled() const { return !is_skewing_ && !is_open_; }
  /// Goes back to assigning each kernel. The replicas' steps are exact from now on.
  void recall();
  bool are_all_lent() const { return loan_ && !loan_->is_recalled(); }

  /// `wants_each` if reached_horizon() should not wait for the end of the superstep.
  void advance(bool wants_each);
  bool has_kernels_to_run() const { return running_ > 0 || !runnable_.empty(); }
  /// What each compute thread has spent so far on copies for saves and seeds, and on hashes.
  Seconds overhead_s() const { return overhead_s_; }
  bool has_orphans() const { return orphans_ > 0; }

 private:
  using Place = std::pair<std::int64_t, TileId>;

  struct Slot {
    Replica replica;
    std::shared_ptr<grid::Tile> tile;
    bool lent = false;
    std::optional<Place> place;
    std::list<Visitor> visitors;
    bool visiting = false;
    std::optional<Loan::Index> loan_index;  ///< Until it is back from the dataflow.
  };

  Slot* slot_of(TileId id, const std::shared_ptr<grid::Tile>& tile);
  void reconsider(Slot& slot);
  bool start_visit(Slot& slot);
  bool has_free_thread() const;
  void assign(Slot& slot, const Run& run);
  void collect();
  void count(Assignment ended);
  double share_taken(Seconds since, std::optional<Seconds> taken_by_then) const;
  bool are_any_lent() const { return are_all_lent() || to_take_back_ > 0; }
  void open_loan(std::vector<Dataflow::Member> members);
  bool begin_loan(Step step);
  void hear(Dataflow::News news);
  void take_back(Dataflow::Returned returned);

  Context& context_;
  Inbox& inbox_;
  Rules& rules_;
  Tasks tasks_;
  std::map<TileId, Slot> slots_;
  std::set<Place> runnable_;
  std::size_t running_ = 0;
  std::size_t orphans_ = 0;  ///< Those of them whose replica has been removed.
  Seconds running_cost_ = 0;
  Seconds overhead_s_ = 0;
  SkewTuner tuner_{context_};
  bool is_skewing_ = false;
  bool is_open_ = false;
  const std::shared_ptr<Doorstep> doorstep_ = std::make_shared<Doorstep>();
  std::optional<Loan> loan_;
  std::vector<Slot*> on_loan_;  ///< By their index there.
  std::size_t to_take_back_ = 0;
  Seconds longest_arrival_ = 0;  ///< The highest cost among those that have reached the horizon.
};

}  // namespace bellows::protocol
