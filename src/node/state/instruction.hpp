#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

namespace bellows::node {

/// As much of an x86-64 instruction as tells where it ends, and which variable it names.
struct Instruction {
  std::size_t bytes = 0;
  /// Of an operand that is relative to the instruction. Zero if it has none.
  std::uintptr_t target = 0;
  /// It touches at most so many bytes there. Zero if it only takes the address.
  std::size_t width = 0;
};

/// Gives nothing for what no compiler emits.
std::optional<Instruction> decode_instruction(const std::uint8_t* code);

}  // namespace bellows::node
