#pragma once

#include <optional>

#include "sim/world/cluster.hpp"

namespace bellows::sim {

/// Strikes `victim`, or near it, and arranges for whatever can mend to be mended. Gives nothing if
/// this kind of fault cannot happen just now.
std::optional<Fault> inflict(Cluster& cluster, FaultKind kind, Process& victim);

}  // namespace bellows::sim
