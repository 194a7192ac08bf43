#include "node/state/heap.hpp"

#include <link.h>
#include <pthread.h>
#include <sys/mman.h>
#include <unwind.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdlib>
#include <cstring>
#include <mutex>
#include <span>
#include <utility>

#include "node/computation/caller.hpp"
#include "node/state/spin_lock.hpp"
#include "node/state/variables.hpp"

extern "C" {
[[gnu::weak]] int __sanitizer_install_malloc_and_free_hooks(void (*on_malloc)(const volatile void*,
                                                                              std::size_t),
                                                            void (*on_free)(const volatile void*));
// See src/hooks/bellows.ld.in.
[[gnu::weak]] extern const char bellows_allocator_code[], bellows_fortran_code[],
    bellows_runtime_code[], bellows_runtime_code_end[];
}

namespace bellows::node::heap {
namespace {

constexpr std::size_t kGrain = 16;
/// A freed block of this size goes back to the system.
constexpr std::size_t kLargeBytes = std::size_t{4} << 20;
constexpr Address kLeastMapping = Address{1} << 16;

/// Sizes go up by kGrain, and then by four steps to each power of two.
constexpr std::size_t block_bytes(std::size_t nth) {
  return nth < 4 ? kGrain * (nth + 1) : (5 + nth % 4) * (kGrain << (nth / 4 - 1));
}
constexpr auto kBlockBytes = [] {
  std::array<std::size_t, kZones> all{};
  for (std::size_t zone = 0; zone < kZones; ++zone) all[zone] = block_bytes(zone % kSizes);
  return all;
}();
static_assert(kBlockBytes.back() == kZoneBytes);

struct Zone {
  Address used = 0;
  Address mapped = 0;
  void* freed = nullptr;  ///< Such a block is all zeros, but for the address of the next.
  std::vector<bool>* is_freed = nullptr;  ///< In place of that list, after close().
};

enum class Code : std::uint8_t { kProgram, kHelper, kFortran, kAllocator, kOther };

struct Segment {
  Address begin = 0;
  Address end = 0;
  Code code = Code::kOther;
};

// All this is in use before any constructor has run.
constinit SpinLock lock, lock_of_mappings;
constinit std::array<Zone, kZones> zones;
constinit std::array<Segment, 256> segments;
constinit std::atomic<std::size_t> segment_count = 0;
/// The ends of mappings, or under a sanitizer of blocks, by their beginnings.
constinit std::map<Address, Address>* listed = nullptr;
constinit std::vector<Block>* given_stacks = nullptr;
constinit std::atomic<bool> is_listing = false;
constinit bool is_under_interpreter = false;
constinit thread_local bool is_on_main = false;

Address base_of(std::size_t zone) {
  return kFirstZone + zone * kZoneBytes;
}

std::size_t zone_of(Address address) {
  return (address - kFirstZone) / kZoneBytes;
}

/// The C++ library makes the program's strings, and FFTW its aligned arrays.
Code code_of_module(const char* path) {
  const auto has = [&](const char* part) { return std::strstr(path, part) != nullptr; };
  if (is_sanitizer(path)) return Code::kAllocator;
  if (is_under_interpreter && *path == '\0') return Code::kOther;
  if (!is_foreign_library(path)) return Code::kProgram;
  if (has("libgfortran")) return Code::kFortran;
  return has("libstdc++") || has("libfftw") ? Code::kHelper : Code::kOther;
}

Code code_at(Address address) {
  if (address >= address_of(bellows_allocator_code) &&
      address < address_of(bellows_runtime_code_end)) {
    if (address < address_of(bellows_fortran_code)) return Code::kAllocator;
    return address < address_of(bellows_runtime_code) ? Code::kFortran : Code::kOther;
  }
  for (const Segment& known : std::span(segments.data(), segment_count)) {
    if (known.begin <= address && address < known.end) return known.code;
  }
  const auto look = [](dl_phdr_info* module, std::size_t, void* wanted) {
    Segment& found = *static_cast<Segment*>(wanted);
    for (const auto& part : std::span(module->dlpi_phdr, module->dlpi_phnum)) {
      const Address begin = module->dlpi_addr + part.p_vaddr;
      if (part.p_type != PT_LOAD || found.begin - begin >= part.p_memsz) continue;
      found = {begin, begin + part.p_memsz, code_of_module(module->dlpi_name)};
      return 1;
    }
    return 0;
  };
  const Inside inside;
  Segment found{.begin = address};
  if (dl_iterate_phdr(look, &found) == 0) return Code::kOther;
  const std::lock_guard held(lock);
  if (segment_count < segments.size()) {
    segments[segment_count] = found;
    ++segment_count;
  }
  return found.code;
}

bool map_up_to(std::size_t zone, Address bytes) {
  Address& mapped = zones[zone].mapped;
  if (bytes <= mapped) return true;
  const Address more = (bytes - mapped + kLeastMapping - 1) & -kLeastMapping;
  // Otherwise a list of the process's mappings would point to the first block: see strays().
  const Address lead = mapped == 0 && zone >= 2 * kSizes ? kPageBytes : 0;
  void* const wanted = reinterpret_cast<void*>(base_of(zone) + mapped - lead);
  void* const got =
      mmap(wanted, lead + more, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (got == wanted) mapped += more;
  if (got != wanted && got != MAP_FAILED) munmap(got, lead + more);
  return got == wanted;
}

/// A sanitizer does not say who has called.
void list_block(const volatile void* block, std::size_t bytes) {
  if (!is_listing || Inside::flag()) return;
  const Inside inside;
  const auto look = [](_Unwind_Context* frame, void* found) {
    const Code code = *static_cast<Code*>(found) = code_at(_Unwind_GetIP(frame));
    return code == Code::kAllocator ? _URC_NO_REASON : _URC_END_OF_STACK;
  };
  Code caller = Code::kOther;
  _Unwind_Backtrace(look, &caller);
  if (caller != Code::kProgram && caller != Code::kHelper) return;
  const std::lock_guard held(lock);
  const Address begin = address_of(const_cast<const void*>(block));
  if (is_listing) (*listed)[begin] = begin + bytes;
}

void unlist_block(const volatile void* block) {
  thread_local bool is_here = false;
  if (!is_listing || std::exchange(is_here, true)) return;
  const std::lock_guard held(lock);
  if (is_listing) listed->erase(address_of(const_cast<const void*>(block)));
  is_here = false;
}

void return_freed(std::size_t zone) {
  const Address base = base_of(zone), bytes = kBlockBytes[zone];
  auto& is_freed = *(zones[zone].is_freed = new std::vector<bool>(zones[zone].used / bytes));
  for (void*& block = zones[zone].freed; block != nullptr; block = *static_cast<void**>(block))
    is_freed[(address_of(block) - base) / bytes] = true;
  for (std::size_t first = 0, end = 0; first < is_freed.size(); first = end + 1) {
    for (end = first; end < is_freed.size() && is_freed[end];) ++end;
    const Address from = (base + first * bytes + kPageBytes - 1) & -kPageBytes;
    const Address to = (base + end * bytes) & -kPageBytes;
    if (from < to) madvise(reinterpret_cast<void*>(from), to - from, MADV_DONTNEED);
  }
}

}  // namespace

void open() {
  const auto unlock = [] { lock.unlock(), lock_of_mappings.unlock(); };
  pthread_atfork([] { lock_of_mappings.lock(), lock.lock(); }, unlock, unlock);
  serves = !has_sanitizer();
  is_on_main = !is_under_interpreter;
  listed = new std::map<Address, Address>;
  if (serves) return;
  is_listing = true;
  __sanitizer_install_malloc_and_free_hooks(list_block, unlist_block);
}

void open_for_interpreter() {
  is_under_interpreter = true;
  open();
}

void close() {
  {
    const std::lock_guard held(lock);
    serves = is_listing = false;
  }
  for (std::size_t zone = 0; zone < kZones; ++zone) {
    if (zones[zone].freed != nullptr) return_freed(zone);
  }
}

bool may_serve(const void* caller) {
  return std::ranges::none_of(std::span(segments.data(), segment_count), [&](const Segment& known) {
    return known.code == Code::kOther && address_of(caller) - known.begin < known.end - known.begin;
  });
}

void* allocate(std::size_t bytes, std::size_t alignment, const void* caller, bool is_object) {
  const Code code = Inside::flag() ? Code::kOther : code_at(address_of(caller));
  if (code == Code::kAllocator || code == Code::kOther) return nullptr;
  std::size_t nth =
      std::lower_bound(kBlockBytes.begin(), &kBlockBytes[kSizes], bytes) - kBlockBytes.begin();
  while (nth < kSizes && kBlockBytes[nth] % alignment != 0) ++nth;
  const std::lock_guard held(lock);
  if (nth == kSizes || !serves) return nullptr;
  if (code == Code::kFortran) nth += kSizes;
  if (code == Code::kProgram && !is_object && is_on_main) nth += 2 * kSizes;
  Zone& zone = zones[nth];
  if (void* const block = zone.freed) {
    zone.freed = std::exchange(*static_cast<void**>(block), nullptr);
    return block;
  }
  const Address used = zone.used + kBlockBytes[nth];
  if (used > kZoneBytes || !map_up_to(nth, used)) return nullptr;
  return reinterpret_cast<void*>(base_of(nth) + std::exchange(zone.used, used));
}

void release(void* block) {
  if (!serves) return;
  const std::size_t bytes = size_of(block);
  const std::lock_guard held(lock);
  if (!serves) return;
  if (bytes < kLargeBytes || madvise(block, bytes, MADV_DONTNEED) != 0)
    std::memset(block, 0, bytes);
  *static_cast<void**>(block) = std::exchange(zones[zone_of(address_of(block))].freed, block);
}

std::size_t size_of(const void* block) {
  return kBlockBytes[zone_of(address_of(block))];
}

// An allocator maps memory too, with its lock held. Nothing is allocated or freed for such a call.
void note_mapping(const void* place, std::size_t bytes, bool is_mapped, const void* caller) {
  if (!serves || Inside::flag()) return;
  const Code code = code_at(address_of(caller));
  if ((code != Code::kProgram && code != Code::kHelper) || is_displaced()) return;
  const Inside inside;
  const Address begin = address_of(place), end = begin + bytes;
  const std::lock_guard held(lock_of_mappings);
  for (auto at = listed->lower_bound(end); at != listed->begin();) {
    if (--at; at->second <= begin) break;
    if (at->second > end) (*listed)[end] = at->second;
    at->second = begin;
    if (at->first >= begin) at = listed->erase(at);
  }
  if (is_mapped) (*listed)[begin] = end;
}

void note_stack(const void* place, std::size_t bytes) {
  const Inside inside;
  const std::lock_guard held(lock_of_mappings);
  if (!serves && !is_listing) return;
  if (given_stacks == nullptr) given_stacks = new std::vector<Block>;
  given_stacks->push_back({address_of(place), address_of(place) + bytes});
}

std::vector<Block> stacks() {
  const std::lock_guard held(lock_of_mappings);
  return given_stacks != nullptr ? *given_stacks : std::vector<Block>();
}

bool was_opened() {
  return listed != nullptr;
}

bool has_sanitizer() {
  return __sanitizer_install_malloc_and_free_hooks != nullptr;
}

bool is_displaced() {
  return listed != nullptr && !has_sanitizer() && !is_under_interpreter &&
         code_at(reinterpret_cast<Address>(&malloc)) != Code::kAllocator;
}

Census::Census() {
  for (std::size_t zone = 0; zone < kZones; ++zone) {
    if (zones[zone].is_freed != nullptr) is_claimed_[zone] = *zones[zone].is_freed;
    is_claimed_[zone].resize(zones[zone].used / kBlockBytes[zone]);
  }
  const std::lock_guard held(lock_of_mappings);
  if (listed == nullptr || listed->empty()) return;
  listed_ = *listed;
  lowest_ = std::min(lowest_, listed_.begin()->first);
  highest_ = std::max(highest_, listed_.rbegin()->second);
}

std::vector<Address> Census::strays() const {
  std::vector<Address> blocks;
  for (std::size_t zone = 2 * kSizes; zone < kZones; ++zone) {
    for (std::size_t nth = 0; nth < is_claimed_[zone].size(); ++nth) {
      if (!is_claimed_[zone][nth]) blocks.push_back(base_of(zone) + nth * kBlockBytes[zone]);
    }
  }
  return blocks;
}

bool Census::has_strays() const {
  return std::any_of(is_claimed_.begin() + 2 * kSizes, is_claimed_.end(), [](const auto& zone) {
    return std::find(zone.begin(), zone.end(), false) != zone.end();
  });
}

std::optional<Block> Census::claim_within(Address address) {
  if (!owns(address)) {
    const auto after = listed_.upper_bound(address);
    if (after == listed_.begin() || address >= std::prev(after)->second) return std::nullopt;
    const auto entry = listed_.extract(std::prev(after));
    return Block{entry.key(), entry.mapped()};
  }
  const std::size_t zone = zone_of(address);
  const std::size_t nth = (address - base_of(zone)) / kBlockBytes[zone];
  if (nth >= is_claimed_[zone].size() || is_claimed_[zone][nth]) return std::nullopt;
  is_claimed_[zone][nth] = true;
  const Address begin = base_of(zone) + nth * kBlockBytes[zone];
  return Block{begin, begin + kBlockBytes[zone]};
}

}  // namespace bellows::node::heap
