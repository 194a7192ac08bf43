#include "node/state/mentions.hpp"

#include <link.h>
#include <unwind.h>

#include <algorithm>
#include <cstring>
#include <optional>
#include <span>

#include "node/state/instruction.hpp"

namespace bellows::node {
namespace {

/// An array that is counted from one may be named by an address before its start.
constexpr std::uintptr_t kLead = 16;
/// So much of an instruction may follow its operand's distance.
constexpr std::uintptr_t kTail = 4;
constexpr std::uintptr_t kPageBytes = 4096;

std::uintptr_t number_at(std::uintptr_t address) {
  std::int32_t number = 0;
  std::memcpy(&number, reinterpret_cast<const void*>(address), sizeof number);
  return static_cast<std::uintptr_t>(number);
}

/// Zero if no function holds it. The unwinder expects an address to return to, so looks one before.
std::uintptr_t function_of(std::uintptr_t address) {
  return reinterpret_cast<std::uintptr_t>(
      _Unwind_FindEnclosingFunction(reinterpret_cast<void*>(address + 1)));
}

class Search {
 public:
  Search(const Variable& variable, const std::vector<Variable>& all)
      : variable_(variable), all_(all) {}

  /// False if some code that may name the variable cannot be read.
  bool look_in(const dl_phdr_info& module) {
    const std::span segments(module.dlpi_phdr, module.dlpi_phnum);
    const auto is_here = [&](std::uintptr_t address) {
      return std::ranges::any_of(segments, [&](const auto& one) {
        return one.p_type == PT_LOAD && address - module.dlpi_addr - one.p_vaddr < one.p_memsz;
      });
    };
    if (!is_here(variable_.place) && std::ranges::none_of(variable_.slots, is_here)) return true;
    return std::ranges::all_of(segments, [&](const auto& one) {
      const std::uintptr_t begin = module.dlpi_addr + one.p_vaddr;
      return one.p_type != PT_LOAD || (one.p_flags & PF_X) == 0 ||
             look_between(begin, begin + one.p_filesz);
    });
  }

  std::vector<Mention> found;

 private:
  bool is_near(std::uintptr_t address) const {
    return address + kLead + kTail - variable_.place < variable_.bytes + kLead + kTail ||
           std::ranges::any_of(variable_.slots, [&](auto slot) { return slot - address <= kTail; });
  }

  bool leads_to_it(std::uintptr_t address) const {
    if (address - variable_.place < variable_.bytes) return true;
    return variable_.bytes > kLead && variable_.place - address <= kLead &&
           std::ranges::count(all_, address, &Variable::place) == 0;
  }

  /// For code with no unwind tables, such as the start-up code, whose flag precedes all variables.
  bool may_be_operand(std::uintptr_t at) const {
    constexpr std::uintptr_t kLongestHead = 6;
    for (std::uintptr_t head = 2; head <= std::min(kLongestHead, at % kPageBytes); ++head) {
      const auto guess = decode_instruction(reinterpret_cast<const std::uint8_t*>(at - head));
      if (guess && guess->target - variable_.place < variable_.bytes) return true;
    }
    return false;
  }

  /// Only a function that has four likely bytes is decoded.
  bool look_between(std::uintptr_t at, std::uintptr_t end) {
    while (at + sizeof(std::int32_t) <= end) {
      const std::uintptr_t number = number_at(at);
      const bool is_likely = is_near(number) || is_near(at + sizeof(std::int32_t) + number);
      const std::uintptr_t function = is_likely ? function_of(at) : 0;
      if (function != 0) {
        at = look_in_function(function);
        if (at == 0) return false;
      } else if (is_likely && may_be_operand(at)) {
        return false;
      } else {
        ++at;
      }
    }
    return true;
  }

  /// Gives its end, or zero unless its last instruction ends just there.
  std::uintptr_t look_in_function(std::uintptr_t function) {
    std::uintptr_t at = function;
    while (function_of(at) == function) {
      const auto instruction = decode_instruction(reinterpret_cast<const std::uint8_t*>(at));
      if (!instruction) return 0;
      if (const auto reach = reach_of(at, *instruction)) found.push_back({at, *reach});
      at += instruction->bytes;
    }
    return function_of(at - 1) == function ? at : 0;
  }

  std::optional<Piece> reach_of(std::uintptr_t at, const Instruction& instruction) const {
    const Piece whole{&variable_, 0, variable_.bytes};
    const auto& [bytes, target, width] = instruction;
    if (width > 0 && target - variable_.place < variable_.bytes)
      return Piece{&variable_, target - variable_.place, width};
    if (width == 0 ? leads_to_it(target) : std::ranges::count(variable_.slots, target) > 0)
      return whole;
    // A program that is loaded at a fixed address may spell out the variable's.
    for (std::size_t nth = 1; nth + sizeof(std::int32_t) <= bytes; ++nth) {
      if (leads_to_it(number_at(at + nth))) return whole;
    }
    return std::nullopt;
  }

  const Variable& variable_;
  const std::vector<Variable>& all_;
};

}  // namespace

std::vector<Mention> find_mentions(const Variable& variable, const std::vector<Variable>& all) {
  if (variable.is_pointed_at || variable.is_several || variable.is_thread_local()) return {};
  Search search(variable, all);
  const auto fails = [](dl_phdr_info* module, std::size_t, void* self) {
    return static_cast<Search*>(self)->look_in(*module) ? 0 : 1;
  };
  return dl_iterate_phdr(fails, &search) == 0 ? search.found : std::vector<Mention>();
}

}  // namespace bellows::node
