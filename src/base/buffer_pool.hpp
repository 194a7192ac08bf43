#pragma once

#include <chrono>
#include <condition_variable>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <mutex>
#include <set>
#include <vector>

#include "base/protection_keys.hpp"

namespace bellows {

/// How many blocks of each size.
using BlockCounts = std::map<std::size_t, std::size_t>;

/// Where the memory of Buffers comes from. To touch a fresh page costs more than all else that a
/// save does with it. So blocks are cut from slabs of huge pages, of which far fewer are needed,
/// and a block that is given back is kept as a *spare* for a few seconds, since a save that follows
/// another wants the very same sizes. Thread-safe.
class BufferPool {
 public:
  BufferPool() = default;
  BufferPool(const BufferPool&) = delete;
  BufferPool& operator=(const BufferPool&) = delete;
  ~BufferPool();

  /// Aligned to a cache line. It touches no page, so it is quick. Throws std::bad_alloc.
  /// A block with a key shares its pages only with others of that key.
  std::byte* take(std::size_t size, ProtectionKey key = 0);
  /// For a copy that is soon given back. A large one that would pass the ceiling waits until it
  /// fits, or is the only such copy. Those may be kept, or be waiting for this one: so if none
  /// comes back within the patience, nobody waits for a good while.
  std::byte* take_in_turn(std::size_t size);
  /// There is none at first, so a program of one thread never waits.
  void set_ceiling(std::uint64_t bytes, std::chrono::milliseconds patience);
  /// A slab stays mapped while any of its blocks is in use. One block is never split.
  void limit_slabs(std::size_t bytes);
  /// Never blocks, so a whole save may be dropped on any thread.
  void give_back(std::byte* block, std::size_t size, ProtectionKey key = 0) noexcept;

  /// The bytes by which the spares fall short of these.
  std::uint64_t shortfall(const BlockCounts& wanted) const;
  /// Makes one of those that are missing, touching all its pages. Gives its size, or zero if none
  /// is. Throws std::bad_alloc.
  std::size_t add_spare(const BlockCounts& wanted);
  /// These spares are soon to be used, and so count as idle only from the next call on.
  void keep(BlockCounts spares);

  /// Returns to the system the spares that have lain unused through this many calls.
  void free_idle(std::uint64_t calls);
  /// Returns spares to the system until no more than this is left.
  void free_beyond(std::uint64_t bytes);

  std::uint64_t spare_bytes() const;
  std::uint64_t used_bytes() const;
  /// For a process with one thread. What malloc leaves in a block depends on that thread's past.
  void clear_small_blocks() { clears_small_blocks_ = true; }

 private:
  struct Slab {
    std::size_t bytes = 0;
    std::size_t blocks = 0;
    std::vector<std::byte*> unbacked;  ///< Its free blocks that have no pages.
  };
  struct Spare {
    std::byte* block = nullptr;
    std::uint64_t since = 0;
  };
  struct Kind {
    std::size_t size = 0;
    ProtectionKey key = 0;

    auto operator<=>(const Kind&) const = default;
  };
  /// All blocks of one kind.
  struct Bin {
    std::deque<Spare> spares;       ///< The oldest first.
    std::vector<std::byte*> roomy;  ///< The slabs that have unbacked blocks.
    std::size_t blocks = 0;
  };
  struct Block {
    std::byte* data = nullptr;
    std::size_t size = 0;
    ProtectionKey key = 0;
  };

  std::size_t missing(std::size_t size, std::size_t wanted) const;
  std::byte* take_pooled(Kind kind);
  std::byte* take_unbacked(Kind kind);
  void add_slab(Bin& bin, Kind kind);
  template <class Wanted>
  void free_while(Wanted wanted);
  void note_unbacked(const Block& block, std::vector<Block>& empty_slabs);

  bool clears_small_blocks_ = false;
  mutable std::mutex mutex_;
  std::map<Kind, Bin> bins_;
  std::map<std::byte*, Slab> slabs_;
  BlockCounts kept_;
  std::uint64_t used_bytes_ = 0;
  std::uint64_t spare_bytes_ = 0;
  std::uint64_t calls_ = 0;
  std::uint64_t ceiling_bytes_ = UINT64_MAX;
  std::size_t largest_slab_ = 64 << 20;
  std::chrono::milliseconds patience_{};
  std::set<std::byte*> in_turn_;  ///< The large blocks that were taken so.
  std::condition_variable came_back_;
  std::chrono::steady_clock::time_point waits_again_at_;
};

/// The one that Buffers use.
BufferPool& buffer_pool();

}  // namespace bellows
