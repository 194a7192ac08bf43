#pragma once

#include <hdf5.h>

namespace bellows::hdf5 {

/// HDF5 gives zeros, and no error, for cells that should lie in another file which is absent or
/// short. This opens the files behind a virtual dataset, or one with external storage, and throws
/// Error unless they have its cells: all of them, or at least those of the dataspace `wanted`.
void check_sources(hid_t dataset, hid_t wanted = H5S_ALL);

}  // namespace bellows::hdf5
