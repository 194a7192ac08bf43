# The operators are compiled once, so that the two programs differ only in what is around them.
add_library(nas STATIC nas.cpp)
target_include_directories(nas PUBLIC ${PROJECT_SOURCE_DIR}/include)
target_compile_options(nas PRIVATE -O3)

add_executable(multigrid multigrid.cpp)
target_link_libraries(multigrid nas Bellows::bellows)

if(MPI_C_FOUND)
  add_executable(multigrid-mpi multigrid_mpi.cpp)
  target_compile_definitions(multigrid-mpi PRIVATE OMPI_SKIP_MPICXX)
  target_link_libraries(multigrid-mpi nas MPI::MPI_C)
endif()
