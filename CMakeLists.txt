cmake_minimum_required(VERSION 3.22)
project(Bellows VERSION 0.1.0 LANGUAGES C CXX)

option(BELLOWS_TESTS "Build the tests and benchmarks" ${PROJECT_IS_TOP_LEVEL})

# Without a Fortran compiler, all else is built.
include(CheckLanguage)
check_language(Fortran)
if(CMAKE_Fortran_COMPILER)
  enable_language(Fortran)
endif()

include(cmake/Compiler.cmake)
include(cmake/Layers.cmake)

# Lowest first: a layer may use only those before it.
foreach(layer base wire grid plan store hdf5 protocol net ledger node bindings cli)
  add_subdirectory(src/${layer})
endforeach()

add_subdirectory(apps/kestrel)
add_subdirectory(examples)
include(cmake/Install.cmake)

if(BELLOWS_TESTS)
  enable_testing()
  add_subdirectory(tests)
  if(NOT BELLOWS_SANITIZE)
    add_subdirectory(bench)
  endif()
endif()
