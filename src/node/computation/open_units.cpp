#include "node/computation/open_units.hpp"

namespace bellows::node {
namespace {

thread_local OpenUnits* current_units = nullptr;

}  // namespace

// Not inlined, so that no caller keeps the variable's address across a change of thread.
[[gnu::noinline]] OpenUnits* OpenUnits::current() {
  return current_units;
}

[[gnu::noinline]] void OpenUnits::set_current(OpenUnits* units) {
  current_units = units;
}

}  // namespace bellows::node
