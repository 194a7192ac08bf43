# Apart from the store, which the simulator runs.
find_package(HDF5 REQUIRED COMPONENTS C)
bellows_layer(hdf5 bellows_store HDF5::HDF5)

# What a program links to use bellows/hdf5.hpp.
add_library(Bellows::hdf5 ALIAS bellows_hdf5)
set_target_properties(bellows_hdf5 PROPERTIES EXPORT_NAME hdf5)
