#pragma once

#include "store/snapshot/assembler.hpp"

namespace bellows::hdf5 {

/// Lays out the HDF5 file of the manifest's snapshot:
///
///     /FIELD                     indexed [member][z][y][x], and then as a cell is, if an array
///     /per_tile/LIST/values      all tiles' lists, end to end
///     /per_tile/LIST/offsets     tile i has values[offsets[i]] up to values[offsets[i + 1]]
///     attributes of /            step, globals (bytes), time if there is one; and as [z, y, x],
///                                tiles (counts), origin (the first cell) and every (the stride)
///
/// Only a snapshot of all a program's members has that index. For axes, see naming.hpp.
///
/// A struct is a compound type. One that cannot be looked into adds a last index for its bytes. The
/// bytes depend on nothing else, so the same snapshot always gives the same file.
store::Skeleton lay_out(const wire::Manifest& manifest, const store::Cells& cells);

}  // namespace bellows::hdf5
