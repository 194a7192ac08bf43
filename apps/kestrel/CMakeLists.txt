find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)
find_package(HDF5 REQUIRED COMPONENTS C)
find_library(SEGYIO_LIBRARY segyio REQUIRED)  # Debian's CMake file for it is incomplete.

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_executable(kestrel ${sources})
target_include_directories(kestrel PRIVATE .)
target_link_libraries(kestrel PRIVATE
  Bellows::bellows Bellows::hdf5 CLI11::CLI11 fmt::fmt HDF5::HDF5 ${SEGYIO_LIBRARY})
