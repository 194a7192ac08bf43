#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/types.hpp"

namespace bellows::net {

/// The first of these addresses at which a process is alive but stands still, as when it is paused.
/// Its kernel takes a connection, and nothing follows for as long as `patience`. One that runs
/// hangs up on what this sends, and the port of a dead one is closed.
std::optional<std::string> find_standstill(const std::vector<std::string>& addresses,
                                           Seconds patience);

}  // namespace bellows::net
