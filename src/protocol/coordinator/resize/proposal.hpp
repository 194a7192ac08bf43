#pragma once

#include <optional>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "plan/uplinks.hpp"
#include "protocol/coordinator/costs/survey.hpp"
#include "protocol/coordinator/resize/turns.hpp"
#include "wire/promises.hpp"

// The pure part of planning a resize, which runs off the protocol's thread.
namespace bellows::protocol {

enum class Aim : std::uint8_t {
  kDrain,    ///< Take all tiles off the leavers.
  kWave,     ///< Give tiles to newcomers, and to no one else.
  kBalance,  ///< Even out the load among the working members.
  kPart,     ///< Move no tile, and choose keepers that are further from the owners.
};

using Moves = std::vector<std::pair<TileId, NodeId>>;

/// What a plan has to keep to.
struct Terms {
  Seconds stall_budget_s = wire::kStallBudget;
  bool is_sparing = false;  ///< Nodes keep going, so the layout is mended only where it is uneven.
  /// If not, a drain moves only the leavers' tiles, and balancing makes room for the bulky ones.
  bool has_time_for_two_rounds = true;
  std::optional<plan::Ration> ration;
  Turns turns;
};

struct Proposal {
  wire::Resize resize;                 ///< Without its numbers. It may have no moves.
  std::optional<wire::Layout> target;  ///< The record's, once it has begun.
  std::set<TileId> second_round;       ///< Those of its tiles that wait for the others to move.
  Seconds step_before = 0;
  Seconds step_after = 0;
  Moves put_off;           ///< For later waves, as the uplinks have no room for them yet.
  double planned_for = 0;  ///< Nodes with a share in the plan, though some may have no moves yet.
};

/// Tells the planner where these resizes have shadows, which it keeps if it can.
void note_shadows(Situation& situation,
                  const google::protobuf::RepeatedPtrField<wire::Resize>& resizes);

/// Sets a situation up for a resize that runs beside these.
void assume_moves(Situation& situation, std::span<const wire::Resize> resizes);

/// A newcomer cannot give tiles to those who come before its switch, so it would then be the
/// slowest node. As many are expected as came during the last wave, and it is given its share among
/// all.
void allow_for_later_arrivals(plan::Problem& problem,
                              const google::protobuf::RepeatedPtrField<wire::Resize>& waves);

/// A seed that is taken after its tile has run cannot be checked until the next superstep. So this
/// freezes the tiles that each owner runs in the part `done` of one, unless too few would be left
/// for `newcomers`. An owner with tiles to give runs those that it keeps in rising order.
void freeze_what_has_run(plan::Problem& problem, double done, std::size_t newcomers);

/// Gives nothing if the tiles do not fit.
std::optional<Proposal> propose(const Situation& situation, Aim aim, const Terms& terms = {});

/// The situation's layout after these.
wire::Layout layout_after(const Situation& situation, std::span<const wire::Resize> resizes);

}  // namespace bellows::protocol
