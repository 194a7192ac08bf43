#pragma once

#include <sys/types.h>

#include <cstdio>

// The buffers of the program's C++ file streams. Each lies on top of a FILE, which knows nothing of
// it. Thread-safe.
namespace bellows::node::file_buffers {

/// How many bytes have been read from `file`, and not yet by the program.
off_t unread(FILE* file);

}  // namespace bellows::node::file_buffers
