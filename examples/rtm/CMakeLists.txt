# The physics is compiled once, so that the two programs differ only in what is around it.
add_library(acoustic STATIC acoustic.cpp)
target_include_directories(acoustic PUBLIC ${PROJECT_SOURCE_DIR}/include)
target_compile_options(acoustic PRIVATE -O3 -fno-math-errno -fno-trapping-math)

add_executable(rtm rtm.cpp)
target_link_libraries(rtm acoustic Bellows::bellows)

find_package(OpenMP QUIET COMPONENTS CXX)
if(OpenMP_CXX_FOUND)
  add_executable(rtm-omp rtm_omp.cpp)
  target_link_libraries(rtm-omp acoustic OpenMP::OpenMP_CXX)
endif()
