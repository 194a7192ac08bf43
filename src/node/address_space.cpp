#include "node/address_space.hpp"

#include <malloc.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "base/buffer_pool.hpp"
#include "base/fiber.hpp"

namespace bellows::node {
namespace {

/// For the disks, the ledger, the log and the like.
constexpr std::uint64_t kOtherThreads = 32;

/// Each of malloc's arenas but the first maps 64 MiB, and twice that for a moment.
constexpr std::uint64_t kArenaBytes = 64 << 20;

int arenas_within(const SpaceLimit& limit) {
  constexpr std::uint64_t kMost = 8;
  return static_cast<int>(std::clamp<std::uint64_t>(limit.bytes / (32 * kArenaBytes), 1, kMost));
}

/// Libraries' code, mostly. It is measured once, before the node has begun.
std::uint64_t untouched_bytes() {
  static const std::uint64_t kBytes = [] {
    std::uint64_t mapped_pages = 0;
    std::uint64_t resident_pages = 0;
    std::ifstream("/proc/self/statm") >> mapped_pages >> resident_pages;
    return (mapped_pages - resident_pages) * static_cast<std::uint64_t>(sysconf(_SC_PAGESIZE));
  }();
  return kBytes;
}

}  // namespace

std::optional<SpaceLimit> space_limit() {
  rlimit all{RLIM_INFINITY};
  rlimit data{RLIM_INFINITY};
  getrlimit(RLIMIT_AS, &all);
  getrlimit(RLIMIT_DATA, &data);
  if (data.rlim_cur < all.rlim_cur) return SpaceLimit{data.rlim_cur, "`ulimit -d`"};
  if (all.rlim_cur != RLIM_INFINITY) return SpaceLimit{all.rlim_cur, "`ulimit -v`"};
  return std::nullopt;
}

// An eighth is left for the free blocks among those in use, whose addresses stay mapped.
std::uint64_t memory_within(const SpaceLimit& limit, std::uint32_t threads) {
  const std::uint64_t taken = untouched_bytes() + (threads + kOtherThreads) * stack_bytes() +
                              (arenas_within(limit) - 1) * kArenaBytes;
  return std::max((limit.bytes - std::min(limit.bytes, taken)) / 8 * 7, limit.bytes / 8);
}

void spare_address_space() {
  const auto limit = space_limit();
  if (!limit) return;
  mallopt(M_ARENA_MAX, arenas_within(*limit));
  constexpr std::uint64_t kSlabsToFit = 1024;
  buffer_pool().limit_slabs(limit->bytes / kSlabsToFit);
}

}  // namespace bellows::node
