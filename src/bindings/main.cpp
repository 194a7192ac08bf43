// All that libbellows.so has of its own.

#include <cstdlib>

#include "node/before_libraries.hpp"
#include "node/computation/inputs.hpp"
#include "node/entry.hpp"

void bellows::node::link_before_libraries() {}

/// An interpreter that is in no job says itself where its program begins.
extern "C" void bellows_raise_fence() {
  bellows::node::raise_fence();
}

namespace {

[[gnu::constructor(102)]] void raise_fence_in_job() {
  if (std::getenv(bellows::node::kKeptInputsVariable) != nullptr) bellows_raise_fence();
}

}  // namespace
