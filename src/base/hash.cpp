#include "base/hash.hpp"

#include <xxhash.h>

// Picks the widest vectors that the processor has. The hash is the same with any.
#if defined(__x86_64__) && __has_include(<xxh_x86dispatch.h>)
#include <xxh_x86dispatch.h>
#endif

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace bellows {
namespace {

/// The library can return with the upper halves of the vector registers in use. Until they are
/// cleared, all code on that thread that was compiled for plain x86-64, as a Fortran kernel usually
/// is, runs at as little as a third of its speed (journal/catching-mpi.md).
void clear_wide_vectors() {
#ifdef __x86_64__
  static constexpr auto kClear = []() __attribute__((target("avx"))) { _mm256_zeroupper(); };
  if (__builtin_cpu_supports("avx")) kClear();
#endif
}

}  // namespace

std::uint64_t hash_bytes(std::string_view bytes, std::uint64_t seed) {
  const std::uint64_t hash = XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
  clear_wide_vectors();
  return hash;
}

}  // namespace bellows
