#pragma once

#include <string>

#include "grid/slip.hpp"
#include "node/state/variables.hpp"

// What a program is told that keeps state outside its fields and globals.

namespace bellows::node {

/// `word` is the one that would vouch for the variable. `is_through_pointer` if the change is in a
/// block of the heap that the variable leads to.
std::string explain_change(const Variable& variable, const std::string& word,
                           bool is_through_pointer);
/// For one that has gone again, but that another call could see.
std::string explain_shared_change(const Variable& variable, const std::string& word);
/// For one whose writers are kept apart.
std::string explain_turns(const Variable& variable);
/// For one that is thread-local.
std::string explain_value_of_main(const Variable& variable, const std::string& word);
std::string explain_other_thread();
std::string explain_own_allocator();
/// For a system call that has failed with EFAULT, as it does on a frozen page.
std::string explain_bad_address();
grid::ProgramError other_decision();
grid::ProgramError unconfirmed_draw();

}  // namespace bellows::node
