#pragma once

#include <string>

namespace bellows::node {

/// Writes this thread's stack as addresses, one a line. It allocates nothing, if it has been called
/// once before, so it works when the heap is damaged.
void write_raw_backtrace(int descriptor);

/// This thread's stack, with the names of functions, and files and lines where the program was
/// built with -g.
std::string readable_backtrace();

}  // namespace bellows::node
