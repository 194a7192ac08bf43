#pragma once

#include <optional>

#include "sim/world/cluster.hpp"

namespace bellows::sim {

enum class Ways : std::uint8_t { kOutward = 1, kInward, kBoth };

/// The machine's connections with all the others are refused, so that living nodes look gone.
/// Clients and the ledger are still reached.
void refuse(Cluster& cluster, Machine& machine, Ways ways, Seconds lasts);

/// Strikes `victim`, or near it, and arranges for whatever can mend to be mended. Gives nothing if
/// this kind of fault cannot happen just now.
std::optional<Fault> inflict(Cluster& cluster, FaultKind kind, Process& victim);

}  // namespace bellows::sim
