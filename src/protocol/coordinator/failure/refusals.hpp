#pragma once

#include <set>

#include "protocol/coordinator/failure/beacon_watch.hpp"
#include "protocol/core/contacts.hpp"

namespace bellows::protocol {

/// For a coordinator whose connections most members refuse. Either they have crashed, or a firewall
/// shuts it in, and then they should have the job. Members that live would miss their parents by
/// now, and light their beacons. So refusals that have lasted with no beacon are deaths.
class Refusals {
 public:
  Refusals(CoordinatorState& state, const Contacts& contacts)
      : state_(state), contacts_(contacts) {}

  /// For each review, with the members that are refusing. Returns whether they are dead.
  bool review(const std::set<NodeId>& refusing);

 private:
  CoordinatorState& state_;
  const Contacts& contacts_;
  BeaconWatch beacon_watch_{state_};
  Seconds since_ = kNever;  ///< Since then, there has always been one that refuses.
};

}  // namespace bellows::protocol
