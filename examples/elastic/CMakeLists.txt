# Both programs link the same object file of kernels.
add_library(elastic_kernels OBJECT kernels.f90)
set_target_properties(elastic_kernels PROPERTIES Fortran_MODULE_DIRECTORY modules)
target_include_directories(elastic_kernels PUBLIC ${CMAKE_CURRENT_BINARY_DIR}/modules)
target_compile_options(elastic_kernels PRIVATE -O3 ${BELLOWS_FORTRAN_FLAGS})

add_executable(elastic main.f90)
target_link_libraries(elastic elastic_kernels Bellows::fortran)

if(NOT BELLOWS_SANITIZE)
  find_package(MPI QUIET COMPONENTS Fortran)
endif()
if(MPI_Fortran_FOUND)
  add_executable(elastic-mpi mpi.f90)
  target_link_libraries(elastic-mpi elastic_kernels MPI::MPI_Fortran)
  target_compile_options(elastic-mpi PRIVATE -O3 -Wno-uninitialized -Wno-maybe-uninitialized)
endif()
