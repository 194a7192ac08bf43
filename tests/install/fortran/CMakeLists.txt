# All that a user's project in Fortran needs.
cmake_minimum_required(VERSION 3.22)
project(Elastic LANGUAGES Fortran)

find_package(Bellows 0.1 REQUIRED)
add_executable(elastic kernels.f90 main.f90)
target_link_libraries(elastic PRIVATE Bellows::fortran)
