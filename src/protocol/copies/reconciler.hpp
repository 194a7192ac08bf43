#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <set>

#include "protocol/copies/goal.hpp"

// The one place that decides which cuts are wanted, and where. It is pure: the coordinator gathers
// the facts, and puts the result in the order.
namespace bellows::protocol {

/// There are at most three whole cuts, and at most one new one is on its way to keepers. So a
/// checkpoint never waits for a save, nor a save for a checkpoint.
struct Goals {
  std::optional<wire::Goal> kept;      ///< What a loss would go back to.
  std::optional<wire::Goal> next;      ///< To take its place, once it has two copies.
  std::optional<wire::Goal> for_disk;  ///< Only on its owners, for a checkpoint.
};

struct Facts {
  struct Layout {
    bool is_aborted = false;  ///< It was planned, and will never be in force.
    bool has_lost_a_node = false;
    bool has_leavers = false;
    bool has_one_node = false;
    /// A save on it would have one copy, and the job can do better.
    bool would_expose = false;
  };
  /// Those that are named here or by a goal.
  std::map<std::uint64_t, Layout> layouts;
  std::uint64_t in_force = 0;
  Step horizon = 0;  ///< The step of a new cut: no tile can pass it before it hears of one.

  std::array<std::uint64_t, 2> unused_ids{};
  Seconds now = 0;  ///< Job time.

  bool has_live_tiles = true;
  bool has_stopped = false;  ///< The job computes no further, and waits for a checkpoint.
  bool is_resizing = false;

  struct Saves {
    bool are_on = true;
    bool keep_failing = false;       ///< So that a stopped job is better off without one.
    bool is_time = false;            ///< By the budget, or by the user's interval.
    bool is_overdue = false;         ///< Much work is at risk.
    bool is_starved = false;         ///< Drains have put them off for as long as they may.
    bool goes_before_seeds = false;  ///< So has a grow.
    bool is_next_outrun = false;     ///< One on the layout in force would be done sooner.
    bool is_kept_flawed = false;
    bool is_kept_outgrown = false;  ///< Its copies could lie further apart.
    bool is_exposed = false;
    bool is_next_accepted = false;  ///< It is about to be kept.
  } saves;

  struct Drain {
    /// The layout that takes the leavers' tiles, once its seeds have crossed.
    std::optional<std::uint64_t> target;
    /// What has become of the next cut's layout, with the same keepers.
    std::optional<std::uint64_t> redealt_target;
    bool is_early = false;       ///< They have not, but can all be taken at the horizon.
    bool was_too_early = false;  ///< The next cut was ordered so, and many have missed it.
    /// The leavers are few, so they go once their copies have moved, and saves go on beside that.
    bool is_shallow = false;
    bool has_lasted = false;   ///< There have been leavers for so long that saves wait no more.
    bool has_leavers = false;  ///< Even if they have only copies left.
    bool may_give_up_save = false;  ///< It is a lone drain, and no other has had one given up.
    bool needs_all_links = false;   ///< Its leavers are too many for a new cut to begin.
    bool cannot_commit = false;
    bool are_earlier_leavers_due = false;  ///< They cannot wait for this drain's cut.
  } drain;

  struct Checkpoint {
    bool is_wanted = false;         ///< A new one.
    std::uint64_t cut = 0;          ///< Of the one under way.
    bool is_worth_keepers = false;  ///< So that it outlasts a loss, and no loss goes behind it.
    bool has_failed = false;        ///< The last try did.
    bool must_be_in_place = false;
  } checkpoint;

  std::set<std::uint64_t> movable;  ///< Cuts whose leavers' copies can go to other nodes.
  /// Cuts whose copies have moved so far that they do without the nodes which have gone.
  std::set<std::uint64_t> moved;
  std::set<std::uint64_t> failed;  ///< Cuts whose goals are to be given up.
  bool is_pausing = false;         ///< After a failure, no new cut is begun for a moment.
  bool is_held_back = false;       ///< Nodes are to hold no cut but the kept one.
  bool should_wait_for_room = false;
};

struct Reconciled {
  Goals goals;
  std::optional<std::uint64_t> checkpoints_cut;  ///< Set if a checkpoint is to begin.
  bool wants_room = false;                       ///< For a cut that is near.
};

Reconciled reconcile(const Facts& facts, Goals now);

}  // namespace bellows::protocol
