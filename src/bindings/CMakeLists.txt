bellows_layer(bindings bellows_node bellows_hdf5 dw)
target_link_libraries(bellows_program INTERFACE bellows_bindings)

# The C interface, for interpreters. A sanitizer's runtime would have to be in the interpreter.
if(NOT BELLOWS_SANITIZE)
  set(exports ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
  find_package(HDF5 REQUIRED COMPONENTS C)
  list(GET HDF5_C_LIBRARIES 0 hdf5)
  if(TARGET ${hdf5})
    set(hdf5 $<TARGET_FILE:${hdf5}>)
  endif()
  set(script ${PROJECT_SOURCE_DIR}/cmake/PrivateHdf5.cmake)
  add_custom_command(OUTPUT private_hdf5.c DEPENDS bellows_hdf5 ${script}
    COMMAND ${CMAKE_COMMAND} -DNM=${CMAKE_NM} -DOBJDUMP=${CMAKE_OBJDUMP} -DLIBRARY=${hdf5}
            -DARCHIVE=$<TARGET_FILE:bellows_hdf5> -DOUTPUT=private_hdf5.c -P ${script})
  add_library(bellows_shared SHARED EXCLUDE_FROM_ALL main.cpp ../hooks/hooks.cpp private_hdf5.c)
  set_target_properties(bellows_shared PROPERTIES OUTPUT_NAME bellows LINK_DEPENDS ${exports})
  target_link_libraries(bellows_shared PRIVATE
                        -Wl,--whole-archive bellows_bindings -Wl,--no-whole-archive)
  target_link_options(bellows_shared PRIVATE LINKER:--version-script=${exports} LINKER:-z,defs LINKER:--as-needed
                      LINKER:--wrap=__cpu_indicator_init)
endif()

if(NOT CMAKE_Fortran_COMPILER)
  return()
endif()

# Without -frecursive, gfortran makes a large local array static, and threads would share it.
# And without -nostdinc, it calls vector versions of exp, sin and the like. They round otherwise than
# the plain ones that serve the end of a row, so a cell's value would depend on its place in its tile.
# That flag also hides modules such as omp_lib, so their folder is named again.
# With -g, Bellows learns the components of a derived type, and so its padding: see derived_type.hpp.
if(CMAKE_Fortran_COMPILER_ID STREQUAL GNU)
  execute_process(COMMAND ${CMAKE_Fortran_COMPILER} -print-file-name=finclude
                  OUTPUT_VARIABLE own_modules OUTPUT_STRIP_TRAILING_WHITESPACE)
  set(BELLOWS_FORTRAN_FLAGS -g -frecursive -nostdinc -fintrinsic-modules-path=${own_modules}
      CACHE INTERNAL "What every Fortran source of a program is compiled with")
  # See node/computation/fortran_calls.cpp. A weak reference brings in nothing from a static library.
  set(wraps -Wl,--undefined=_gfortran_st_open,--undefined=_gfortran_st_inquire)
  string(APPEND wraps ,--undefined=_gfortran_st_flush)
  foreach(call st_open st_inquire st_read st_write st_write_done st_rewind st_endfile fseek_sub)
    string(APPEND wraps ,--wrap=_gfortran_${call})
  endforeach()
  set(BELLOWS_FORTRAN_LINK_FLAGS ${wraps} CACHE INTERNAL "What every Fortran program is linked with")
endif()
add_library(bellows_fortran STATIC bellows_c.f90 bellows_tiles.F90 bellows_loops.f90 bellows.f90)
add_library(Bellows::fortran ALIAS bellows_fortran)
set_target_properties(bellows_fortran PROPERTIES EXPORT_NAME fortran
                      Fortran_MODULE_DIRECTORY ${PROJECT_BINARY_DIR}/fortran)
target_include_directories(bellows_fortran INTERFACE $<BUILD_INTERFACE:${PROJECT_BINARY_DIR}/fortran>)
target_link_libraries(bellows_fortran PUBLIC Bellows::bellows)
target_link_options(bellows_fortran INTERFACE ${BELLOWS_FORTRAN_LINK_FLAGS})
target_compile_options(bellows_fortran PUBLIC "$<$<COMPILE_LANG_AND_ID:Fortran,GNU>:${BELLOWS_FORTRAN_FLAGS}>"
                       INTERFACE $<$<AND:$<CONFIG:Debug>,$<COMPILE_LANG_AND_ID:Fortran,GNU>>:-fcheck=bounds>)
