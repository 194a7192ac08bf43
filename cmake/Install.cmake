# `cmake --install` puts the commands, the public headers and the libraries under any prefix, for
# find_package(Bellows). Nothing that it writes depends on where that is.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

get_property(libraries GLOBAL PROPERTY BELLOWS_LAYER_TARGETS)
list(REMOVE_ITEM libraries bellows_cli)
set_target_properties(bellows_program PROPERTIES EXPORT_NAME bellows)
target_compile_features(bellows_program INTERFACE cxx_std_20)
install(TARGETS bellows_program ${libraries} EXPORT Bellows
        INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY include/bellows TYPE INCLUDE)
install(TARGETS bellows kestrel)
add_custom_target(installed) # All that has to be built first.
add_dependencies(installed bellows kestrel ${libraries})
install(PROGRAMS apps/kestrel/plot.py apps/kestrel/models.py
        DESTINATION ${CMAKE_INSTALL_DATADIR}/kestrel)
file(WRITE ${PROJECT_BINARY_DIR}/completion/bellows "source <(bellows completion)\n")
install(FILES ${PROJECT_BINARY_DIR}/completion/bellows
        DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions)

set(package_dir ${CMAKE_INSTALL_LIBDIR}/cmake/Bellows)
write_basic_package_version_file(BellowsConfigVersion.cmake COMPATIBILITY SameMinorVersion)
install(EXPORT Bellows NAMESPACE Bellows:: FILE BellowsTargets.cmake DESTINATION ${package_dir})
install(FILES cmake/BellowsConfig.cmake ${PROJECT_BINARY_DIR}/BellowsConfigVersion.cmake
        DESTINATION ${package_dir})

# For programs that are built without CMake. A static library must come before those that it uses.
set(pkgconfig_dir ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
file(RELATIVE_PATH up_to_prefix /prefix/${pkgconfig_dir} /prefix)
list(REVERSE libraries)
list(JOIN libraries " -l" own_libraries)
string(PREPEND own_libraries -l)
get_property(outside_libraries GLOBAL PROPERTY BELLOWS_OUTSIDE_LIBRARIES)
list(REMOVE_DUPLICATES outside_libraries)
list(JOIN outside_libraries " " outside_libraries)
configure_file(cmake/bellows.pc.in bellows.pc @ONLY)
install(FILES ${PROJECT_BINARY_DIR}/bellows.pc DESTINATION ${pkgconfig_dir})

if(TARGET bellows_fortran)
  # A compiled module serves one compiler only, so its source is installed beside it.
  set(module_dir ${CMAKE_INSTALL_INCLUDEDIR}/bellows/fortran)
  add_dependencies(installed bellows_fortran)
  install(TARGETS bellows_fortran EXPORT Bellows INCLUDES DESTINATION ${module_dir})
  install(DIRECTORY ${PROJECT_BINARY_DIR}/fortran/ src/bindings/ DESTINATION ${module_dir}
          FILES_MATCHING REGEX "\\.(mod|[fF]90|inc)$")
  list(JOIN BELLOWS_FORTRAN_FLAGS " " fortran_flags)
  configure_file(cmake/bellows-fortran.pc.in bellows-fortran.pc @ONLY)
  install(FILES ${PROJECT_BINARY_DIR}/bellows-fortran.pc DESTINATION ${pkgconfig_dir})
endif()
