#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "bellows/detail/definition.hpp"
#include "grid/reduce/partial.hpp"

// The loop gathers a field or a list, and scatters a field, by phases that the program did not
// declare. For a gather, the field is named after the end of the globals, and each tile puts its
// own part into its partial: so the cost goes with the cells, and not with cells times tiles. For a
// scatter, a box of values follows the globals, and each tile takes what it has of that.
namespace bellows::grid {

/// The phase that gathers, and then for each field one that scatters.
std::vector<PhaseSpec> gathering_phases(const Definition& definition);

/// What to append to the globals. Throws Error if the field cannot be gathered.
std::string name_gathered(const Definition& definition, std::uint32_t field, WhichMember member);
std::uint32_t gathered_in(const Definition& definition, std::string_view globals);

/// What a superstep with these globals has gathered: each member's field, laid out as a tile that
/// covered the grid would pack it; or all tiles' lists.
AlignedBytes assemble(const Definition& definition, std::string_view globals, const Partial& total);

/// A tile's part, from its packed field. `tile` is its box.
Bytes part_to_gather(const FieldSpec& field, const Box& tile, std::string_view packed);

/// What to append to the globals, for each of the supersteps that it takes. Throws Error unless
/// `values` are as many as assemble() would give of one member.
std::vector<std::string> scattered_parts(const Definition& definition, std::uint32_t field,
                                         std::span<const std::byte> values, WhichMember member);

}  // namespace bellows::grid
