#pragma once

#include "base/types.hpp"
#include "wire/record.pb.h"

// Edits to the record's list of members.
namespace bellows::protocol {

wire::Member* find_member(wire::Record& record, NodeId node);

wire::Member& add_member(wire::Record& record, const wire::NodeInfo& node);
void remove_member(wire::Record& record, NodeId node, wire::Departure::Why why);
/// Undoes remove_member().
void reinstate_member(wire::Record& record, const wire::Member& member);
void note_departure(wire::Record& record, const wire::NodeInfo& node, wire::Departure::Why why);

/// A node may be released before it hears of its admission, and then join a job whose ledger has
/// forgotten both.
bool was_given_back(const wire::Record& record, NodeId node);

/// Puts the members in the order of the tree: the coordinator, those who stay, leavers, newcomers.
/// As many as can keep their position in `previous`. Counts a new shape if the working part has
/// changed.
void arrange_tree(wire::Record& record, const wire::Record& previous);

}  // namespace bellows::protocol
