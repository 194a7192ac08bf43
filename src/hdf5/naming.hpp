#pragma once

#include <hdf5.h>

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "grid/selection.hpp"

// The axes of a snapshot or an export, as HDF5's dimension scales. NetCDF-4, and so xarray, takes
// those for dimensions and coordinates. The caller holds a LibraryLock.
namespace bellows::hdf5 {

using Extents = std::vector<std::pair<std::uint64_t, std::uint64_t>>;

/// Names every dimension of every field that the file has, since NetCDF cannot read a dataset that
/// has only some.
/// Gives where the coordinates of each axis in space begin and end.
Extents name_axes(hid_t file, const wire::Schema& schema, const grid::Selection& selection);

void write_text_attribute(hid_t object, const char* name, const std::string& text);

}  // namespace bellows::hdf5
