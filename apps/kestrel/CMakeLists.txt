find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)

# Its twin in bench/limits links the same objects.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_library(kestrel_objects OBJECT ${sources})
target_include_directories(kestrel_objects PRIVATE .)
# Vectors are passed only to functions that are inlined.
target_compile_options(kestrel_objects PRIVATE -Wno-psabi)
target_link_libraries(kestrel_objects PUBLIC Bellows::bellows Bellows::hdf5 CLI11::CLI11 fmt::fmt)

add_executable(kestrel)
target_link_libraries(kestrel PRIVATE kestrel_objects)
