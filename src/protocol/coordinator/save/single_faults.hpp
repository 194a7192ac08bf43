#pragma once

#include "protocol/coordinator/state/coordinator_state.hpp"

// The one rule for a save's places. The loss of a host, the loss of a rack and a preemption are one
// fault each, and count if some member that stays would outlive them. A save is reported only if
// its copies outlive every fault that counts, or else once the disk has it.
namespace bellows::protocol {

/// How far apart two copies must lie. Newcomers and spares count, whatever keeps them from work.
/// So do the leavers in the save's layout: all who stay may be elsewhere.
plan::Apartness apartness_needed(const CoordinatorState& state, const wire::Layout& layout = {});

/// A save on that layout has two copies, and one fault could take both of some tile's.
bool lies_too_near(const CoordinatorState& state, const wire::Layout& layout);
/// False for a layout that is not known.
bool lies_too_near(const CoordinatorState& state, std::uint64_t layout);

/// Such a save is reported only once the disk has it. So is any while orders are open, since a loop
/// that gets its process killed then takes every owner at once, and any in the next case.
bool needs_disk(const CoordinatorState& state, std::uint64_t layout);

/// All members at work are told to end or silent, and with the ledger away the job cannot be
/// suspended.
bool ends_without_ledger(const CoordinatorState& state);

/// Returns whether an order may be open now. If not, the save that was reported is to be written.
bool ask_to_open(CoordinatorState& state);

/// One fault could take the last save that was reported, since the disk does not have it yet.
bool is_one_fault_from_loss(const CoordinatorState& state);

}  // namespace bellows::protocol
