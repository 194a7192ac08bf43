#pragma once

#include <string>

#include "grid/slip.hpp"
#include "node/state/variables.hpp"

// What a program is told that keeps state outside its fields and globals.

namespace bellows::node {

/// For `--unchecked`. It turns off the loop's witness, which spares a superstep about 0.2 ms and
/// lets a clock steer the loop. Off, as the answer may then depend on which node has run the loop.
/// Give it when that is meant. See journal/loops-witness.md.
inline constexpr const char* kUncheckedLoop = "loop";

/// `is_through_pointer` if the change is in a block of the heap that the variable leads to.
std::string explain_change(const Variable& variable, bool is_through_pointer);
/// For one that is thread-local.
std::string explain_value_of_main(const Variable& variable);
std::string explain_own_allocator();
/// For a system call that has failed with EFAULT, as it does on a frozen page.
std::string explain_bad_address();
grid::ProgramError other_decision();

}  // namespace bellows::node
