#pragma once

namespace bellows::node {

/// Has every FILE of the C library's report the faults that it meets as it reads or seeks. Call it
/// before main(). It does nothing to a library that is not laid out as glibc is.
void watch_stdio();

}  // namespace bellows::node
