#pragma once

#include "cli/os/process.hpp"

// A site's tool, such as numactl, perf or a container, may start a node as its child. Such a tool
// may keep signals from the node, hide its exit code, or leave it running. So `bellows` stands on
// both sides of the tool, and the two talk over its standard input, which even a container passes
// on. The outer one writes a byte for each signal. The inner one writes the node's wait status, and
// kills the node if the outer one dies.
namespace bellows::cli {

/// Runs `launch`, whose command leads to run_inside_wrapper(), and ends as that one's node does.
[[noreturn]] void run_outside_wrapper(const Launch& launch);

/// Runs the node as a child, and ends as it does. Throws Error if nobody is outside.
[[noreturn]] void run_inside_wrapper(const Launch& node);

}  // namespace bellows::cli
