// All that libbellows.so has of its own.

#include "node/before_libraries.hpp"
#include "node/entry.hpp"

bool bellows::node::is_linked_into_program() {
  return false;
}

/// An interpreter that is in no job says itself where its program begins.
extern "C" void bellows_raise_fence() {
  bellows::node::raise_fence();
}
