#pragma once

namespace bellows::node {

/// False in the shared library. To ask has the linker take the code that runs before any library's.
bool is_linked_into_program();

}  // namespace bellows::node
