#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/coordinator/state/coordinator_state.hpp"

// The one way in which a node that is alive but sick is put out of the job. Retiring only writes
// the decision into the record. The node then goes as any leaver or any lost node does.
namespace bellows::protocol {

/// Names the node in a `sick` event, and has it drained or counted as lost. To be called once a
/// second node has shown that the task which this one failed can be done. Calling it again with
/// LOSE gives up on a drain.
///
/// Returns false, and does nothing, if so many were retired of late that the diagnosis is in doubt,
/// or if no other node would be left. The caller should then tell the user.
bool retire(CoordinatorState& state, NodeId node, const std::string& evidence,
            wire::Retirement::How how);

/// Takes a node out of the job without blaming it yet, so that another tries what it failed at. The
/// node may have died already. Returns false as retire() does, but one whose call has failed, or
/// `is_given_up`, is of no use either way. Past the bound it is tried all the same, and is never
/// named as sick.
bool put_on_trial(CoordinatorState& state, const wire::NodeInfo& node, const wire::Fault& fault,
                  bool is_given_up = false);
/// The other node got through, so this one is named as sick.
void convict(CoordinatorState& state, NodeId node);
/// The other node fared no better. If this one is alive, it may come back.
void acquit(CoordinatorState& state, NodeId node);

/// Whether it is out only because a call was slow to return. It has not been counted as lost.
bool is_set_aside(const wire::Record& record, NodeId node);

/// What sickness has cost the job of late.
struct Toll {
  int retired = 0;  ///< Working members.
  int gone = 0;     ///< Of those, the ones that no newcomer has made up for.
  int well = 0;     ///< Members.
  int most = 0;     ///< More than so many suggest a fault of the site or the program.
};
/// Of the nodes whose calls have failed, or else of all that count against the bound.
Toll toll_of(const CoordinatorState& state, bool only_failures);

/// How many more may be retired now.
int retirements_left(const CoordinatorState& state);

/// Those of members that are to be counted as lost now: by decision, or because their drain has
/// had its time.
std::vector<wire::Retirement> overdue_retirements(const CoordinatorState& state);

/// The scheduler has asked for a node. If that is being retired, it is now owed a release.
void note_wanted_back(CoordinatorState& state, NodeId node);

/// Why a process of this name may not join. A sick node that is simply restarted, by a supervisor
/// say, would otherwise cost the job a rollback each time.
std::optional<std::string> why_unwelcome(const CoordinatorState& state, const std::string& name);

}  // namespace bellows::protocol
