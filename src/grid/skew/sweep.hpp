#pragma once

#include <cstdint>
#include <deque>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "grid/skew/crew.hpp"
#include "grid/skew/frontier.hpp"
#include "grid/skew/schedule.hpp"
#include "grid/skew/swept_tile.hpp"
#include "grid/slip.hpp"

namespace bellows::grid {

/// Takes all of a node's tiles through some supersteps by a Schedule, as jobs for any threads.
/// Each tile is opened, then the schedule's tasks are run, and then each tile is closed.
///
/// The caller holds one lock for every call but copy_pinned() and run().
class Sweep {
  struct Shared;

 public:
  struct Failure {
    std::uint32_t tile = 0;
    Step step = 0;  ///< The superstep.
    Thrown error;
  };

  /// One thread's work. The thread keeps it from one take() to the next.
  struct Job {
    enum class Kind : std::uint8_t { kOpen, kSeam, kLane, kClose };

    Kind kind = Kind::kOpen;
    std::uint32_t tile = 0;  ///< Its place among the node's. For a lane, any that the task has.
    /// The caller gives an opening those from this node that are not in place, and a seam those
    /// from other nodes. A seam leaves those that are for them.
    std::vector<Face> faces;
    SideSet remote = 0;                ///< For a seam, from the caller: where other nodes are.
    std::map<Step, Partial> partials;  ///< By superstep, for the caller to take.
    std::optional<Failure> failure;    ///< No job is given out after one.

   private:
    friend class Sweep;
    std::size_t task = 0;
    Shared* shared = nullptr;
    std::uint32_t lane = 0;
    std::map<std::pair<std::uint32_t, std::size_t>, BoxResults> results;  ///< By tile and level.
  };

  /// `tiles` are the schedule's. Of `levels`, only the steps, phases and globals need be set.
  Sweep(const Skewing& skewing, std::shared_ptr<const Schedule> schedule,
        std::span<const std::shared_ptr<Tile>> tiles, std::vector<Level> levels,
        Frontier::Limit limit);

  /// Both are neighbours on this node.
  void link(std::uint32_t tile, Side side, std::uint32_t neighbour);
  /// The tile is at the first level, with all its halos from this node, and nobody else uses it.
  void enter(std::uint32_t tile, bool has_remote_sides);
  /// It has all its faces from other nodes, for its next seam.
  void supply(std::uint32_t tile);

  /// Gives out no more jobs for now. Returns the superstep that it is bound to reach. A sweep that
  /// has met its limit gives out none either, and waits for this.
  Step brake();
  /// Ends the braking, and the sweep with that superstep.
  void go_on_to(Step last);

  /// How many threads could be given a job.
  std::size_t ready() const;
  bool take(Job& job);
  bool copy_pinned(const Job& job);
  void run(Job& job);
  void finish(Job& job, Seconds took, Seconds now);

  /// Seams that are being run, or could be.
  std::size_t seams_at_hand() const { return seams_.size() + running_seams_; }
  /// Once a tile has been closed.
  Seconds cost_of(std::uint32_t tile) const { return states_[tile].cost; }
  Seconds ended_at(Step step) const { return ended_at_[step - levels_.front().step]; }

 private:
  /// A task that has been begun, and is not a seam.
  struct Shared {
    Shared(std::size_t number, const Schedule& schedule);

    std::size_t task = 0;
    Crew crew;
    std::vector<std::size_t> held_at;  ///< By lane: pieces done of a front that was held up.
    bool is_counted = false;           ///< As done. Some of its threads may have yet to leave.
    Seconds cost = 0;
  };

  struct TileState {
    bool awaits_faces = false;
    bool has_remote_sides = false;
    std::optional<std::size_t> held_seam;  ///< That lacks only those.
    std::vector<BoxResults> results;       ///< By level, or empty.
    Seconds cost = 0;
  };

  // Tasks are numbered through all periods, from the one before the first level.
  const Schedule::Task& task_of(std::size_t task) const;
  std::ptrdiff_t first_level_of(std::size_t task) const;
  /// Those of its levels that are in the sweep.
  std::pair<std::size_t, std::size_t> levels_of(std::size_t task) const;

  void begin_tasks();
  void release(std::size_t task);
  void complete(std::size_t task);
  void settle();
  bool take_lane(Job& job);
  void charge(std::size_t task, Seconds cost);
  bool compute(Job& job, const Schedule::Piece& piece, const Box& box);
  void run_seam(Job& job, std::span<const Face> faces);
  void run_lane(Job& job);
  Crew::Outcome run_front(Job& job, std::uint32_t lane, Index front);
  void leave_lane(Job& job, Seconds took);

  const std::shared_ptr<const Schedule> schedule_;
  std::deque<SweptTile> tiles_;
  std::vector<Level> levels_;
  /// Of the levels, those that are to be run. Threads read it, but never at a level that a cut
  /// could leave out.
  std::atomic<std::size_t> end_;
  std::size_t reach_ = 1;  ///< The same, for those at which some job has begun.
  Frontier frontier_;
  const Index telling_width_;  ///< Shorter rows cost more for each cell, so they are not timed.

  std::vector<TileState> states_;
  std::vector<Seconds> ended_at_;  ///< By level.
  std::vector<std::uint32_t> to_open_;
  std::vector<std::uint32_t> to_close_;
  std::size_t unopened_;
  std::vector<std::uint32_t> needs_;  ///< By task: those before it that are not done.
  std::size_t undone_ = 0;
  std::vector<std::size_t> released_;  ///< Tasks that need nothing more, and have yet to be sorted.
  std::set<std::size_t> seams_;        ///< Ready, as are the next.
  std::set<std::size_t> waves_;
  std::size_t running_seams_ = 0;
  std::list<Shared> shared_;
  bool has_failed_ = false;
};

}  // namespace bellows::grid
