// All that libbellows.so has of its own.

#include <dlfcn.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <utility>
#include <vector>

#include "node/before_libraries.hpp"
#include "node/entry.hpp"
#include "node/state/heap.hpp"

// What a preloaded library needs would answer every other library's calls too, and the program may
// bring an HDF5 of another version. So the runtime opens its own apart, and calls it through the
// stand-ins that cmake/PrivateHdf5.cmake writes.
#pragma GCC visibility push(hidden)
extern "C" {
struct Symbol {
  const char* name;
  void** place;
};
extern const char bellows_hdf5_file[];
extern const Symbol bellows_hdf5_functions[], bellows_hdf5_variables[];
int H5open();  // NOLINT(readability-identifier-naming)
}
#pragma GCC visibility pop

namespace {

int (*real_open)() = nullptr;
/// Each of HDF5's variables, and its stand-in. Never freed.
std::vector<std::pair<void* const*, void**>>* variables = nullptr;

[[gnu::constructor(101)]] void open_hdf5() {
  void* const library = dlopen(bellows_hdf5_file, RTLD_NOW | RTLD_LOCAL);
  const auto find = [&](const char* name) {
    if (void* const found = library != nullptr ? dlsym(library, name) : nullptr) return found;
    std::fprintf(stderr, "bellows: cannot load HDF5: %s\n", dlerror());
    std::_Exit(EXIT_FAILURE);
  };
  real_open = reinterpret_cast<int (*)()>(find("H5open"));
  for (const Symbol* one = bellows_hdf5_functions; one->name != nullptr; ++one)
    *one->place = find(one->name);
  variables = new std::vector<std::pair<void* const*, void**>>;
  for (const Symbol* one = bellows_hdf5_variables; one->name != nullptr; ++one)
    variables->emplace_back(static_cast<void* const*>(find(one->name)), one->place);
}

/// Only if this library was preloaded, as it is for a job, and no allocator before it.
[[gnu::constructor(102)]] void open_heap() {
  void* const volatile block = std::malloc(1);
  std::free(block);
  if (bellows::node::heap::is_led_here) bellows::node::heap::open_for_interpreter();
}

}  // namespace

/// HDF5's macros call this before each use of a variable.
int H5open() {
  const int outcome = real_open();
  for (const auto& [real, own] : *variables) {
    if (*own != *real) *own = *real;
  }
  return outcome;
}

bool bellows::node::is_linked_into_program() {
  return false;
}

/// An interpreter that is in no job says itself where its program begins.
extern "C" void bellows_raise_fence() {
  bellows::node::raise_fence();
}

// A script may ask a library itself for free(), as by ctypes.CDLL("libc.so.6").free. That would
// pass by the stand-in, and crash on a block of the program's heap.
namespace {

using LookUp = void*(void* library, const char* name);

LookUp* real_look_up() {
  static constinit std::atomic<LookUp*> found = nullptr;
  if (found == nullptr)
    found = reinterpret_cast<LookUp*>(dlvsym(RTLD_NEXT, "dlsym", "GLIBC_2.2.5"));
  return found;
}

void* look_up_stand_in(void* library, const char* name) {
  void* const behind = real_look_up()(RTLD_NEXT, name);
  void* const found = real_look_up()(library, name);
  return found == behind ? real_look_up()(RTLD_DEFAULT, name) : found;
}

}  // namespace

extern "C" [[gnu::visibility("hidden")]] LookUp* bellows_choose_look_up(void* library,
                                                                        const char* name) {
  const auto is = [=](const char* other) { return std::strcmp(name, other) == 0; };
  const bool takes_block = library != RTLD_NEXT && bellows::node::heap::was_opened() &&
                           (is("free") || is("realloc") || is("malloc_usable_size"));
  return takes_block ? look_up_stand_in : real_look_up();
}

// It jumps on, since the real one heeds who has called.
asm(R"(
  .pushsection .text
  .globl dlsym
  .type dlsym, @function
dlsym:
  endbr64
  push %rdi
  push %rsi
  push %rsi
  call bellows_choose_look_up
  pop %rsi
  pop %rsi
  pop %rdi
  jmp *%rax
  .size dlsym, . - dlsym
  .popsection
)");
