find_package(fmt REQUIRED)
find_package(MPI QUIET COMPONENTS C)

add_library(wave_kernel STATIC wave/kernel.cpp wave/cost.cpp)
target_include_directories(wave_kernel PUBLIC wave ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(wave_kernel PUBLIC fmt::fmt)
target_compile_options(wave_kernel PRIVATE -O3)

add_executable(wave wave/wave.cpp)
target_link_libraries(wave PRIVATE wave_kernel Bellows::bellows)

if(MPI_C_FOUND)
  add_executable(wave-mpi wave/mpi/main.cpp wave/mpi/block.cpp wave/mpi/checkpoint.cpp)
  target_compile_definitions(wave-mpi PRIVATE OMPI_SKIP_MPICXX)
  target_link_libraries(wave-mpi PRIVATE wave_kernel MPI::MPI_C)
endif()

add_executable(grid-bench grid/grid_bench.cpp)
target_link_libraries(grid-bench bellows_grid)
target_compile_options(grid-bench PRIVATE -O3)

add_executable(transport-cost transport/main.cpp)
target_link_libraries(transport-cost PRIVATE bellows_net)
add_executable(bulk-limit bulk/limit.cpp)
target_link_libraries(bulk-limit PRIVATE bellows_net)
add_subdirectory(planner)
add_subdirectory(limits)

add_test(NAME bench_harness
         COMMAND /usr/bin/python3 -m pytest -q ${CMAKE_CURRENT_SOURCE_DIR}/tests)
