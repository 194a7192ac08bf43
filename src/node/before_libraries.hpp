#pragma once

namespace bellows::node {

/// Does nothing, but has the linker take the code that runs before any library's constructor.
void link_before_libraries();

}  // namespace bellows::node
