#include "node/state/pointers.hpp"

#include <link.h>
#include <unistd.h>

#include <algorithm>
#include <span>

#include "node/computation/sandbox.hpp"
#include "node/state/memory_watch.hpp"

extern "C" void* __libc_stack_end;

namespace bellows::node {
namespace {

constexpr std::uintptr_t kWordBytes = 8;
/// Beyond that lie arrays of numbers, and to read them would delay every start.
constexpr std::uintptr_t kMostBytes = std::uintptr_t{32} << 20;

/// The search must not find its own notes. So they hold each address with its bits flipped.
struct Range {
  std::uintptr_t flipped_begin = 0;
  std::uintptr_t bytes = 0;
};

std::uintptr_t word(std::uintptr_t address) {
  return word_at(reinterpret_cast<const void*>(address));
}

std::vector<Range> data_of(const std::vector<std::uintptr_t>& bases) {
  std::vector<Range> data;
  auto add = [&](const dl_phdr_info& module) {
    if (std::ranges::count(bases, module.dlpi_addr) == 0) return 0;
    for (const auto& segment : std::span(module.dlpi_phdr, module.dlpi_phnum)) {
      if (segment.p_type == PT_LOAD && (segment.p_flags & PF_W) != 0)
        data.push_back({~(module.dlpi_addr + segment.p_vaddr), segment.p_memsz});
    }
    return 0;
  };
  using Add = decltype(add);
  dl_iterate_phdr(
      [](dl_phdr_info* module, std::size_t, void* it) { return (*static_cast<Add*>(it))(*module); },
      &add);
  return data;
}

/// glibc keeps a static object for its destructor as the number 4, a function and the object.
bool is_kept_for_exit(std::uintptr_t at, std::uintptr_t begin) {
  return at >= begin + 2 * kWordBytes && word(at - 2 * kWordBytes) == 4 &&
         word(at - kWordBytes) >> 48 != 0;
}

}  // namespace

Pointers find_pointers(const std::vector<std::uintptr_t>& bases, const void* frame) {
  const std::vector<Range> data = data_of(bases);
  std::vector<Range> searched = data;
  for (const Mapping& mapping : own_mappings()) {
    if (mapping.name == "[heap]") searched.push_back({~mapping.begin, mapping.end - mapping.begin});
  }
  // The list of mappings has been freed, so the heap may have shrunk.
  const auto top = reinterpret_cast<std::uintptr_t>(sbrk(0));
  for (Range& heap : std::span(searched).subspan(data.size()))
    heap.bytes = std::min(heap.bytes, top - std::min(top, ~heap.flipped_begin));
  if (const auto lowest = reinterpret_cast<std::uintptr_t>(frame); gettid() == getpid())
    searched.push_back({~lowest, reinterpret_cast<std::uintptr_t>(__libc_stack_end) - lowest});
  Pointers flipped;
  for (const Range& range : searched) {
    const std::uintptr_t begin = ~range.flipped_begin & -kWordBytes;
    for (auto at = begin; at < begin + std::min(range.bytes, kMostBytes); at += kWordBytes) {
      const std::uintptr_t value = word(at);
      const auto holds_it = [&](const Range& one) {
        return value - ~one.flipped_begin < one.bytes;
      };
      if (std::ranges::any_of(data, holds_it) && !is_kept_for_exit(at, begin))
        flipped.emplace(~value, ~at);
    }
  }
  Pointers pointers;
  for (const auto& [target, holder] : flipped) pointers.emplace(~target, ~holder);
  return pointers;
}

}  // namespace bellows::node
