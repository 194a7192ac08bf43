#include "bellows/detail/scratch.hpp"

#include <algorithm>
#include <cstring>

#include "base/check.hpp"

namespace bellows::grid {
namespace {

/// A thread keeps no more for later calls.
constexpr std::size_t kMostKept = 64;

/// One is free if nothing else refers to it.
thread_local std::vector<std::shared_ptr<AlignedBytes>> kept;

}  // namespace

// A kernel mostly asks for the same in the same order, so the first that is free will fit.
std::byte* Scratch::take(std::int64_t count, std::size_t bytes_each) {
  std::int64_t bytes = 0;
  if (count < 0 || __builtin_mul_overflow(count, bytes_each, &bytes))
    throw Error("it asked for scratch space for {} values", count);
  const auto free = std::ranges::find(kept, 1, &std::shared_ptr<AlignedBytes>::use_count);
  const auto& block =
      taken_.emplace_back(free != kept.end() ? *free : std::make_shared<AlignedBytes>());
  if (free == kept.end() && kept.size() < kMostKept) kept.push_back(block);
  if (block->empty() || std::ssize(*block) < bytes) {
    *block = AlignedBytes(std::max<std::int64_t>(bytes, 1));
  } else {
    std::memset(block->data(), 0, bytes);
  }
  return block->data();
}

}  // namespace bellows::grid
