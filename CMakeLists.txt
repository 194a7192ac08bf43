cmake_minimum_required(VERSION 3.22)
project(Bellows VERSION 0.1.0 LANGUAGES C CXX
        DESCRIPTION "A runtime for grid programs that grow and shrink while they compute")

# Inside another project these are off, to leave its targets' names, its build time and its
# installation alone. Turn one on there if you want what it names. See journal/packages.md.
option(BELLOWS_KESTREL "Build Kestrel" ${PROJECT_IS_TOP_LEVEL})
option(BELLOWS_INSTALL "Install Bellows with the project" ${PROJECT_IS_TOP_LEVEL})
include(CMakeDependentOption)
cmake_dependent_option(BELLOWS_TESTS "Build the tests and benchmarks" ON
                       "PROJECT_IS_TOP_LEVEL;BELLOWS_KESTREL;BELLOWS_INSTALL" OFF)

# Without a Fortran compiler, all else is built.
include(CheckLanguage)
check_language(Fortran)
if(CMAKE_Fortran_COMPILER)
  enable_language(Fortran)
endif()

include(cmake/Compiler.cmake)
include(cmake/Layers.cmake)

# Lowest first: a layer may use only those before it.
foreach(layer base wire grid plan store hdf5 protocol net ledger node hooks bindings cli)
  add_subdirectory(src/${layer})
endforeach()

if(BELLOWS_KESTREL)
  add_subdirectory(apps/kestrel)
endif()
if(PROJECT_IS_TOP_LEVEL)
  add_subdirectory(examples)
endif()
if(PROJECT_IS_TOP_LEVEL AND TARGET bellows_shared)
  add_subdirectory(python)
endif()
if(BELLOWS_INSTALL)
  include(cmake/Install.cmake)
endif()
if(BELLOWS_INSTALL AND PROJECT_IS_TOP_LEVEL)
  include(cmake/Debian.cmake)
endif()

if(BELLOWS_TESTS)
  enable_testing()
  add_subdirectory(tests)
  if(NOT BELLOWS_SANITIZE)
    add_subdirectory(bench)
  endif()
endif()
