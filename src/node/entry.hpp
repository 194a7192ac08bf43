#pragma once

#include <memory>

namespace bellows::grid {
struct Definition;
}

namespace bellows::node {

/// What a program's main ends in. As the environment says, it describes the program
/// (describe.hpp), runs as one node of a job (options.hpp), or else runs the whole program in this
/// process. Returns the exit code, having printed one line if that is not zero.
int run_program(std::shared_ptr<const grid::Definition> definition);

}  // namespace bellows::node
