#pragma once

#include <atomic>

namespace bellows::hdf5 {

/// Whether the runtime may use HDF5 only while none of the program's calls is running. That costs a
/// snapshot the wait for those, so it is set only for a program that could be disturbed.
inline std::atomic<bool> must_be_alone = false;

bool is_thread_safe();

}  // namespace bellows::hdf5
