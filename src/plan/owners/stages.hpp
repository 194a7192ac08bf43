#pragma once

#include <optional>
#include <span>
#include <vector>

#include "plan/owners/draft.hpp"

// The stages of choose_owners, in their order. `tiles` are admitted, and of about the same cost.
namespace bellows::plan {

/// How much work in `tiles` each node should gain, or if negative give: the least that levels the
/// nodes' times, after the tiles without an owner have been shared out.
std::vector<double> choose_quotas(const Draft& draft, std::span<const TileId> tiles);

/// Decides which of `tiles` go where, so as to meet the quotas with compact pieces. Fails if a
/// tile is left for which no node has room.
bool meet_quotas(Draft& draft, std::span<const TileId> tiles, std::vector<double> quotas);

/// Trades `tiles` between neighbours to lessen the surface, leaving each node's load as it was.
/// The bytes that move may grow by the factor `allowance`, but hardly on the busiest link.
void smooth(Draft& draft, std::span<const TileId> tiles, double allowance);

/// Moves and swaps single tiles off the slowest nodes, which makes up for the tiles' differences.
void level(Draft& draft, double max_moved_bytes);

/// The same problem, if no member could be cut. A member that is cut counts as on the node that has
/// most of it.
Problem with_members_as_tiles(const Problem& problem);

/// From an answer to that. A tile that may not follow its member stays. Fails if it can do neither.
std::optional<Assignment> tiles_with_members(const Problem& problem, const Assignment& of_members);

/// Any layout that fits in memory, balanced or not: the last resort when memory is tight.
std::optional<Assignment> pack(const Problem& problem);

}  // namespace bellows::plan
