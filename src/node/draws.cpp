#include "node/draws.hpp"

#include "node/computation/watched_call.hpp"

namespace bellows::node {
namespace {

thread_local std::uint64_t draws = 0;

}  // namespace

#define BELLOWS_COUNTS(name, Result)      \
  BELLOWS_STANDS_IN(name, Result, void) { \
    return ++draws, next_##name()();      \
  }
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
