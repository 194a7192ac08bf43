#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "node/state/heap.hpp"
#include "node/state/spin_lock.hpp"

namespace bellows::node {

/// Bytes that must stay as they are.
struct Range {
  Address begin = 0;
  Address end = 0;
  Address pointer = 0;  ///< For a block of the heap: the place in a variable that leads to it.
};

/// Tells whether any of some ranges has changed, at a cost that does not grow with their size.
/// Whole pages are write-protected. The others are *open*: they have a copy, and are compared with
/// it. A write opens a page, since it may be harmless, as a lock's is. Thread-safe.
class FrozenMemory {
 public:
  /// The ranges must not overlap.
  explicit FrozenMemory(std::vector<Range> ranges);
  FrozenMemory(const FrozenMemory&) = delete;
  FrozenMemory& operator=(const FrozenMemory&) = delete;
  ~FrozenMemory();

  /// Once. The caller must handle SIGSEGV by open(). Throws Error.
  void freeze();
  /// For good. It takes no lock.
  void thaw() const;

  /// Makes those bytes writable. False if none was ever protected. A signal handler may call it.
  bool open(Address begin, Address end);
  /// Those bytes may change from now on.
  void exempt(Address begin, Address end);

  /// The address of a changed byte.
  std::optional<Address> find_change() const;
  const Range& range_at(Address address) const;

 private:
  using Words = std::array<std::uint64_t, kPageBytes / sizeof(std::uint64_t)>;

  /// Ranges that lie close together, and the pages among them that are protected.
  struct Run {
    Address begin = 0;
    Address end = 0;
    Address first_page = 0;
    Address end_of_pages = 0;
    int rights = 0;
  };

  struct OpenPage {
    Address address;
    std::size_t first_word;
    std::size_t end_word;
    alignas(64) Words before;
    Words mask;  ///< Of the bits that are frozen.
  };

  OpenPage* find_page(Address page) const;
  void keep_copy(Address page);
  static Address find_change(const OpenPage& page);

  std::vector<Range> ranges_;
  std::vector<Run> runs_;
  std::vector<Address> unprotected_;
  std::size_t most_pages_ = 0;
  OpenPage* pages_ = nullptr;
  std::atomic<std::size_t> page_count_ = 0;
  /// Where the write came that opened one page too many. That counts as a change.
  std::atomic<Address> overflow_ = 0;
  SpinLock lock_;
};

/// Reads memory that other threads may be writing, or that a sanitizer has fenced off.
std::uint64_t word_at(Address address);

}  // namespace bellows::node
