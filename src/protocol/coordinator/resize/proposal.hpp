#pragma once

#include <optional>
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

struct Proposal {
  wire::Resize resize;                 ///< Without its numbers. It may have no moves.
  std::optional<wire::Layout> target;  ///< The record's, once it has begun.
  Seconds step_before = 0;
  Seconds step_after = 0;
  Moves put_off;               ///< For later waves, as the uplinks have no room for them yet.
  std::uint32_t left_out = 0;  ///< The newcomers that have a share in the plan, but no moves yet.
};

/// Tells the planner where these resizes have shadows, which it keeps if it can.
void note_shadows(Situation& situation,
                  const google::protobuf::RepeatedPtrField<wire::Resize>& resizes);

/// Sets a situation up for a resize that runs beside these.
void assume_moves(Situation& situation, std::span<const wire::Resize> resizes);

/// Balancing beside drains must be small and soon over. So only nodes with too much work give
/// tiles, and only those that another can compute beside its own.
void relieve_only(plan::Problem& problem, Seconds stall_budget_s);

/// A newcomer cannot give tiles to those who come before its switch, so it would then be the
/// slowest node. As many are expected as came during the last wave, and it is given its share among
/// all.
void allow_for_later_arrivals(plan::Problem& problem,
                              const google::protobuf::RepeatedPtrField<wire::Resize>& waves);

/// Gives nothing if the tiles do not fit.
std::optional<Proposal> propose(const Situation& situation, Aim aim,
                                const std::optional<plan::Ration>& ration,
                                Seconds stall_budget_s = wire::kStallBudget,
                                const Turns& turns = {});

/// The situation's layout after these.
wire::Layout layout_after(const Situation& situation, std::span<const wire::Resize> resizes);

}  // namespace bellows::protocol
