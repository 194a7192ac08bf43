#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/coordinator/state/coordinator_state.hpp"
#include "protocol/core/tasks.hpp"

namespace bellows::protocol {

/// The last word before a save is given up. A node whose beacon keeps changing is alive, however
/// long the network has hidden it. While such nodes have all that the save lacks, the job waits.
class BeaconWatch {
 public:
  explicit BeaconWatch(CoordinatorState& state) : state_(state), tasks_(state.context.world()) {}

  /// For each review of a recovery that has taken stock, and lacks the save.
  void watch();
  /// Whether the folder and the ledger have been read of late, or it is no use waiting for that.
  bool has_looked() const;
  struct Holder {
    NodeId id = 0;
    std::string name;  ///< Another node may have taken it.
    const wire::Inventory* inventory = nullptr;
  };
  /// The living that would make the save whole. None if they would not.
  std::vector<Holder> needed() const;
  /// Whose beacons are burning. Nothing, unless both places have been read since then.
  std::optional<std::vector<NodeId>> lit_since(Seconds since) const;

 private:
  struct Seen {
    wire::Beacon beacon;
    Seconds changed_at = 0;
  };
  struct Place {
    std::map<std::string, Seen> seen;  ///< By name.
    Seconds read_at = -kNever;         ///< When the last reading that has succeeded began.
    Seconds next_read = 0;
  };

  void note(Place& place, Seconds asked_at, std::optional<std::vector<wire::Beacon>> found);

  CoordinatorState& state_;
  Tasks tasks_;
  Place folder_;
  Place ledger_;
  Seconds watched_at_ = -kNever;
  Seconds watching_since_ = 0;
};

}  // namespace bellows::protocol
