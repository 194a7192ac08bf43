#include "node/memory.hpp"

#include <malloc.h>

#include <algorithm>
#include <utility>

#include "node/machine.hpp"

namespace bellows::node {
namespace {

constexpr std::uint64_t kProcessBytes = std::uint64_t{48} << 20;

// More than a node is likely to allocate between two checks.
constexpr std::uint64_t kLeastRoom = std::uint64_t{1} << 30;

constexpr int kTightBytes = 256 << 10;
constexpr int kRoomyBytes = 32 << 20;  // The most that malloc will take.
constexpr Seconds kRoomyTrimEvery = 30;

// Each arena strands some free memory, and kernels hardly allocate.
constexpr int kArenas = 4;

void tune_malloc(bool tight) {
  mallopt(M_MMAP_THRESHOLD, tight ? kTightBytes : kRoomyBytes);
  mallopt(M_TRIM_THRESHOLD, 8 * (tight ? kTightBytes : kRoomyBytes));
}

}  // namespace

std::uint64_t tile_budget(std::uint64_t memory_bytes) {
  return memory_bytes - std::min(kProcessBytes, memory_bytes / 2);
}

std::uint64_t memory_for(std::uint64_t budget_bytes) {
  return budget_bytes + std::min(kProcessBytes, budget_bytes);
}

MemoryGovernor::MemoryGovernor(std::uint64_t memory_bytes)
    : memory_bytes_(memory_bytes), tight_(is_tight()) {
  mallopt(M_ARENA_MAX, kArenas);
  tune_malloc(tight_);
}

bool MemoryGovernor::is_tight() const {
  return resident_bytes() + std::max(kLeastRoom, memory_bytes_ / 4) > memory_bytes_;
}

void MemoryGovernor::check(store::Shelf* shelf) {
  const bool was_tight = std::exchange(tight_, is_tight());
  if (tight_ != was_tight) tune_malloc(tight_);
  if (tight_ && shelf != nullptr) shelf->free_spares();
  if (tight_ || steady_seconds() > trimmed_at_ + kRoomyTrimEvery) {
    malloc_trim(0);
    trimmed_at_ = steady_seconds();
  }
}

}  // namespace bellows::node
