#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "grid/engine.hpp"
#include "grid/skew/sweep.hpp"
#include "grid/slip.hpp"
#include "protocol/work/tiles/assignment.hpp"
#include "protocol/work/tiles/open_stretch.hpp"
#include "protocol/work/tiles/ready_tiles.hpp"
#include "protocol/work/tiles/replica.hpp"
#include "protocol/work/tiles/routes.hpp"
#include "protocol/work/tiles/skew_tuner.hpp"
#include "protocol/work/tiles/sums.hpp"
#include "protocol/world.hpp"

namespace bellows::protocol {

/// Of all that a kernel produced: fields and lists, and reductions and output too.
inline std::uint64_t hash_of_result(const grid::Tile& tile, const grid::Partial& partial) {
  return tile.hash() + partial.hash();
}

/// A superstep whose result is to be hashed, for an audit or a fingerprint.
struct Probe {
  Step step = 0;               ///< That it begins from.
  std::optional<TileId> tile;  ///< Or else whichever comes first.
  Look look;                   ///< May be null.
};

/// Runs the kernels of a node's tiles. At rest, it is lent them all, for the threads to compute by
/// themselves. In a resize it is stopped, and then runs those that the protocol assigns, in order.
///
/// A lent tile may run once all its halo is filled. A side that faces another node is filled
/// by a face. Two neighbours on this node fill each other's: whichever finishes a superstep second
/// copies both ways, straight between their cells. That is safe because neither can begin the next
/// superstep, and so change its cells, until it has the other's.
///
/// The last supersteps of a stretch may be skewed. Tiles that come to the first of those enter a
/// grid::Sweep, which gives out the work until all are at the horizon. See dataflow_sweep.cpp.
///
/// The protocol sets the *horizon*, the step that tiles may go as far as. It is woken when all have
/// reached it, and for faces that no channel takes. It must hold the world's lock for each call.
/// In an open stretch the threads move the horizon themselves. See dataflow_open.cpp.
class Dataflow final : public KernelSource {
 public:
  /// A tile's place in the list that the dataflow was made from.
  using Index = std::uint32_t;

  struct Member {
    Replica replica;
    std::shared_ptr<grid::Tile> tile;
  };

  /// A tile that no thread will touch again, after stop().
  struct Returned {
    Index index = 0;
    Replica replica;
    grid::SideSet filled = 0;  ///< Straight from a neighbour, which has had this tile's cells too.
    grid::SideSet owed = 0;    ///< The other neighbours on this node.
    std::vector<grid::Face> faces;  ///< That it was given, and has not used.
  };

  struct Failure {
    TileId tile = 0;
    Step step = 0;  ///< The superstep.
    grid::Thrown error;
  };

  struct Hashed {
    TileId tile = 0;
    SharedCursor cursor;
    std::uint64_t hash = 0;
    Seconds took = 0;
    bool was_looked_at = false;
  };

  /// What has happened since the protocol last asked.
  struct News {
    std::vector<grid::Face> faces;                   ///< For other nodes.
    std::uint64_t sent_bytes = 0;                    ///< Of those that the threads have sent.
    std::vector<std::pair<Index, Replica>> arrived;  ///< At the horizon.
    std::vector<Returned> returned;
    std::vector<Failure> failures;  ///< Those tiles go no further, and are never returned.
    std::vector<Hashed> hashed;
    /// By superstep. They come when all tiles are at the horizon, or have stopped.
    std::map<Step, Sums> sums;
    std::optional<SkewTuner::Timing> timing;  ///< When all tiles are at the horizon.
    /// Of an open stretch, in place of those two. Its tiles arrive only with this.
    std::optional<OpenStretch::Outcome> outcome;
  };

  /// The tiles are in rising order and at one step, whose faces must all be given, even those that
  /// they give each other. With no tiles, it is stopped already. Any thread may read `clock`.
  Dataflow(const grid::Engine& engine, std::vector<Member> members, std::uint32_t threads,
           std::function<Seconds()> clock);

  // ---- For the protocol.

