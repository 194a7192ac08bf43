#pragma once

#include <functional>
#include <memory>

#include "bellows/detail/definition.hpp"
#include "node/options.hpp"

namespace bellows::node {

class StateGuard;

struct Ending {
  int exit_code = 0;
  /// Empty unless this node has finished the job. It gives the others a few seconds to exit.
  std::function<void()> wait_for_others = nullptr;
};

/// Runs this process as a node of a job, one incarnation after another, until it is released or
/// the job ends. If a task is still running then, it exits the process
/// itself, since the task may use what the caller is about to destroy. Throws Error if the node
/// cannot start.
Ending run_node(std::shared_ptr<const grid::Definition> definition,
                const std::shared_ptr<StateGuard>& guard, const Options& options);

}  // namespace bellows::node
