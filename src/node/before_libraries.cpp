// Only a program may have a .preinit_array. So the shared library has its own
// link_before_libraries(), and this file is left out of it.

#include "node/before_libraries.hpp"

#include <cstdlib>

#include "node/binding.hpp"
#include "node/computation/fence.hpp"
#include "node/entry.hpp"
#include "node/options.hpp"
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
[[gnu::section(".preinit_array"), gnu::used]] const auto kNoteFiles = &fence::note_inherited_files;

[[gnu::constructor(102)]] void raise_fence_before_main() {
  raise_fence();
  // A node has the libraries that `create` has seen, and perhaps a profiler.
  if (std::getenv(kNodeVariable) == nullptr) fence::refuse_libraries_outputs();
}

/// The program's own libraries may allocate in their constructors.
void open_heap(int /*argc*/, char** /*argv*/, char** /*environment*/) {
  if (bellows_hooks != nullptr) heap::open();
}

[[gnu::section(".preinit_array"), gnu::used]] const auto kOpenHeap = &open_heap;

}  // namespace

void link_before_libraries() {}

}  // namespace bellows::node
