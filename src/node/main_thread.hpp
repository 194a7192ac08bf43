#pragma once

#include <functional>

// One process runs all of a program on the thread of main(), and a node runs it on others. That can
// matter only if main() has left something in a thread-local variable. Then the node itself moves
// to another thread, and that of main() runs the loop. No value is ever copied between threads: it
// may be a descriptor, or a slot of scratch memory.
namespace bellows::node {

/// Call it on the thread of main(). Gives what `node` gives, and throws what that throws.
int spare_main_thread(const std::function<int()>& node);

/// Runs `code` on the thread of main() if that has been spared, and otherwise on this one.
void run_where_loop_runs(const std::function<void()>& code);

}  // namespace bellows::node
