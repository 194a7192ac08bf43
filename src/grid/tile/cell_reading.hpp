#pragma once

#include <cstdint>
#include <string>

#include "bellows/detail/definition.hpp"

// The loop reads a cell by running a phase that the program did not declare. The cell is named
// after the end of the globals, and the tile that has it adds its bytes to a sum of zeros.
namespace bellows::grid {

/// Appends that phase and that sum.
void add_cell_reading(Definition& definition);

/// What to append to the globals. Throws Error if there is no such cell.
std::string name_cell(const Definition& definition, std::uint32_t field, const Triple& cell,
                      Index component, WhichMember member);

}  // namespace bellows::grid
