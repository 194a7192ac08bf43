#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "protocol/coordinator/failure/recovery.hpp"
#include "protocol/coordinator/state/coordinator_state.hpp"
#include "protocol/core/contacts.hpp"

namespace bellows::protocol {

/// The one rule for every node that goes while it may be alive, whether it is evicted, retired or
/// released: it stays for as long as it has the last copy of a saved tile that is not on disk.
/// Nodes are judged one at a time, against the draft as it then is.
class LastCopy {
 public:
  using Stays = std::function<bool(NodeId)>;

  enum class Verdict : std::uint8_t {
    kMayGo,
    kAsking,  ///< Others have the copies, if they turn out to be there.
    kMustStay,
  };

  LastCopy(CoordinatorState& state, const Survey& survey, Contacts& contacts,
           const Recovery& recovery)
      : state_(state), survey_(survey), contacts_(contacts), recovery_(recovery) {}

  /// Whether the last save would be no worse off if only these working members were left.
  bool is_safe_with(const Stays& stays) const;
  bool is_safe_without(NodeId node) const;
  /// It is safe only because the others have it, and not because it is on disk or lost already.
  bool is_left_to_others_by(NodeId node) const;
  /// Whether a node that is silent may hold a saved tile that none of these does.
  bool may_need(NodeId node, const Stays& is_there) const;
  /// Whether the save would be left on one node, with no other for a repair to copy it to. That is
  /// only a risk, and so it counts for a limited time.
  bool is_the_only_partner(NodeId node) const;

  /// The same, but a holder counts only if it has just been heard: it may have died unnoticed. To
  /// be called again until it has.
  Verdict judge(const std::vector<NodeId>& going);
  Verdict judge(NodeId node) { return judge(std::vector{node}); }

  /// Pings the working members that have not answered since then, but not too often.
  void ask_everyone(Seconds since);

 private:
  bool is_at_stake() const;

  CoordinatorState& state_;
  const Survey& survey_;
  Contacts& contacts_;
  const Recovery& recovery_;
  Seconds next_ping_ = 0;
};

}  // namespace bellows::protocol
