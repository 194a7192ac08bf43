#pragma once

#include <ucontext.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <optional>
#include <set>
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
  /// These may change, since no call reads what another has left. But calls must not share them.
  bool is_scratch = false;
  bool stands_alone = false;  ///< What lies just before it cannot be protected.
};

/// Tells whether any of some ranges has changed, at a cost that does not grow with their size.
/// Pages are write-protected where they can be. The others are *open*: they have a copy, and are
/// compared with it. A write opens a page until close(), or for good if threads keep writing to it
/// that cannot take the turn. Thread-safe.
class FrozenMemory {
 public:
  /// The ranges must not overlap. `edges` are pages that may be protected though the ranges fill
  /// them only in part.
  explicit FrozenMemory(std::vector<Range> ranges, const std::set<Address>& edges = {});
  FrozenMemory(const FrozenMemory&) = delete;
  FrozenMemory& operator=(const FrozenMemory&) = delete;
  ~FrozenMemory();

  /// Once. The caller must handle SIGSEGV by open(). Throws Error.
  void freeze();
  /// For good. It takes no lock.
  void thaw();

  enum class Opening : std::uint8_t { kInTurn, kOutOfTurn, kForGood };
  /// Whether a write there would open a page that has some of the ranges, and may be closed again.
  bool guards(Address begin, Address end) const;
  /// Makes those bytes writable. False if none was ever protected. A signal handler may call it.
  bool open(Address begin, Address end, Opening opening);
  /// Carries out the instruction that has faulted there, if it writes to none of the ranges' bytes
  /// but exempt ones. True if the thread may go on. A signal handler may call it.
  bool write_beside(Address place, mcontext_t& thread);
  /// Protects the pages that are not open for good. A signal handler may call it.
  void close();
  /// Those bytes may change from now on.
  void exempt(Address begin, Address end);
  /// Whether that byte is of the ranges, and not exempt.
  bool is_frozen(Address address) const;

  /// The address of a changed byte.
  std::optional<Address> find_change() const;
  /// Null if there is none.
  const Range* range_at(Address address) const;

  /// For a call that stands aside while it may be using the scratch. `room` has scratch_bytes().
  void save_scratch(std::span<char> room) const;
  void restore_scratch(std::span<const char> room);
  std::size_t scratch_bytes() const;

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
    int rights;
    int openings_out_of_turn;
    bool is_writable;
    bool has_scratch;
    std::atomic<bool> stays_open;
    std::atomic<bool> is_compared;
    alignas(64) Words before;
    Words mask;  ///< Of the bits that are frozen.
  };

  OpenPage* find_page(Address page) const;
  OpenPage* keep_copy(Address page);
  static Address find_change(const OpenPage& page);

  std::vector<Range> ranges_;
  std::vector<Range> scratch_;
  std::vector<Run> runs_;
  /// Pages that the runs fill only in part. Their copies come first, so a refusal names a small
  /// variable, such as a flag, sooner than the table that was built with it.
  std::vector<Address> ends_;
  std::size_t most_pages_ = 0;
  OpenPage* pages_ = nullptr;
  std::atomic<std::size_t> page_count_ = 0;
  /// Where the write came that opened one page too many. That counts as a change.
  std::atomic<Address> overflow_ = 0;
  std::atomic<bool> may_close_ = false;
  std::atomic<bool> is_thawed_ = false;
  SpinLock lock_;
};

/// Reads memory that other threads may be writing, or that a sanitizer has fenced off.
std::uint64_t word_at(Address address);

}  // namespace bellows::node
