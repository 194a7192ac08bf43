#include "node/draws.hpp"

#include <dlfcn.h>

namespace bellows::node {
namespace {

thread_local std::uint64_t draws = 0;

}  // namespace

// These take the place of the library's, as those in computation/file_calls.cpp do.
// NOLINTBEGIN(bugprone-macro-parentheses)
#define BELLOWS_COUNTS(name, Result)                                                  \
  [[gnu::weak]] Result counted_##name() __asm__(#name);                               \
  Result counted_##name() {                                                           \
    static const auto next = reinterpret_cast<Result (*)()>(dlsym(RTLD_NEXT, #name)); \
    ++draws;                                                                          \
    return next();                                                                    \
  }
// NOLINTEND(bugprone-macro-parentheses)

BELLOWS_COUNTS(rand, int)
BELLOWS_COUNTS(random, long)
BELLOWS_COUNTS(drand48, double)
BELLOWS_COUNTS(lrand48, long)
BELLOWS_COUNTS(mrand48, long)

void note_draw() {
  ++draws;
}

std::uint64_t own_draws() {
  return draws;
}

}  // namespace bellows::node
