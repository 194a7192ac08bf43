#pragma once

namespace bellows::node {

/// The program may call the very HDF5 with which the runtime lays out snapshots and reads inputs.
/// Keeps the two apart if that is not thread-safe, or if the program can close it. Before any call.
void keep_hdf5_apart();

}  // namespace bellows::node
