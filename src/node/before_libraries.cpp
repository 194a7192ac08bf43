// Only a program may have a .preinit_array. So the shared library has its own
// is_linked_into_program(), and this file is left out of it.

#include "node/before_libraries.hpp"

#include "node/binding.hpp"
#include "node/state/heap.hpp"

extern "C" [[gnu::weak]] void bellows_hooks();  // See src/hooks.

namespace bellows::node {
namespace {

/// An OpenMP runtime binds the first thread as it is loaded, and so before any constructor of ours.
__attribute__((no_sanitize("address", "thread", "undefined"))) void forbid_binding(
    int /*argc*/, char** /*argv*/, char** environment) {
  for (char** entry = environment; *entry != nullptr; ++entry) {
    if (binds_threads(*entry)) *entry = const_cast<char*>("OMP_PROC_BIND=false");
  }
}

[[gnu::section(".preinit_array"), gnu::used]] const auto kBeforeLibraries = &forbid_binding;

/// The program's own libraries may allocate in their constructors.
void open_heap(int /*argc*/, char** /*argv*/, char** /*environment*/) {
  if (bellows_hooks != nullptr) heap::open();
}

[[gnu::section(".preinit_array"), gnu::used]] const auto kOpenHeap = &open_heap;

}  // namespace

bool is_linked_into_program() {
  return true;
}

}  // namespace bellows::node
