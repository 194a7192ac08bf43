# A user's project that builds Bellows itself.
cmake_minimum_required(VERSION 3.22)
project(Heat LANGUAGES CXX)

include(FetchContent)
FetchContent_Declare(Bellows GIT_REPOSITORY ${BELLOWS_URL} GIT_TAG main)
FetchContent_MakeAvailable(Bellows)
add_executable(heat heat.cpp)
target_link_libraries(heat PRIVATE Bellows::bellows)
