#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "base/types.hpp"
#include "plan/problem.hpp"

// Every function here is pure and deterministic.
namespace bellows::plan {

/// New owners: none on leavers, work balanced by speed, few bytes moved, each node's tiles compact.
/// Gives nothing if the tiles do not fit in the nodes that stay, or none stays.
std::optional<Assignment> choose_owners(const Problem& problem);

/// The same for a job that is mostly even already. Only leavers and overloaded nodes give tiles,
/// and a node that is to take a bulky one gives small ones away to make room for it.
std::optional<Assignment> choose_owners_sparingly(const Problem& problem);

/// Only the leavers' tiles may move.
void forbid_trades(Problem& problem);

/// With more threads than tiles, a node can be left out at no cost in time. But whoever granted it
/// expects to see it used, so it gets a tile that another can spare, unless that slows the job.
/// choose_owners() ends with this.
void employ_idle_nodes(const Problem& problem, Assignment& owners);

/// Who holds each tile's second copy: as far from its owner as the nodes allow, spread evenly, each
/// owner's over a few others, and where it is now if that is as good. Leavers, and nodes that own
/// nothing, are chosen only for lack of others. With one owner, the owner itself.
Assignment choose_keepers(const Problem& problem, const Assignment& owners);

/// How far apart choose_keepers() would put the nearest two copies. Cheap, unlike a plan.
Apartness best_apartness(const Problem& problem, const Assignment& owners);

/// Owners after a loss, each among its tile's `holders` (never empty), so that no tile has to move
/// before the job steps again. Tiles stay with Problem::owners (which holds kNobody for the lost)
/// where that is a holder, except that a holder which stays is preferred to a leaver.
Assignment choose_owners_among(const Problem& problem, const Holders& holders);

/// Problem::work, with zero for every tile that is only a small part of a node's share. The others
/// are what makes it hard to even out the work after a loss.
std::vector<double> work_of_costly_tiles(const Problem& problem);

/// A few keepers take over all of a lost node's tiles. This passes some of their own tiles on to
/// the other `holders` of those, which evens out the work without moving a byte.
Assignment spread_among(const Problem& problem, const Holders& holders, Assignment owners);

/// What the busiest of `nodes` has to fetch, for each tile to be on its one.
double most_bytes_lacking(const Problem& problem, const Holders& holders, const Assignment& nodes);

/// The `count` nodes, not leaving already, that are cheapest to drain. Preemptible ones go first,
/// and `spared` is the last of its kind.
std::vector<NodeIndex> choose_leavers(const Problem& problem, std::size_t count, NodeIndex spared);

/// A node's threads take its tiles in rounds, and those that have none in the last still wait for
/// it.
Seconds time_in_rounds(const Node& node, double work, double tiles);

/// How long the slowest node would compute in a superstep.
Seconds step_time(const Problem& problem, const Assignment& owners);

/// What step_time() leaves out, as a factor: the halos that `owners` would bring by cutting members
/// that are whole now.
double toll_of_cutting(const Problem& problem, const Assignment& owners);

/// Whether the tiles fit in the memory of the nodes that stay. Cheap, unlike a plan.
bool fits(const Problem& problem);

struct ReleaseEstimate {
  Seconds switched = 0;  ///< Until the leavers own nothing.
  Seconds released = 0;  ///< Until the last of them is released.
};

/// What a running job knows of its own speed.
struct Pulse {
  double link_bytes_per_s = 0;  ///< Of tiles, when nothing else is in the way.
  Seconds step_s = 0;
  Seconds step_left_s = 0;
  bool saves = true;
  /// How long a save takes to cross, behind the halos and the uplinks. Zero if that is not known.
  Seconds save_s = 0;
  bool is_saving = false;
  bool goes_on_saving = false;  ///< Beside a drain, so that its leavers have that to hand on too.
  bool can_repair = true;       ///< The kept save is whole, and the leavers hold little of it.
};

/// How long draining the leavers will take. Cheap, unlike a plan.
ReleaseEstimate estimate_release(const Problem& problem, const Pulse& pulse);

/// How many times as long the busiest node computes once the leavers are drained.
double slowdown_of_release(const Problem& problem);

}  // namespace bellows::plan
