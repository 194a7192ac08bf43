// What only a linked program has: the place where main() begins, and what its linker script needs.

#include <array>
#include <cstring>

#include "node/computation/watched_call.hpp"
#include "node/state/freeze.hpp"

/// The linker script asks for this, and so gets the whole file.
extern "C" void bellows_program_start() {}

namespace bellows::node {

// Weak for the reason in hooks.cpp.
[[gnu::weak]] void begin_main(const void* top);  // NOLINT(readability-redundant-declaration)

namespace {

using Main = int(int, char**, char**);

/// The linker script inserts a section after .tdata, which lld allows only if that is not empty.
[[gnu::section(".tdata.kept"), gnu::used, gnu::retain]] thread_local char filling = 1;
/// That section must begin with something other than zeros, or GNU ld lays it over .tbss.
[[gnu::used, gnu::retain]] thread_local char own_filling = 1;
/// Makes that section of the script's writable, as its neighbours are.
[[gnu::section("bellows_gap"), gnu::used]] char gap = 1;

/// Addresses that constructors have left there would pass for pointers in the frame of main().
[[gnu::noinline]] void wipe_stack() {
  std::array<char, 1 << 16> stack;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  explicit_bzero(stack.data(), stack.size());
}

Main* programs_main = nullptr;

int enter_main(int argc, char** argv, char** environment) {
  if (begin_main != nullptr) begin_main(__builtin_frame_address(0));
  wipe_stack();
  // No tail call, which would put the frame of main() above that address.
  const volatile int status = programs_main(argc, argv, environment);
  return status;
}

}  // namespace

// NOLINTNEXTLINE(bugprone-reserved-identifier, readability-identifier-naming)
BELLOWS_STANDS_IN(__libc_start_main, int, Main* main, int argc, char** argv, void* init, void* fini,
                  void* loaders_fini, void* stack_end) {
  programs_main = main;
  return next___libc_start_main()(enter_main, argc, argv, init, fini, loaders_fini, stack_end);
}

}  // namespace bellows::node
