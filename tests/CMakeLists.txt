find_package(GTest REQUIRED)
include(GoogleTest)

# add_each_test(PROGRAM PREFIX [PROPERTY VALUE...] [TEST_FILTER FILTER]) shows CTest the program's
# tests one by one, so that they run side by side. Those of the highest COST start first.
function(add_each_test program prefix)
  gtest_discover_tests(${program} TEST_PREFIX ${prefix}. NO_PRETTY_VALUES DISCOVERY_MODE PRE_TEST
                       DISCOVERY_TIMEOUT 120 PROPERTIES ${ARGN})
endfunction()

foreach(folder programs reference unit install model)
  add_subdirectory(${folder})
endforeach()
# A sanitized program takes 150 MB, so only those are built that tests marked `sanitize` run.
if(BELLOWS_SANITIZE)
  get_directory_property(targets DIRECTORY programs BUILDSYSTEM_TARGETS)
  list(REMOVE_ITEM targets album annalist beads-c beads-fortran choir clerk cores echoes-c echoes-fortran foreigner
       gauntlet keeper lottery seesaw survey tour trespasser)
  foreach(target ${targets})
    get_target_property(type ${target} TYPE)
    if(type STREQUAL EXECUTABLE)
      set_target_properties(${target} PROPERTIES EXCLUDE_FROM_ALL ON)
    endif()
  endforeach()
endif()
# The simulator has one thread, so it has no races to find.
if(NOT BELLOWS_SANITIZE STREQUAL thread)
  add_subdirectory(sim)
  add_subdirectory(scripted)
endif()
if(BELLOWS_SANITIZE MATCHES fuzzer)
  add_subdirectory(fuzz)
endif()
# Under a sanitizer these would be built and never run.
if(NOT BELLOWS_SANITIZE)
  add_subdirectory(scale)
endif()
