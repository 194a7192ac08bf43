# find_package(Bellows) gives the targets Bellows::bellows, ::fortran and ::hdf5. The libraries are
# static, so a program also links what they use.
include(CMakeFindDependencyMacro)

enable_language(C CXX)  # CMake finds HDF5 by compiling C, and links the libraries as C++.
find_dependency(HDF5 COMPONENTS C)
find_dependency(CURL)
find_dependency(OpenSSL 3)
find_dependency(Protobuf)
find_dependency(Threads)
find_dependency(fmt)
find_dependency(nlohmann_json)
find_dependency(prometheus-cpp)
find_dependency(spdlog)

include(${CMAKE_CURRENT_LIST_DIR}/BellowsTargets.cmake)
