#pragma once

#include <sys/types.h>

#include <cstdio>
#include <memory>

// The buffers of the program's C++ file streams. Each lies on top of a FILE, which knows nothing of
// it. Thread-safe.
namespace bellows::node::file_buffers {

/// How many bytes have been read from `file`, and not yet by the program.
off_t unread(FILE* file);

/// How many the program has written that have not yet come to `file`.
off_t unwritten(FILE* file);

/// Writes out what waits for `file`, in the FILE's own buffer too.
void flush(FILE* file);

// Another process may make the next call, so each call empties the buffers that it has filled.

/// This thread writes there.
void touch(FILE* file);
/// That counts for main() too, since libgfortran cannot flush all units.
void touch_unit(int unit, int descriptor);
void flush_touched();

/// Keeps other threads from using or closing it. Null if it has been closed.
std::unique_ptr<FILE, void (*)(FILE*)> lock_if_open(FILE* file);

}  // namespace bellows::node::file_buffers
