#include "base/hash.hpp"

#include <xxhash.h>

#include <new>

// Picks the widest vectors that the processor has. The hash is the same with any.
#if defined(__x86_64__) && __has_include(<xxh_x86dispatch.h>)
#include <xxh_x86dispatch.h>
#endif

#include "base/wide_vectors.hpp"

namespace bellows {

std::uint64_t hash_bytes(std::string_view bytes, std::uint64_t seed) {
  const std::uint64_t hash = XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
  clear_wide_vectors();
  return hash;
}

RunningHash::RunningHash() : state_(XXH3_createState()) {
  if (state_ == nullptr) throw std::bad_alloc();
  XXH3_64bits_reset(static_cast<XXH3_state_t*>(state_));
}

RunningHash::~RunningHash() {
  XXH3_freeState(static_cast<XXH3_state_t*>(state_));
}

void RunningHash::add(std::string_view part) {
  XXH3_64bits_update(static_cast<XXH3_state_t*>(state_), part.data(), part.size());
  clear_wide_vectors();
}

std::uint64_t RunningHash::value() const {
  return XXH3_64bits_digest(static_cast<const XXH3_state_t*>(state_));
}

}  // namespace bellows
