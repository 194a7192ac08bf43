bellows_layer(bindings bellows_node bellows_hdf5)
target_link_libraries(bellows_program INTERFACE bellows_bindings)

if(NOT CMAKE_Fortran_COMPILER)
  return()
endif()

# Without -frecursive, gfortran makes a large local array static, and threads would share it.
set(flags $<$<COMPILE_LANG_AND_ID:Fortran,GNU>:-frecursive>)
add_library(bellows_fortran STATIC bellows_c.f90 bellows_tiles.F90 bellows_loops.f90 bellows.f90)
add_library(Bellows::fortran ALIAS bellows_fortran)
set_target_properties(bellows_fortran PROPERTIES EXPORT_NAME fortran
                      Fortran_MODULE_DIRECTORY ${PROJECT_BINARY_DIR}/fortran)
target_include_directories(bellows_fortran INTERFACE $<BUILD_INTERFACE:${PROJECT_BINARY_DIR}/fortran>)
target_link_libraries(bellows_fortran PUBLIC Bellows::bellows)
target_compile_options(bellows_fortran PUBLIC ${flags}
                       INTERFACE $<$<AND:$<CONFIG:Debug>,$<COMPILE_LANG_AND_ID:Fortran,GNU>>:-fcheck=bounds>)
