#pragma once

#include <hdf5.h>

#include <string>
#include <string_view>
#include <vector>

#include "hdf5/array_file.hpp"

// HDF5's dimension scales, and how NetCDF-4 uses them. The caller holds a LibraryLock.

namespace bellows::hdf5 {

/// Of the dataset that has this path from the root. Throws if it refers to scales that are not its.
std::vector<Dimension> dimensions_of(hid_t data, const std::string& path);

/// How the NAME of such a scale as the next begins.
inline constexpr std::string_view kBareDimension =
    "This is a netCDF dimension but not a netCDF variable.";

/// Whether it is the empty scale that NetCDF-4 gives to a dimension without coordinates.
bool is_bare_dimension(hid_t data);

/// Whether it was written as a variable of NetCDF-4.
bool is_netcdf(hid_t data);

/// Throws if it ends before an unlimited dimension of NetCDF-4 does.
void check_records(hid_t data);

/// The paths of all links in an object's file, from the root and without the first slash.
std::vector<std::string> links_beside(hid_t object);

std::vector<Index> shape_of(hid_t data);

}  // namespace bellows::hdf5
