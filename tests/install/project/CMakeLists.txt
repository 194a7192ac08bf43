# All that a user's project needs.
cmake_minimum_required(VERSION 3.22)
project(Heat LANGUAGES CXX)

find_package(Bellows 0.1 REQUIRED)
add_executable(heat heat.cpp)
target_link_libraries(heat PRIVATE Bellows::bellows)
