find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_executable(kestrel ${sources})
target_include_directories(kestrel PRIVATE .)
target_link_libraries(kestrel PRIVATE Bellows::bellows Bellows::hdf5 CLI11::CLI11 fmt::fmt)
