#pragma once

#include <memory>

#include "bellows/detail/definition.hpp"
#include "node/options.hpp"

namespace bellows::node {

class StateGuard;

/// Runs this process as a node of a job, one incarnation after another, until it is released or
/// the job ends. The node that finishes the job then sees to the code after run(). Gives the exit
/// code. If a task is still running, it exits the process itself, since the task may use what the
/// caller is about to destroy. Throws Error if the node cannot start.
int run_node(std::shared_ptr<const grid::Definition> definition,
             const std::shared_ptr<StateGuard>& guard, const Options& options);

}  // namespace bellows::node
