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
