#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "plan/problem.hpp"

// A node that is taken at short notice must send its tiles in that time, and often twice: as seeds,
// and for the save under way. And a save lasts as long as the stable nodes need to take in all that
// the preemptible ones own. So those should own few bytes: see
// journal/light-preemptible-nodes.md.
namespace bellows::plan {

/// By node: the most live bytes that it is to be given. For a preemptible one that is little more
/// than its share, however cheap its tiles are.
std::vector<std::uint64_t> most_bytes_to_give(const Problem& problem);

/// The same problem, in which preemptible nodes have no room for the cheap tiles that stable ones
/// have time for. Each may keep what it has. Nothing, if that makes no difference.
std::optional<Problem> with_cheap_tiles_for_stable_nodes(const Problem& problem);

/// How much longer a stable node should work on the `cheap` tiles than a preemptible one, which
/// takes more of the others instead. Zero if all nodes are of one kind, or memory is short.
Seconds lead_of_stable_nodes(const Problem& problem, std::span<const TileId> cheap);

}  // namespace bellows::plan
