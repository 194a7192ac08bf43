#include "node/state/frozen_memory.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <cstring>
#include <iterator>
#include <mutex>
#include <utility>

#include "base/check.hpp"
#include "node/computation/sandbox.hpp"
#include "node/state/proxy_writes.hpp"

#define BELLOWS_UNSANITIZED __attribute__((no_sanitize("address", "thread", "undefined")))

namespace bellows::node {
namespace {

using Word [[gnu::may_alias]] = std::uint64_t;
/// Two words, which every x86-64 processor takes at once.
using Pair [[gnu::vector_size(16), gnu::may_alias]] = std::uint64_t;
constexpr std::size_t kWordsAtOnce = 4;

/// Every call compares the open pages, which takes about 0.15 ms if there are so many.
constexpr std::size_t kMostOpenedPages = 1024;
/// The loader writes beside a library's variables only for a while, and a pool may do so for ever.
constexpr int kMostOpeningsOutOfTurn = 16;
/// Between variables lies padding. The heap's pages hold nothing that a write there would upset.
constexpr Address kLongestGap = 64;
constexpr Address kLongestGapInHeap = Address{1} << 18;

Address page_of(Address address) {
  return address & -kPageBytes;
}

Address page_from(Address address) {
  return page_of(address + kPageBytes - 1);
}

bool protect(Address begin, Address end, int rights) {
  return begin >= end || mprotect(reinterpret_cast<void*>(begin), end - begin, rights) == 0;
}

template <class Span>
std::span<const Span> within(const std::vector<Span>& all, Address begin, Address end) {
  const auto first = std::ranges::upper_bound(all, begin, {}, &Span::end);
  return {first, std::find_if(first, all.end(), [&](const Span& one) { return one.begin >= end; })};
}

BELLOWS_UNSANITIZED void fill(void* mask, Address page, Address begin, Address end, char value) {
  auto* const bytes = static_cast<volatile char*>(mask);
  const Address last = std::min(end, page + kPageBytes);
  for (Address at = std::max(begin, page); at < last; ++at) {
    if (bytes[at - page] != value) bytes[at - page] = value;
  }
}

}  // namespace

BELLOWS_UNSANITIZED std::uint64_t word_at(Address address) {
  return *reinterpret_cast<const volatile Word*>(address);
}

FrozenMemory::FrozenMemory(std::vector<Range> ranges, const std::set<Address>& edges)
    : ranges_(std::move(ranges)) {
  std::ranges::sort(ranges_, {}, &Range::begin);
  std::ranges::copy_if(ranges_, std::back_inserter(scratch_), &Range::is_scratch);
  for (const Range& range : ranges_) {
    const Address gap = heap::owns(range.begin) ? kLongestGapInHeap : kLongestGap;
    if (runs_.empty() || range.stands_alone || range.begin > runs_.back().end + gap)
      runs_.push_back({range.begin});
    runs_.back().end = range.end;
  }
  // Fortran's internal procedures may need a stack that can be run.
  std::vector<Mapping> runnable = own_mappings();
  std::erase_if(runnable, [](const Mapping& one) { return !one.rights.starts_with("rwx"); });
  std::size_t protected_pages = 0;
  for (Run& run : runs_) {
    const auto is_whole = [&](Address at) { return heap::owns(at) || edges.contains(page_of(at)); };
    run.first_page = is_whole(run.begin) ? page_of(run.begin) : page_from(run.begin);
    run.end_of_pages =
        std::max(run.first_page, is_whole(run.end - 1) ? page_from(run.end) : page_of(run.end));
    run.rights = PROT_READ | (within(runnable, run.begin, run.end).empty() ? 0 : PROT_EXEC);
    protected_pages += (run.end_of_pages - run.first_page) / kPageBytes;
    if (heap::owns(run.begin)) continue;
    if (run.begin % kPageBytes != 0) ends_.push_back(page_of(run.begin));
    if (run.end % kPageBytes != 0) ends_.push_back(page_of(run.end));
  }
  ends_.erase(std::unique(ends_.begin(), ends_.end()), ends_.end());
  most_pages_ = ends_.size() + std::min(protected_pages, kMostOpenedPages);
}

FrozenMemory::~FrozenMemory() {
  thaw();
  if (pages_ != nullptr) munmap(pages_, (most_pages_ + 1) * sizeof(OpenPage));
}

void FrozenMemory::freeze() {
  void* const room = mmap(nullptr, (most_pages_ + 1) * sizeof(OpenPage), PROT_READ | PROT_WRITE,
                          MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  const auto protect_run = [](const Run& run) {
    return protect(run.first_page, run.end_of_pages, run.rights);
  };
  if (room != MAP_FAILED) {
    pages_ = static_cast<OpenPage*>(room);
    for (const Address page : ends_) {
      const Run& run = within(runs_, page, page + kPageBytes).front();
      if (OpenPage* const copy = keep_copy(page))
        copy->stays_open = copy->is_compared = page < run.first_page || page >= run.end_of_pages;
    }
  }
  if (room == MAP_FAILED || !std::ranges::all_of(runs_, protect_run))
    throw Error("cannot write-protect the program's memory: {}", std::strerror(errno));
}

void FrozenMemory::thaw() {
  is_thawed_ = true;
  for (const Run& run : runs_) protect(run.first_page, run.end_of_pages, run.rights | PROT_WRITE);
}

bool FrozenMemory::guards(Address begin, Address end) const {
  for (const Run& run : within(runs_, page_of(begin), page_from(end))) {
    const Address last = std::min(page_from(end), run.end_of_pages);
    for (Address page = std::max(page_of(begin), run.first_page); page < last; page += kPageBytes) {
      const OpenPage* const copy = find_page(page);
      if (copy != nullptr ? !copy->stays_open : !within(ranges_, page, page + kPageBytes).empty())
        return !is_thawed_;
    }
  }
  return false;
}

bool FrozenMemory::open(Address begin, Address end, Opening opening) {
  bool was_protected = false;
  for (const Run& run : within(runs_, page_of(begin), page_from(end))) {
    const Address first = std::max(page_of(begin), run.first_page);
    const Address last = std::min(page_from(end), run.end_of_pages);
    if (first >= last) continue;
    was_protected = true;
    const std::lock_guard held(lock_);
    for (Address page = first; page < last && overflow_ == 0; page += kPageBytes) {
      OpenPage* copy = find_page(page);
      if (copy == nullptr) copy = keep_copy(page);
      if (copy == nullptr) continue;
      copy->rights = run.rights;
      copy->is_compared = may_close_ = copy->is_writable = true;
      if (opening == Opening::kForGood || (opening == Opening::kOutOfTurn && !copy->has_scratch &&
                                           ++copy->openings_out_of_turn > kMostOpeningsOutOfTurn))
        copy->stays_open = true;
    }
    if (!protect(first, last, run.rights | PROT_WRITE)) overflow_ = run.begin;
    if (overflow_ != 0) thaw();
  }
  return was_protected;
}

// No page opens meanwhile, so nothing else writes between the instruction's reading and its
// writing.
bool FrozenMemory::write_beside(Address place, mcontext_t& thread) {
  const std::lock_guard held(lock_);
  const OpenPage* const copy = find_page(page_of(place));
  if (is_thawed_ || (copy != nullptr && copy->is_writable)) return true;
  const std::optional<Store> store = work_out_store(thread, place);
  if (!store || !within(scratch_, place, place + store->bytes).empty()) return false;
  for (Address at = place; at < place + store->bytes; ++at) {
    if (is_frozen(at)) return false;
  }
  if (!write_by_proxy(*store)) return false;
  std::ranges::copy(store->registers, thread.gregs);
  return true;
}

// A page that has changed is still compared.
void FrozenMemory::close() {
  if (!may_close_) return;
  const std::lock_guard held(lock_);
  may_close_ = false;
  for (OpenPage& page : std::span(pages_, page_count_)) {
    if (!page.is_compared || page.stays_open || is_thawed_ ||
        !protect(page.address, page.address + kPageBytes, page.rights))
      continue;
    page.is_writable = false;
    page.is_compared = find_change(page) != 0;
  }
}

void FrozenMemory::exempt(Address begin, Address end) {
  if (within(ranges_, begin, end).empty()) return;
  for (Address page = page_of(begin); page < end; page += kPageBytes) {
    OpenPage* copy = find_page(page);
    if (copy == nullptr) {
      const std::lock_guard held(lock_);
      if (copy = find_page(page); copy == nullptr) copy = keep_copy(page);
    }
    if (copy != nullptr) fill(copy->mask.data(), page, begin, end, 0);
  }
}

BELLOWS_UNSANITIZED bool FrozenMemory::is_frozen(Address address) const {
  if (range_at(address) == nullptr) return false;
  const OpenPage* const copy = find_page(page_of(address));
  return copy == nullptr ||
         reinterpret_cast<const volatile char*>(&copy->mask)[address % kPageBytes] != 0;
}

std::optional<Address> FrozenMemory::find_change() const {
  for (const OpenPage& page : std::span(pages_, page_count_)) {
    if (const Address changed = page.is_compared ? find_change(page) : 0) return changed;
  }
  const Address overflow = overflow_;
  return overflow != 0 ? std::optional(overflow) : std::nullopt;
}

const Range* FrozenMemory::range_at(Address address) const {
  const auto found = within(ranges_, address, address + 1);
  return found.empty() ? nullptr : &found.front();
}

void FrozenMemory::save_scratch(std::span<char> room) const {
  auto to = room.begin();
  for (const Range& one : scratch_)
    to = std::copy(reinterpret_cast<char*>(one.begin), reinterpret_cast<char*>(one.end), to);
}

void FrozenMemory::restore_scratch(std::span<const char> room) {
  for (const Range& one : scratch_) {
    open(one.begin, one.end, Opening::kInTurn);
    std::copy_n(room.begin(), one.end - one.begin, reinterpret_cast<char*>(one.begin));
    room = room.subspan(one.end - one.begin);
  }
}

std::size_t FrozenMemory::scratch_bytes() const {
  std::size_t bytes = 0;
  for (const Range& one : scratch_) bytes += one.end - one.begin;
  return bytes;
}

FrozenMemory::OpenPage* FrozenMemory::find_page(Address page) const {
  const std::span all(pages_, page_count_);
  const auto found = std::ranges::find(all, page, &OpenPage::address);
  return found == all.end() ? nullptr : &*found;
}

FrozenMemory::OpenPage* FrozenMemory::keep_copy(Address page) {
  const auto ranges = within(ranges_, page, page + kPageBytes);
  if (ranges.empty()) return nullptr;
  const Address begin = std::max(ranges.front().begin, page);
  const Address end = std::min(ranges.back().end, page + kPageBytes);
  if (page_count_ == most_pages_) {
    overflow_ = begin;
    return nullptr;
  }
  constexpr std::size_t kBytesAtOnce = kWordsAtOnce * sizeof(Word);
  OpenPage& copy = pages_[page_count_];
  copy.address = page;
  copy.first_word = (begin - page) / kBytesAtOnce * kWordsAtOnce;
  copy.end_word = (end - page + kBytesAtOnce - 1) / kBytesAtOnce * kWordsAtOnce;
  for (std::size_t word = copy.first_word; word < copy.end_word; ++word)
    copy.before[word] = word_at(page + word * sizeof(Word));
  for (const Range& range : ranges) {
    if (!range.is_scratch) fill(copy.mask.data(), page, range.begin, range.end, -1);
  }
  copy.has_scratch = std::ranges::any_of(ranges, &Range::is_scratch);
  ++page_count_;
  return &copy;
}

// It calls nothing, since a sanitizer would see what a callee reads.
BELLOWS_UNSANITIZED Address FrozenMemory::find_change(const OpenPage& page) {
  const auto* const now = reinterpret_cast<const Pair*>(page.address);
  const auto* const before = reinterpret_cast<const Pair*>(&page.before);
  const auto* const mask = reinterpret_cast<const Pair*>(&page.mask);
  Pair any{};
  for (std::size_t at = page.first_word / 2; at < page.end_word / 2; at += kWordsAtOnce / 2)
    any |= ((now[at] ^ before[at]) & mask[at]) | ((now[at + 1] ^ before[at + 1]) & mask[at + 1]);
  if ((any[0] | any[1]) == 0) return 0;
  for (std::size_t word = page.first_word; word < page.end_word; ++word) {
    const std::uint64_t bits = ((now[word / 2] ^ before[word / 2]) & mask[word / 2])[word % 2];
    if (bits != 0) return page.address + word * sizeof(Word) + std::countr_zero(bits) / 8;
  }
  return 0;
}

}  // namespace bellows::node
