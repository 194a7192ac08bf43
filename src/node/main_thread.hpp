#pragma once

#include <functional>
#include <memory>

#include "bellows/detail/definition.hpp"

// One process runs all of a program on the thread of main(), and a node runs it on others. That can
// matter only if main() has left something in a thread-local variable. Then the node itself moves
// to another thread, and that of main() runs the loop, and now and then a kernel for comparison.
// No value is ever copied between threads: it may be a descriptor, or a slot of scratch memory.
namespace bellows::node {

/// Call it on the thread of main(), before the runtime has used its own variables there. Gives what
/// `node` gives, and throws what that throws.
int spare_main_thread_if_needed(const std::function<int()>& node);

/// `checked`, whose kernels throw a slip if those of `plain` give other results on the thread of
/// main(). It is left as it is if that thread has not been spared.
std::shared_ptr<const grid::Definition> with_checks_on_main_thread(
    std::shared_ptr<const grid::Definition> checked, std::shared_ptr<const grid::Definition> plain);

}  // namespace bellows::node
