#include "node/memory.hpp"

#include <malloc.h>

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/buffer_pool.hpp"
#include "base/clock.hpp"
#include "base/spare_bytes.hpp"
#include "node/address_space.hpp"
#include "node/machine.hpp"

namespace bellows::node {
namespace {

constexpr std::uint64_t kProcessBytes = std::uint64_t{48} << 20;

// More than a node is likely to allocate between two checks.
constexpr std::uint64_t kLeastRoom = std::uint64_t{1} << 30;

// Blocks from these sizes up are mapped one by one, and so go back to the system when freed.
constexpr std::uint64_t kTightBytes = 256 << 10;
constexpr std::uint64_t kRoomyBytes = 32 << 20;  // The most that malloc will take.
constexpr Seconds kRoomyTrimEvery = 30;

// Each arena strands some free memory. But with four, the protocol's thread shared one with tiles
// and faces, and spent a seventh of its time searching the holes that they left.
constexpr int kArenas = 8;

// For a copy of a tile to be sent or spilled, and so make room for the next.
constexpr std::chrono::seconds kPatienceForRoom{5};

// A large node must not map each chunk and each batch of faces, however tight it is.
void tune_malloc(bool tight, std::uint64_t memory_bytes) {
  const auto bytes = static_cast<int>(
      tight ? std::clamp(memory_bytes / 4096, kTightBytes, kRoomyBytes) : kRoomyBytes);
  mallopt(M_MMAP_THRESHOLD, bytes);
  mallopt(M_TRIM_THRESHOLD, 8 * bytes);
}

}  // namespace

std::uint64_t tile_budget(std::uint64_t memory_bytes) {
  return memory_bytes - std::min(kProcessBytes, memory_bytes / 2);
}

std::uint64_t memory_for_budget(std::uint64_t budget_bytes) {
  return budget_bytes + std::min(kProcessBytes, budget_bytes);
}

MemoryGovernor::MemoryGovernor(std::uint64_t memory_bytes)
    : memory_bytes_(memory_bytes), tight_(is_tight()) {
  buffer_pool().set_ceiling(tile_budget(memory_bytes), kPatienceForRoom);
  if (!space_limit()) mallopt(M_ARENA_MAX, kArenas);
  tune_malloc(tight_, memory_bytes_);
}

bool MemoryGovernor::is_tight() const {
  return resident_bytes() + std::max(kLeastRoom, memory_bytes_ / 16) > memory_bytes_;
}

void MemoryGovernor::check() {
  const bool was_tight = std::exchange(tight_, is_tight());
  if (tight_ != was_tight) tune_malloc(tight_, memory_bytes_);
  if (tight_ || steady_seconds() > trimmed_at_ + kRoomyTrimEvery) {
    free_spare_bytes();
    malloc_trim(0);
    trimmed_at_ = steady_seconds();
  }
}

std::optional<std::uint64_t> MemoryReports::take_due(Seconds now) {
  constexpr Seconds kLongestGap = 5;
  if (now < due_at_) return std::nullopt;
  due_at_ = now + std::exchange(gap_, std::min(2 * gap_, kLongestGap));
  const std::uint64_t bytes = resident_bytes();
  const auto [less, more] = std::minmax(bytes, told_bytes_);
  if (more - less <= more / 32) return std::nullopt;
  return told_bytes_ = bytes;
}

}  // namespace bellows::node