  /// Moves the horizon on, by these supersteps. All tiles must have reached it.
  void allow(std::span<const SharedCursor> cursors, std::vector<Probe> probes,
             const SkewTuner::Choice& skew, Seconds now);
  /// Just after one superstep has been allowed: that is the first of this stretch.
  void open(std::unique_ptr<OpenStretch> stretch);
  /// For an open stretch, in place of the next two.
  void end_soon();
  /// Without them, all faces are left to the protocol.
  void set_routes(std::shared_ptr<const Routes> routes) { routes_ = std::move(routes); }
  /// Keeps all tiles from passing the furthest step that any has set out for, and gives that step.
  Step brake();
  /// Ends the braking. The horizon may come nearer, as far as the step that brake() gave.
  void go_on_to(Step horizon);
  /// One that it has had already is ignored.
  void add(Index index, grid::Face face);
  /// The same, if it is for a tile that is lent. Otherwise it is left alone.
  bool take_in(grid::Face& face);
  /// A tile at the horizon stays there while it is held, so that its cells can be read.
  void set_held(Index index, bool is_held);
  /// Whether the protocol wants to hear soon of each tile that reaches the horizon.
  void set_watched(bool is_watched) { is_watched_ = is_watched; }
  /// Not in a sweep or an open stretch. No lent tile begins another kernel. Gives every tile's
  /// state as of now.
  std::vector<Replica> stop(Seconds now);
  News take_news();

  /// After stop(), for a tile that has been returned or was never lent.
  void assign(Assignment assignment);
  /// The assignments that have ended, in that order.
  std::vector<Assignment> take_ended() { return std::exchange(ended_, {}); }

  // ---- For the threads.

  std::size_t ready() const override {
    if (is_stopped_) return assigned();
    return ready_ + (sweep_ ? sweep_->ready() : 0) + (open_ && open_->can_count() ? 1 : 0);
  }
  std::size_t assigned() const override { return assigned_.size(); }
  std::optional<Step> assigned_step(std::uint32_t thread) const override;
  std::span<const TileId> take(std::uint32_t thread) override;
  bool take_errand(std::uint32_t thread) override;
  bool copy_pinned(std::uint32_t thread, std::size_t nth) override;
  void compute(std::uint32_t thread, std::size_t nth) override;
  void computed(std::uint32_t thread, std::span<const Seconds> took, Seconds now) override;
  std::vector<std::span<const std::byte>> memory_to_move(std::uint32_t thread,
                                                         std::size_t nth) override;
  void exchange(std::uint32_t thread) override;
  void exchanged(std::uint32_t thread) override;
  bool take_alarm() override { return std::exchange(alarm_, false); }

 private:
  static constexpr Index kElsewhere = ~Index{0};
  static constexpr std::size_t kCacheLine = 64;

  struct alignas(kCacheLine) Tile {
    Replica replica;
    grid::SideSet sides = 0;   ///< Those that have a neighbour.
    grid::SideSet local = 0;   ///< Those whose neighbour is on this node.
    grid::SideSet filled = 0;  ///< Straight from the neighbour, at this step.
    /// A neighbour is never more than one step ahead, so these two go by the step's parity.
    std::array<grid::SideSet, 2> present{};
    std::array<std::vector<grid::Face>, 2> faces;
    std::uint32_t home = 0;   ///< The thread that should compute it.
    std::uint32_t users = 0;  ///< Threads that are computing it, or copying to or from it.
    bool is_running = false;
    bool is_queued = false;
    bool is_held = false;
    bool is_swept = false;
    Step place_at = 0;  ///< When to see next that its memory is near its thread.

    bool is_border() const { return sides != local; }
  };

