#include "node/draws.hpp"

#include "grid/call.hpp"
#include "node/computation/watched_call.hpp"

namespace bellows::node {
namespace {

thread_local std::uint64_t draws = 0;
thread_local std::uint64_t unseeded_draws = 0;
thread_local bool has_seeded = false;

void count_draw() {
  ++draws;
  const auto call = grid::own_call();
  if (!has_seeded && call && !call->tile) ++unseeded_draws;
}

void note_seed() {
  if (grid::own_call()) has_seeded = true;
}

}  // namespace

#define BELLOWS_COUNTS(name, Result)      \
  BELLOWS_STANDS_IN(name, Result, void) { \
    return count_draw(), next_##name()(); \
  }
BELLOWS_COUNTS(rand, int)
BELLOWS_COUNTS(random, long)
BELLOWS_COUNTS(drand48, double)
BELLOWS_COUNTS(lrand48, long)
BELLOWS_COUNTS(mrand48, long)

#define BELLOWS_SEEDS(name, Result, Seed)      \
  BELLOWS_STANDS_IN(name, Result, Seed seed) { \
    return note_seed(), next_##name()(seed);   \
  }
BELLOWS_SEEDS(srand, void, unsigned)
BELLOWS_SEEDS(srandom, void, unsigned)
BELLOWS_SEEDS(srand48, void, long)
BELLOWS_SEEDS(seed48, void*, void*)

void note_draw() {
  ++draws;
}

std::uint64_t own_unseeded_draws() {
  return unseeded_draws;
}

std::uint64_t own_draws() {
  return draws;
}

}  // namespace bellows::node
