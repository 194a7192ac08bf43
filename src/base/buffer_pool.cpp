#include "base/buffer_pool.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <iterator>
#include <new>

namespace bellows {
namespace {

constexpr std::size_t kCacheLine = 64;
constexpr std::size_t kHugePage = 2 << 20;
// A few such fit in what a process sets aside for itself.
constexpr std::size_t kLargestOutOfTurn = 8 << 20;
constexpr int kPatiencesOfRest = 12;

/// Malloc does well enough with less. AddressSanitizer sees only what malloc gives.
#ifdef __SANITIZE_ADDRESS__
constexpr std::size_t kLeastPooled = SIZE_MAX;
#else
constexpr std::size_t kLeastPooled = 16 << 10;
#endif

std::size_t round_up(std::size_t bytes, std::size_t unit) {
  return (bytes + unit - 1) / unit * unit;
}

std::size_t page_bytes() {
  static const auto bytes = static_cast<std::size_t>(sysconf(_SC_PAGESIZE));
  return bytes;
}

/// How far it is from there to the next multiple of `unit`.
std::size_t gap_to(const std::byte* address, std::size_t unit) {
  const auto number = reinterpret_cast<std::uintptr_t>(address);
  return round_up(number, unit) - number;
}

/// Fields are often a power of two long. Laid end to end, the same cell of each would then compete
/// for one place in the cache.
std::size_t stagger_of(std::size_t size) {
  return 5 * kCacheLine + (size >= (256 << 10) ? 4096 : 0);
}

std::size_t stride_of(std::size_t size) {
  return round_up(size, kCacheLine) + stagger_of(size);
}

std::byte* map_slab(std::size_t bytes) {
  const std::size_t slack = bytes >= kHugePage ? kHugePage : 0;
  void* mapped =
      mmap(nullptr, bytes + slack, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapped == MAP_FAILED) throw std::bad_alloc();
  auto* slab = static_cast<std::byte*>(mapped);
  if (slack == 0) return slab;
  const std::size_t head = gap_to(slab, kHugePage);
  if (head > 0) munmap(slab, head);
  munmap(slab + head + bytes, slack - head);
  madvise(slab + head, bytes, MADV_HUGEPAGE);  // A system that refuses gives small pages.
  return slab + head;
}

/// Only the pages that lie wholly within.
void drop_pages(std::byte* from, std::byte* to) {
  from += gap_to(from, page_bytes());
  if (to <= from) return;
  madvise(from, static_cast<std::size_t>(to - from) / page_bytes() * page_bytes(), MADV_DONTNEED);
}

}  // namespace

BufferPool::~BufferPool() {
  for (const auto& [start, slab] : slabs_) munmap(start, slab.bytes);
}

std::byte* BufferPool::take(std::size_t size, ProtectionKey key) {
  if (size < kLeastPooled && key == 0) {
    auto* const block = static_cast<std::byte*>(::operator new(size, std::align_val_t{kCacheLine}));
    if (clears_small_blocks_) std::fill_n(block, size, std::byte{0});
    return block;
  }
  std::unique_lock lock(mutex_);
  if (!bins_.contains({size, key})) {
    // A list has another length at every save, so the spares that it leaves would never be taken.
    lock.unlock();
    free_while([&](std::size_t spare, const Bin&) { return !kept_.contains(spare); });
    lock.lock();
  }
  return take_pooled({size, key});
}

std::byte* BufferPool::take_in_turn(std::size_t size) {
  using Clock = std::chrono::steady_clock;
  if (size <= std::max(kLargestOutOfTurn, kLeastPooled)) return take(size);
  std::unique_lock lock(mutex_);
  while (used_bytes_ + size > ceiling_bytes_ && !in_turn_.empty() &&
         Clock::now() >= waits_again_at_) {
    if (came_back_.wait_for(lock, patience_) == std::cv_status::timeout)
      waits_again_at_ = Clock::now() + kPatiencesOfRest * patience_;
  }
  return *in_turn_.insert(take_pooled({size})).first;
}

void BufferPool::set_ceiling(std::uint64_t bytes, std::chrono::milliseconds patience) {
  const std::lock_guard lock(mutex_);
  ceiling_bytes_ = bytes;
  patience_ = patience;
}

void BufferPool::limit_slabs(std::size_t bytes) {
  const std::lock_guard lock(mutex_);
  largest_slab_ = std::min(largest_slab_, bytes);
}

std::byte* BufferPool::take_pooled(Kind kind) {
  auto& spares = bins_[kind].spares;
  if (spares.empty()) return take_unbacked(kind);
  std::byte* block = spares.back().block;
  spares.pop_back();
  spare_bytes_ -= kind.size;
  used_bytes_ += kind.size;
  return block;
}

std::byte* BufferPool::take_unbacked(Kind kind) {
  Bin& bin = bins_[kind];
  if (bin.roomy.empty()) add_slab(bin, kind);
  auto& unbacked = slabs_.at(bin.roomy.back()).unbacked;
  std::byte* block = unbacked.back();
  unbacked.pop_back();
  if (unbacked.empty()) bin.roomy.pop_back();
  used_bytes_ += kind.size;
  return block;
}

std::size_t BufferPool::missing(std::size_t size, std::size_t wanted) const {
  if (size < kLeastPooled || used_bytes_ + spare_bytes_ + size > ceiling_bytes_) return 0;
  const auto bin = bins_.find({size});
  return wanted - (bin == bins_.end() ? 0 : std::min(wanted, bin->second.spares.size()));
}

std::uint64_t BufferPool::shortfall(const BlockCounts& wanted) const {
  const std::lock_guard lock(mutex_);
  std::uint64_t bytes = 0;
  for (const auto& [size, count] : wanted) bytes += size * missing(size, count);
  return bytes;
}

std::size_t BufferPool::add_spare(const BlockCounts& wanted) {
  std::unique_lock lock(mutex_);
  // There may be no room for all, and then each size must have its share.
  const auto found = std::ranges::max_element(wanted, {}, [&](const auto& entry) {
    const auto [size, count] = entry;
    return static_cast<double>(missing(size, count)) / static_cast<double>(count + 1);
  });
  if (found == wanted.end() || missing(found->first, found->second) == 0) return 0;
  const std::size_t size = found->first;
  std::byte* block = take_unbacked({size});
  lock.unlock();
  for (std::size_t at = 0; at < size; at += page_bytes()) block[at] = {};
  give_back(block, size);
  return size;
}

void BufferPool::keep(BlockCounts spares) {
  const std::lock_guard lock(mutex_);
  kept_ = std::move(spares);
  for (auto& [kind, bin] : bins_) {
    for (Spare& spare : bin.spares) spare.since = calls_;
  }
}

/// Slabs grow with the bin, so that a small job's memory is not rounded up to huge pages.
void BufferPool::add_slab(Bin& bin, Kind kind) {
  const std::size_t stride = stride_of(kind.size);
  // A tile's fields with keys lie at the same place in slabs of their own.
  const std::size_t head = kind.key * stagger_of(kind.size);
  const std::size_t blocks =
      std::max<std::size_t>(1, std::min(bin.blocks / 2, largest_slab_ / stride));
  Slab slab{round_up(head + blocks * stride, page_bytes()), blocks};
  slab.unbacked.reserve(blocks);
  std::byte* start = map_slab(slab.bytes);
  give_key(start, slab.bytes, kind.key);
  for (std::size_t i = blocks; i > 0; --i) slab.unbacked.push_back(start + head + (i - 1) * stride);
  slabs_.emplace(start, std::move(slab));
  bin.roomy.push_back(start);
  bin.blocks += blocks;
}

void BufferPool::give_back(std::byte* block, std::size_t size, ProtectionKey key) noexcept {
  if (size < kLeastPooled && key == 0)
    return ::operator delete(block, std::align_val_t{kCacheLine});
  const std::lock_guard lock(mutex_);
  used_bytes_ -= size;
  if (size > kLargestOutOfTurn) {
    in_turn_.erase(block);
    came_back_.notify_all();
  }
  try {
    bins_.at({size, key}).spares.push_back({block, calls_});
    spare_bytes_ += size;
  } catch (const std::exception&) {
    drop_pages(block, block + size);  // With no memory even to note it, only its address is lost.
  }
}

void BufferPool::free_idle(std::uint64_t calls) {
  {
    const std::lock_guard lock(mutex_);
    ++calls_;
  }
  free_while([&](std::size_t size, const Bin& bin) {
    const auto kept = kept_.find(size);
    return calls_ - bin.spares.front().since > calls &&
           (kept == kept_.end() || bin.spares.size() > kept->second);
  });
}

void BufferPool::free_beyond(std::uint64_t bytes) {
  free_while([&](std::size_t, const Bin&) { return spare_bytes_ > bytes; });
}

/// The system calls are made without the lock, and one for each run of neighbours.
template <class Wanted>
void BufferPool::free_while(Wanted wanted) {
  std::vector<Block> blocks;
  std::unique_lock lock(mutex_);
  for (auto& [kind, bin] : bins_) {
    for (; !bin.spares.empty() && wanted(kind.size, bin); bin.spares.pop_front()) {
      blocks.push_back({bin.spares.front().block, kind.size, kind.key});
      spare_bytes_ -= kind.size;
    }
  }
  if (blocks.empty()) return;
  lock.unlock();
  std::ranges::sort(blocks, {}, &Block::data);
  std::byte* run = blocks.front().data;
  for (auto block = blocks.begin(); block != blocks.end(); ++block) {
    std::byte* end = block->data + stride_of(block->size);
    const auto next = std::next(block);
    if (next != blocks.end() && next->data == end) continue;
    drop_pages(run, end);
    if (next != blocks.end()) run = next->data;
  }
  std::vector<Block> empty_slabs;
  lock.lock();
  for (const Block& block : blocks) note_unbacked(block, empty_slabs);
  lock.unlock();
  for (const Block& slab : empty_slabs) munmap(slab.data, slab.size);
}

void BufferPool::note_unbacked(const Block& block, std::vector<Block>& empty_slabs) {
  const auto found = std::prev(slabs_.upper_bound(block.data));
  auto& [start, slab] = *found;
  Bin& bin = bins_.at({block.size, block.key});
  if (slab.unbacked.empty()) bin.roomy.push_back(start);
  slab.unbacked.push_back(block.data);
  if (slab.unbacked.size() < slab.blocks) return;
  std::erase(bin.roomy, start);
  bin.blocks -= slab.blocks;
  if (bin.blocks == 0) bins_.erase({block.size, block.key});
  empty_slabs.push_back({start, slab.bytes});
  slabs_.erase(found);
}

std::uint64_t BufferPool::spare_bytes() const {
  const std::lock_guard lock(mutex_);
  return spare_bytes_;
}

std::uint64_t BufferPool::used_bytes() const {
  const std::lock_guard lock(mutex_);
  return used_bytes_;
}

/// Never destroyed, since threads that are left behind at exit may still hold buffers.
BufferPool& buffer_pool() {
  static auto* const pool = new BufferPool;
  return *pool;
}

}  // namespace bellows
