#include "node/state/footprint.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <link.h>
#include <malloc.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdlib>
#include <span>
#include <utility>

#include "node/computation/sandbox.hpp"
#include "node/state/byte_trace.hpp"
#include "node/state/muting.hpp"

// NOLINTNEXTLINE(readability-identifier-naming): the linker's names. See BELLOWS_OWN_DATA.
extern "C" [[gnu::weak]] char __start_bellows_own[], __stop_bellows_own[];

namespace bellows::node {
namespace {

using Range = Footprint::Range;

constexpr std::uintptr_t kWordBytes = 8;
/// A sanitizer maps terabytes.
constexpr std::uintptr_t kMostBytes = std::uintptr_t{4} << 30;
constexpr std::uintptr_t kMostNewBytes = std::uintptr_t{64} << 20;
constexpr int kMostDescriptors = 1024;
constexpr std::array kLanguageLibraries{"*/ld-*", "*/libc.so*", "*/libstdc++*", "*/libgcc_s*",
                                        "*/libgfortran*"};

void cut_out(std::vector<Range>& ranges, const Range& hole) {
  for (const Range& range : std::exchange(ranges, {})) {
    if (range.begin < hole.begin) ranges.push_back({range.begin, std::min(range.end, hole.begin)});
    if (range.end > hole.end) ranges.push_back({std::max(range.begin, hole.end), range.end});
  }
}

/// The loader fills it in as each function is first called.
Range table_of_calls(const ElfW(Dyn) * entry) {
  constexpr std::uintptr_t kReservedWords = 3;
  std::uintptr_t begin = 0;
  std::uintptr_t words = kReservedWords;
  for (; entry->d_tag != DT_NULL; ++entry) {
    if (entry->d_tag == DT_PLTGOT) begin = entry->d_un.d_ptr;
    if (entry->d_tag == DT_PLTRELSZ) words += entry->d_un.d_val / sizeof(ElfW(Rela));
  }
  return {begin, begin + words * kWordBytes};
}

int cut_out_module(dl_phdr_info* module, std::size_t /*size*/, void* all) {
  auto& ranges = *static_cast<std::vector<Range>*>(all);
  const bool is_of_language = std::ranges::any_of(kLanguageLibraries, [&](const char* pattern) {
    return fnmatch(pattern, module->dlpi_name, 0) == 0;
  });
  for (const auto& segment : std::span(module->dlpi_phdr, module->dlpi_phnum)) {
    const std::uintptr_t begin = module->dlpi_addr + segment.p_vaddr;
    const std::uintptr_t end = (begin + segment.p_memsz + kWordBytes - 1) & -kWordBytes;
    if (segment.p_type == PT_LOAD && is_of_language) cut_out(ranges, {begin, end});
    if (segment.p_type == PT_DYNAMIC)
      cut_out(ranges, table_of_calls(reinterpret_cast<const ElfW(Dyn)*>(begin)));
  }
  return 0;
}

/// Where Linux notes the core that this thread is on, whenever it moves.
Range note_of_core() {
  constexpr std::uintptr_t kBytes = 32;
  const auto* const offset =
      static_cast<const std::ptrdiff_t*>(dlsym(RTLD_DEFAULT, "__rseq_offset"));
  if (offset == nullptr) return {};
  const auto begin = reinterpret_cast<std::uintptr_t>(__builtin_thread_pointer()) + *offset;
  return {begin, begin + kBytes};
}

/// Uses up the free blocks of the heap, so that all new ones lie above the address that it gives.
std::uintptr_t fill_heap() {
  constexpr std::size_t kLargest = std::size_t{64} << 10;
  constexpr std::size_t kCached = 2048;  // Below that, each size has a list of its own.
  constexpr std::size_t kGrain = 16;
  const std::uintptr_t top = reinterpret_cast<std::uintptr_t>(sbrk(0)) - mallinfo2().keepcost;
  void* (*volatile const allocate)(std::size_t) = std::malloc;
  for (std::size_t bytes = kLargest; bytes > 0; bytes -= bytes > kCached ? bytes / 2 : kGrain) {
    while (reinterpret_cast<std::uintptr_t>(allocate(bytes)) < top) {
    }
  }
  return top + kWordBytes;  // A block may use the first word of the next.
}

/// The heap's first block, if it has that size, is where malloc() lists what has been freed.
std::uintptr_t past_mallocs_lists(std::uintptr_t heap) {
  constexpr std::uintptr_t kBytes = 0x290;
  return heap + (word_at(reinterpret_cast<void*>(heap + kWordBytes)) == kBytes + 1 ? kBytes : 0);
}

std::uint64_t term_of(std::uint64_t place, std::uint64_t value) {
  const auto product = static_cast<__uint128_t>(place * 0x9e3779b97f4a7c15 ^ value) *
                       std::uint64_t{0xd6e8feb86659fd93};
  return static_cast<std::uint64_t>(product ^ product >> 64);
}

}  // namespace

Footprint::Footprint() {
  for (const Mapping& mapping : own_mappings()) {
    const Range range{mapping.begin, mapping.end};
    if (mapping.name == "[heap]") {
      heap_ = {heap_.begin == 0 ? range.begin : heap_.begin, range.end};
      continue;
    }
    mapped_.push_back(range);
    if (mapping.name == "[stack]") {
      stack_ = range;
    } else if (mapping.rights.starts_with("rw")) {
      writable_.push_back(range);
    }
  }
  if (heap_.begin != 0) heap_.begin = past_mallocs_lists(heap_.begin);
  cut_out(writable_, note_of_core());
  cut_out(writable_, {reinterpret_cast<std::uintptr_t>(__start_bellows_own),
                      reinterpret_cast<std::uintptr_t>(__stop_bellows_own)});
  dl_iterate_phdr(cut_out_module, &writable_);
}

[[gnu::noinline]] std::optional<std::uint64_t> Footprint::measure(
    const std::function<void()>& call) {
  const auto frame = reinterpret_cast<std::uintptr_t>(__builtin_frame_address(0));
  std::uintptr_t bytes = heap_.end - heap_.begin;
  for (const Range& range : writable_) bytes += range.end - range.begin;
  if (bytes > kMostBytes || heap_.begin == 0 || frame < stack_.begin) return std::nullopt;
  mute_printing();
  heap_.end = fill_heap();
  const std::uint64_t before = hash(frame);
  call();
  return hash(frame) - before;
}

bool Footprint::is_new_address(std::uintptr_t word) const {
  const auto holds = [=](const Range& range) { return range.begin <= word && word <= range.end; };
  return is_address(word) && !holds(heap_) && std::ranges::none_of(mapped_, holds);
}

// It is a sum, so what does not change drops out of a difference. Where a new block lies is chance.
std::uint64_t Footprint::hash(std::uintptr_t frame) const {
  std::uint64_t sum = 0;
  for (int descriptor = 0; descriptor < kMostDescriptors; ++descriptor)
    sum += term_of(descriptor, fcntl(descriptor, F_GETFD) >= 0);
  errno = 0;
  const std::uintptr_t old_end = heap_.end;
  const auto add = [&](const Range& range) {
    for (std::uintptr_t at = range.begin; at < range.end; at += kWordBytes) {
      const std::uint64_t word = *reinterpret_cast<const volatile std::uint64_t*>(at);
      sum += term_of(at, word - old_end < kMostNewBytes ? ~at : word);
    }
  };
  std::ranges::for_each(writable_, add);
  add(heap_);
  add({frame, stack_.end});
  return sum;
}

}  // namespace bellows::node
