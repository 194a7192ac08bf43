#pragma once

#include <optional>

#include "base/types.hpp"
#include "net/doorbell.hpp"

namespace bellows::node {

/// Catches SIGTERM and SIGINT for the rest of the process's life, even if it was started with them
/// blocked. Gives the doorbell that they ring.
const net::Doorbell& catch_signals();

/// When the first of them came, as steady_seconds(): it demands the node's release.
std::optional<Seconds> release_demanded_at();

/// Whether there has been a second SIGINT, from a user who will not wait.
bool interrupted_twice();

}  // namespace bellows::node
