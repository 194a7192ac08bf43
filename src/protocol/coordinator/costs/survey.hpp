#pragma once

#include <map>
#include <optional>
#include <unordered_map>
#include <vector>

#include "plan/planner.hpp"
#include "protocol/coordinator/costs/bottleneck.hpp"
#include "protocol/coordinator/costs/prices.hpp"
#include "protocol/coordinator/costs/save_room.hpp"
#include "protocol/coordinator/state/coordinator_state.hpp"

namespace bellows::protocol {

/// A planning problem, with the nodes behind its indices.
struct Situation {
  plan::Problem problem;
  std::vector<NodeId> ids;
  std::unordered_map<NodeId, plan::NodeIndex> indices;
  std::vector<std::uint32_t> list_units;  ///< How much of each tile's bytes is in lists.

  plan::NodeIndex index_of(NodeId node) const;
};

/// A layout, yet to be numbered, that lists only the nodes which own or keep tiles.
wire::Layout make_layout(const Situation& situation, const plan::Assignment& owners);

/// Whether a member that owns no tile is fit to be given second copies.
bool may_keep_copies(const wire::Record& record, const wire::Member& member);

/// Keeps up with what tiles cost and what links carry, and puts the job in the planner's terms.
class Survey {
 public:
  explicit Survey(CoordinatorState& state);

  /// The draft's committed layout, among the members that `counts`.
  Situation situation(const std::function<bool(const wire::Member&)>& counts) const;
  Situation situation() const;

  /// Takes a census when the layout is new or the load looks uneven, and now and then otherwise.
  void step_ended(const wire::StepTally& tally);
  void observe(NodeId node, const wire::Costs& costs);
  void advance();
  /// Before the first census, what is restored tells the sizes of lists better than the layout,
  /// which may have been planned long ago. Empty if all are small.
  void assume_lists(const std::vector<std::uint32_t>& units);

  /// Counts the censuses that are complete.
  std::uint64_t censuses() const { return censuses_; }
  /// False only for a moment after a new coordinator has asked for its first.
  bool is_informed() const;
  bool is_current() const;
  Seconds busy_s(NodeId node) const;
  Seconds kernel_s(TileId tile) const { return censuses_ > 0 ? prices_.work()[tile] : 0; }
  const Bottleneck& bottleneck() const { return bottleneck_; }

  /// A newcomer's shadows took `factor` times longer than it can afford. Returns its speed now.
  double handicap(NodeId node, double factor);
  double handicap_of(NodeId node) const {
    return handicaps_.contains(node) ? handicaps_.at(node) : 1;
  }
  /// Returns whether it had one.
  bool lift_handicap(NodeId node) { return handicaps_.erase(node) > 0; }

  std::uint64_t list_bytes() const;  ///< Of the whole job.
  double link_bytes_per_s() const;
  double rate_of_a_survivor() const;
  plan::Pulse pulse() const;
  /// Its nodes are those of situation().
  SaveRoom save_room() const;

 private:
  void take_census();
  void time_saves();
  void set_size(TileId tile, std::uint32_t list_units);

  CoordinatorState& state_;
  Prices prices_;
  Bottleneck bottleneck_{state_};
  std::vector<std::uint64_t> bytes_;
  std::vector<std::uint64_t> live_bytes_;
  std::vector<std::uint32_t> list_units_;
  bool has_measured_ = false;
  std::map<NodeId, double> handicaps_;
  std::map<NodeId, Seconds> busy_;
  std::map<NodeId, std::uint64_t> answered_;
  std::size_t awaited_ = 0;
  std::uint64_t censuses_ = 0;
  std::uint64_t census_layout_ = 0;
  Seconds census_at_ = -kNever;
  Step census_step_ = 0;
  double link_bytes_per_s_ = 0;
  double best_link_bytes_per_s_ = 0;
  std::uint64_t timed_save_ = 0;
  std::optional<Seconds> save_began_at_;  ///< Unless something has disturbed it.
  Seconds save_node_s_ = 0;  ///< The last undisturbed one's time, multiplied by its nodes.
};

}  // namespace bellows::protocol
