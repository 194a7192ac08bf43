// All that libbellows.so has of its own.

#include "node/before_libraries.hpp"

void bellows::node::link_before_libraries() {}
