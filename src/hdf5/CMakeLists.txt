# Apart from the store, so that a node does not load HDF5 unless its program reads such files.
find_package(HDF5 REQUIRED COMPONENTS C)
bellows_layer(hdf5 bellows_store HDF5::HDF5)
