#pragma once

#include "protocol/coordinator/state/coordinator_state.hpp"

// A job is *exposed* while some tile of its save has one copy. It may be so only if it has no
// choice, and then says so.
namespace bellows::protocol {

/// A layout that is not known any more is taken to have two.
bool is_on_two_nodes(const CoordinatorState& state, std::uint64_t layout);

/// The layout has one node, and another has joined that could take over the leavers' copies.
bool awaits_second_node(const CoordinatorState& state, std::uint64_t layout);

/// The layout has one node, so leavers keep their copies until the last save is on disk.
bool awaits_checkpoint(const CoordinatorState& state, std::uint64_t layout);

/// A save on that layout would have one copy, or two that one fault takes, and the job can still do
/// better.
bool would_expose_needlessly(const CoordinatorState& state, std::uint64_t layout);

bool is_last_chance_to_save(const CoordinatorState& state, Seconds deadline);

/// Says so once for each save that was reported. Returns whether it did now.
bool report_exposed(CoordinatorState& state, Step step);

}  // namespace bellows::protocol
