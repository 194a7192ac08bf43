find_package(OpenMP QUIET COMPONENTS CXX)

add_executable(plate plate.cpp)
target_link_libraries(plate PRIVATE Bellows::bellows)

if(MPI_C_FOUND)
  add_executable(plate-mpi plate_mpi.cpp)
  target_include_directories(plate-mpi PRIVATE ${PROJECT_SOURCE_DIR}/include)
  target_compile_definitions(plate-mpi PRIVATE OMPI_SKIP_MPICXX)
  target_compile_options(plate-mpi PRIVATE -O3)
  target_link_libraries(plate-mpi PRIVATE MPI::MPI_C)
endif()

if(OpenMP_CXX_FOUND)
  add_executable(plain-forward plain_forward.cpp)
  target_include_directories(plain-forward PRIVATE ${PROJECT_SOURCE_DIR}/include)
  target_compile_options(plain-forward PRIVATE -O3)
  # It is to be as fast as can be, so it keeps the AVX2 version that a program with OpenMP gives up.
  target_compile_definitions(plain-forward PRIVATE $<$<STREQUAL:${CMAKE_SYSTEM_PROCESSOR},x86_64>:BELLOWS_HAS_TWO_VERSIONS>)
  target_link_libraries(plain-forward PRIVATE OpenMP::OpenMP_CXX)
endif()
