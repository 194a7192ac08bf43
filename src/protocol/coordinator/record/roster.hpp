#pragma once

#include <set>
#include "base/types.hpp"
#include "protocol/core/context.hpp"
#include "wire/record.pb.h"

// The record's list of members: how the Draft edits it, and questions about it.
namespace bellows::protocol {

wire::Member* find_member(wire::Record& record, NodeId node);

wire::Member& add_member(wire::Record& record, const wire::NodeInfo& node);
void remove_member(wire::Record& record, NodeId node, wire::Departure::Why why);
/// How long a job waits for nodes that may bring back the save of so many seconds of work.
Seconds worth_waiting_for(Seconds work_s, Seconds failure_timeout);

void note_departure(wire::Record& record, const wire::NodeInfo& node, wire::Departure::Why why);

/// Whether a request was meant for this node, which is joining. It may have been released before it
/// heard of its admission, by a ledger that has forgotten both. Or it was named just after a
/// restart, while the record still had its dead self.
bool was_asked_for(const wire::Record& record, const wire::NodeInfo& node, Seconds now,
                   Seconds age_s);

/// The same resize, with only some of its moves.
wire::Resize part_of(const wire::Resize& whole, const std::function<bool(TileId, NodeId)>& keeps);

bool receives_in_drain(const wire::Record& record, NodeId node);

/// For a member that does no work, and so lists none.
bool may_have_copies(const wire::Record& record, const wire::Member& member);

/// Puts the members in the order of the tree: the coordinator, those who stay, leavers, those
/// that may be dead, newcomers. As many as can keep their position in `previous`. Counts a new
/// shape if the working part has changed.
void arrange_tree(wire::Record& record, const wire::Record& previous,
                  const std::set<NodeId>& may_be_dead = {});

/// Its own, unless another node has taken that while it was out of the job.
std::string name_for_holder(const wire::Record& record, const wire::NodeInfo& holder);

}  // namespace bellows::protocol
