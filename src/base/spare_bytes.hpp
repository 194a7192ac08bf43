#pragma once

#include <cstddef>

#include "base/types.hpp"

// Large faces are made and freed in every superstep, on different threads. malloc() would give
// their pages back to the system each time. So they are kept, but never more than were once in use
// together. Thread-safe, also in a forked copy.
namespace bellows {

/// So many bytes, of no certain value.
Bytes take_spare_bytes(std::size_t size);
/// As share(), but they become spare when the last holder lets go.
SharedBytes share_and_reuse(Bytes bytes);
void free_spare_bytes();

}  // namespace bellows
