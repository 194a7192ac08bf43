# `cmake --install` puts the commands, the public headers and the libraries under any prefix, for
# find_package(Bellows). Nothing that it writes depends on where that is.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

get_property(libraries GLOBAL PROPERTY BELLOWS_LAYER_TARGETS)
list(REMOVE_ITEM libraries bellows_cli)
set_target_properties(bellows_program PROPERTIES EXPORT_NAME bellows)
install(TARGETS bellows_program ${libraries} EXPORT Bellows
        INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY include/bellows TYPE INCLUDE)
install(TARGETS bellows)
set(doc_dir ${CMAKE_INSTALL_DATADIR}/doc/bellows)
install(FILES LICENSE DESTINATION ${doc_dir} RENAME copyright)
install(FILES README.md CHANGELOG.md DESTINATION ${doc_dir})
install(DIRECTORY docs examples journal DESTINATION ${doc_dir} PATTERN CMakeLists.txt EXCLUDE)
add_custom_target(installed) # All that has to be built first.
add_dependencies(installed bellows ${libraries})
if(TARGET kestrel)
  add_dependencies(installed kestrel)
  install(TARGETS kestrel)
  install(PROGRAMS apps/kestrel/plot.py apps/kestrel/models.py
          DESTINATION ${CMAKE_INSTALL_DATADIR}/kestrel)
endif()
file(WRITE ${PROJECT_BINARY_DIR}/completion/bellows "source <(bellows completion)\n")
install(FILES ${PROJECT_BINARY_DIR}/completion/bellows
        DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions)

# Other projects' libraries are looked for first in bundle_dir, where tools/package.sh puts them.
set(bundle_dir ${CMAKE_INSTALL_LIBDIR}/bellows)
foreach(list link_files link_folders link_archives header_folders)
  string(TOUPPER BELLOWS_${list} property)
  get_property(${list} GLOBAL PROPERTY ${property})
  list(REVERSE ${list}) # Keeps the last of each: a static library must come after all that use it.
  list(REMOVE_DUPLICATES ${list})
  list(REVERSE ${list})
endforeach()
install(FILES ${link_archives} ${PROJECT_BINARY_DIR}/bellows.ld DESTINATION ${bundle_dir})
list(TRANSFORM link_files PREPEND -l:)
string(JOIN " " link_files ${link_files} -lm -ldl -pthread)
list(JOIN header_folders " " header_folders)

set(package_dir ${CMAKE_INSTALL_LIBDIR}/cmake/Bellows)
configure_package_config_file(cmake/BellowsConfig.cmake.in BellowsConfig.cmake
                              INSTALL_DESTINATION ${package_dir} PATH_VARS bundle_dir)
write_basic_package_version_file(BellowsConfigVersion.cmake COMPATIBILITY SameMinorVersion)
install(EXPORT Bellows NAMESPACE Bellows:: FILE BellowsTargets.cmake DESTINATION ${package_dir})
install(FILES ${PROJECT_BINARY_DIR}/BellowsConfig.cmake ${PROJECT_BINARY_DIR}/BellowsConfigVersion.cmake
        DESTINATION ${package_dir})

# For programs that are built without CMake. A static library must come before those that it uses.
set(pkgconfig_dir ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
file(RELATIVE_PATH up_to_prefix /prefix/${pkgconfig_dir} /prefix)
list(REVERSE libraries)
list(JOIN libraries " -l" own_libraries)
string(PREPEND own_libraries -l)
set(folder_flags "\${prefix}/${bundle_dir}" ${link_folders})
list(TRANSFORM folder_flags REPLACE "^.+$" "-L\\0 -Wl,-rpath,\\0")
list(JOIN folder_flags " " folder_flags)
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
