#pragma once

#include <csignal>
#include <optional>

#include "base/types.hpp"
#include "net/doorbell.hpp"

namespace bellows::node {

/// SIGTERM, SIGINT and SIGHUP, which all ask for an orderly stop. Under nohup the last is left out.
sigset_t stop_signals();

/// Catches those for the rest of the process's life, even if it was started with them
/// blocked. Gives the doorbell that they ring.
const net::Doorbell& catch_signals();

/// When the first of them came, as steady_seconds(): it demands the node's release.
std::optional<Seconds> release_demanded_at();

/// Whether a process of the caller's own group has sent it. `timeout` signals its child and then
/// their group, and a wrapper may pass on what the terminal sent to both, so that is no second
/// wish.
bool may_be_echo(int code, pid_t sender);

/// Whether there has been a second SIGINT, from a user who will not wait.
bool interrupted_twice();

}  // namespace bellows::node
