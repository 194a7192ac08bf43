foreach(example heat converge ensemble hotplate)
  add_executable(${example} ${example}.cpp)
  target_link_libraries(${example} Bellows::bellows)
endforeach()

add_executable(ported ported/main.cpp ported/diffuse.c)
target_link_libraries(ported Bellows::bellows)

# The physics is compiled once, so that the two programs differ only in what is around it.
add_library(euler STATIC flow/euler.cpp)
target_compile_options(euler PRIVATE -O3 -fno-math-errno)
add_executable(flow flow/flow.cpp)
target_link_libraries(flow euler Bellows::bellows)

find_package(MPI QUIET COMPONENTS C)
if(MPI_C_FOUND)
  add_executable(flow-mpi flow/flow_mpi.cpp)
  target_compile_definitions(flow-mpi PRIVATE OMPI_SKIP_MPICXX)
  target_link_libraries(flow-mpi euler MPI::MPI_C)
endif()

add_subdirectory(multigrid)
add_subdirectory(pic)
add_subdirectory(rtm)

add_executable(heat-c heat.c)
target_link_libraries(heat-c Bellows::bellows)
target_compile_options(heat-c PRIVATE -Wno-unused-parameter)

if(TARGET Bellows::fortran)
  add_subdirectory(elastic)
endif()
