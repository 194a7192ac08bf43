#pragma once

#include <cstdint>
#include <vector>

#include "protocol/coordinator/state/coordinator_state.hpp"
#include "protocol/coordinator/state/drains.hpp"

// Plans are made off the protocol's thread, so the record may have moved on when one is ready.
namespace bellows::protocol {

/// What a plan was made for. If that has changed, it is thrown away.
struct Premise {
  explicit Premise(const wire::Record& record);
  bool operator==(const Premise&) const = default;

  std::uint64_t era = 0;
  std::uint64_t layout = 0;
  std::vector<std::uint64_t> resizes;
};

/// None of those who are to receive tiles has gone, or is being drained.
bool are_receivers_staying(const wire::Record& record, const wire::Resize& resize);

/// A wave may be seeded beside a deep drain, or beside one whose save has begun. But nothing waits
/// for it, and it does not commit: that would change the layout which the save is to be of.
bool is_behind_a_drain(const CoordinatorState& state, const wire::Resize& resize);

/// A leaver that is worth queueing behind. One that has left a job on one node may be waiting for
/// the next resize itself.
bool is_ahead(const wire::Record& record, const wire::Member& member);

}  // namespace bellows::protocol
