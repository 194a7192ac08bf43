# The physics is compiled once, so that the two programs differ only in what is around it.
add_library(plasma STATIC plasma.cpp)
target_include_directories(plasma PUBLIC ${PROJECT_SOURCE_DIR}/include)
target_compile_options(plasma PRIVATE -O3 -fno-math-errno)

add_executable(pic pic.cpp)
target_link_libraries(pic plasma Bellows::bellows)

if(MPI_C_FOUND)
  add_executable(pic-mpi pic_mpi.cpp)
  target_compile_definitions(pic-mpi PRIVATE OMPI_SKIP_MPICXX)
  target_compile_options(pic-mpi PRIVATE -O3)
  target_link_libraries(pic-mpi plasma MPI::MPI_C)
endif()
