#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "base/types.hpp"

namespace bellows::node {

/// Runs `code` in a copy of this process that can do nothing but compute, so that it leaves no
/// trace. Gives nothing if it throws, crashes, exits, sleeps, opens a file or starts a thread; if
/// it computes for longer than `limit`, or waits for several times that; or if this system has no
/// means to confine it.
std::optional<std::uint64_t> run_in_sandbox(const std::function<std::uint64_t()>& code,
                                            Seconds limit);

}  // namespace bellows::node