  /// What one thread is working on. Only that thread touches it, without the lock.
  struct alignas(kCacheLine) Turn {
    struct Item {
      grid::Tile* cells = nullptr;
      Index index = 0;
      grid::SideSet filled = 0;
      grid::SideSet remote = 0;
      std::vector<grid::Face> faces;  ///< Its inputs, and then its outputs.
      bool is_to_be_placed = false;
      std::optional<grid::Thrown> error;
      bool is_hashed = false;
      Look look;
      bool was_looked_at = false;
      std::uint64_t hash = 0;
      Seconds copying = 0;
      Seconds hashing = 0;
    };
    struct Pair {
      Index index = 0;
      grid::Side side = 0;
    };
    SharedCursor cursor;
    std::vector<TileId> ids;
    std::vector<Item> items;
    std::optional<Assignment> assignment;  ///< Its only item's, if that tile is not lent.
    std::vector<Pair> pairs;
    grid::Sweep::Job job;
    bool has_job = false;                    ///< In place of items.
    std::map<Step, grid::Partial> partials;  ///< The protocol takes them when no kernel is running.
    std::shared_ptr<const Routes> routes;    ///< While it has faces to send.
    std::vector<grid::Face> outgoing;        ///< Those, and then the ones that were refused.
    std::uint64_t sent_bytes = 0;
    std::optional<OpenStretch::Question> question;
  };

  /// One of the supersteps up to the horizon, or the one that begins there.
  struct Stage {
    SharedCursor cursor;
    Sums sums;
    std::size_t borders = 0;  ///< Tiles with faces for other nodes that are queued or running.
    std::vector<Probe> probes;
  };

  Index neighbour(Index index, grid::Side side) const {
    return neighbours_[index * side_count_ + side];
  }
  grid::Side opposite(grid::Side side) const { return side_count_ - 1 - side; }
  Stage& stage_at(Step step) { return stages_[step - stages_begin_]; }
  void connect(const grid::Engine& engine, Index index);
  void set_limit(Step limit);
  void queue_if_ready(Index index);
  void begin(Index index, Turn& turn);
  void finish(Turn::Item& item, Turn& turn, Seconds took, Seconds now);
  void pair_with_neighbours(Index index, Turn& turn);
  void let_go(Index index);
  void give_back(Index index);
  void collect_sums();
  void arrive(Index index, Seconds now);
  void pass_on(std::vector<grid::Face> faces);
  void ring_if_done();

  void hand_faces_to(Turn& turn);
  void confer(Turn& turn);
  void end_stretch_if_over();
  void run_errands(Turn& turn) const;
  void end_errands(Turn& turn);

  void begin_assignment(Turn& turn);
  void finish_assignment(Turn& turn, Seconds took);
  static void show(Turn::Item& item);

  void begin_sweep(const SkewTuner::Choice& skew);
  void offer_to_sweep(Index index);
  bool take_job(Turn& turn);
  void finish_job(Turn& turn, Seconds took, Seconds now);
  void leave_sweep(Index index, Seconds now);

  const grid::Skewing* const skewing_;
  const grid::Side side_count_;
  const Step first_step_;
  const std::function<Seconds()> clock_;
  // The threads read these three without the lock. Only a tile that is returned is dropped.
  std::vector<TileId> ids_;
  std::vector<std::shared_ptr<grid::Tile>> cells_;
  std::vector<Index> neighbours_;  ///< By tile, and then by side.

  std::vector<Tile> tiles_;
  std::vector<Turn> turns_;
  ReadyTiles queues_;
  std::vector<Stage> stages_{1};
  Step stages_begin_;
  Step horizon_;
  Step limit_;               ///< That no tile may pass for now: the horizon, or short of it.
  std::size_t ready_ = 0;    ///< Queued, and short of the limit.
  std::size_t waiting_ = 0;  ///< Queued at the limit.
  std::unique_ptr<grid::Sweep> sweep_;  ///< Threads with a job read it without the lock.
  Step swept_from_ = kNoStep;           ///< The step at which tiles enter it.
  SkewTuner::Timing timing_;
  std::shared_ptr<const Routes> routes_;
  std::unique_ptr<OpenStretch> open_;
  std::size_t running_ = 0;
  std::size_t sending_ =
      0;  ///< Threads. No superstep is over, and no tile back, until they are done.
  std::size_t at_horizon_;
  Seconds mean_cost_ = 0;
  Seconds unreported_s_ = 0;  ///< Computed since the oldest news that the protocol should hear.
  std::size_t unreported_bytes_ = 0;
  News news_;
  std::deque<Assignment> assigned_;  ///< That no thread has taken.
  std::vector<Assignment> ended_;
  bool is_watched_ = false;
  bool is_stopped_;
  bool alarm_ = false;
};

}  // namespace bellows::protocol
