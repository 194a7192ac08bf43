# Without main(), so that unit tests and the simulator can run the program too.
add_library(gauntlet_program STATIC gauntlet.cpp)
target_include_directories(gauntlet_program PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(gauntlet_program PUBLIC bellows_grid)

add_executable(gauntlet gauntlet_main.cpp)
target_link_libraries(gauntlet gauntlet_program Bellows::bellows)

foreach(program album almanac archivist ballast clerk clock dawdler dozer fickle frail glacier highway hoarder homebody large_scratch loader marcher marsh medley orchard pacer probed reef slipper slog stumbler survey thinker toil traders)
  add_executable(${program} ${program}.cpp)
  target_link_libraries(${program} PRIVATE Bellows::bellows)
endforeach()
# No test that is marked `sanitize` runs these.
if(BELLOWS_SANITIZE)
  set_target_properties(almanac dawdler dozer frail glacier highway hoarder homebody large_scratch
                        marsh medley orchard pacer probed reef slog stumbler thinker toil
                        PROPERTIES EXCLUDE_FROM_ALL ON)
endif()
# It stands in for the only function that is used of the hash library, and then calls that.
target_link_options(frail PRIVATE LINKER:--no-as-needed)

foreach(name hiccup wrong_clock swap_at_exec)
  add_library(${name} MODULE ${name}.cpp)
  set_target_properties(${name} PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
endforeach()

foreach(variant seasoning:SEASONING=0.99 salt:SEASONING=0.98 round_up:ROUND_UP own_cbrt:OWN_CBRT
                two_builds:TWO_BUILDS)
  string(REPLACE ":" ";" variant ${variant})
  list(POP_FRONT variant name)
  add_library(${name} SHARED seasoning.cpp)
  target_compile_definitions(${name} PRIVATE ${variant})
  set_target_properties(${name} PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
endforeach()
add_library(keeper_library SHARED keeper_library.c)
set_target_properties(keeper_library PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
add_executable(keeper keeper.cpp)
target_link_libraries(keeper PRIVATE Bellows::bellows keeper_library)

add_executable(sounder sounder.cpp)
target_link_libraries(sounder PRIVATE Bellows::bellows)
add_executable(recipe recipe.cpp)
target_link_libraries(recipe PRIVATE Bellows::bellows seasoning)

add_executable(climber recipe.cpp)
target_link_libraries(climber PRIVATE Bellows::bellows seasoning)
set_target_properties(climber PROPERTIES BUILD_RPATH "$ORIGIN/../../../../lib")

add_executable(neighbour recipe.cpp)
target_link_libraries(neighbour PRIVATE Bellows::bellows seasoning)
set_target_properties(neighbour PROPERTIES BUILD_RPATH "$ORIGIN/../lib")

add_executable(crowd crowd.cpp)
add_library(team MODULE team.cpp)
set_target_properties(team PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
add_executable(cores cores.cpp)
target_link_libraries(cores PRIVATE Bellows::bellows)
foreach(target cores crowd team)
  target_compile_options(${target} PRIVATE -fopenmp)
  target_link_options(${target} PRIVATE -fopenmp)
endforeach()
add_executable(crowd-simd crowd.cpp)
target_compile_options(crowd-simd PRIVATE -fopenmp-simd)
foreach(target crowd crowd-simd)
  target_link_libraries(${target} PRIVATE Bellows::bellows)
endforeach()

foreach(name sickness sickness_with_cosine)
  add_library(${name} MODULE sickness.cpp)
  set_target_properties(${name} PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
endforeach()
target_compile_definitions(sickness_with_cosine PRIVATE ODD_COSINE)
add_library(sick_mount MODULE sick_mount.cpp)
set_target_properties(sick_mount PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
add_library(flaky_disk MODULE flaky_disk.cpp)
set_target_properties(flaky_disk PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})

# From version 15 on, clang++ finds padding in another way.
foreach(version 14 19)
  find_program(CLANG_${version} clang++-${version})
  if(CLANG_${version})
    set(padded ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/padded-${version})
    add_custom_command(OUTPUT ${padded}
      COMMAND ${CLANG_${version}} -std=c++20 -I${PROJECT_SOURCE_DIR}/include
              -Wno-deprecated-declarations
              ${CMAKE_CURRENT_SOURCE_DIR}/padded.cpp -o ${padded}
      DEPENDS padded.cpp ${PROJECT_SOURCE_DIR}/include/bellows/detail/padding.hpp)
    add_custom_target(padded_by_clang_${version} ALL DEPENDS ${padded})
  endif()
endforeach()

if(TARGET Bellows::fortran)
  add_executable(gambler gambler.f90)
  target_link_libraries(gambler Bellows::fortran)
  add_executable(labels labels.f90)
  target_link_libraries(labels Bellows::fortran)
  add_executable(listener listener.f90)
  target_link_libraries(listener Bellows::fortran)
  add_executable(logbook logbook.f90)
  target_link_libraries(logbook Bellows::fortran)
  if(NOT BELLOWS_SANITIZE)
    add_executable(logbook_static logbook.f90)
    target_link_libraries(logbook_static Bellows::fortran)
    # Only gfortran heeds this option, so it does the linking.
    target_link_options(logbook_static PRIVATE -static-libgfortran)
    set_target_properties(logbook_static PROPERTIES LINKER_LANGUAGE Fortran
                                                    Fortran_MODULE_DIRECTORY static_modules)
  endif()
  add_executable(saver saver.f90)
  target_link_libraries(saver Bellows::fortran)
  target_compile_options(saver PRIVATE -fopenmp)
  target_link_options(saver PRIVATE -fopenmp)
  add_executable(tour tour.f90)
  target_link_libraries(tour Bellows::fortran)
  target_compile_options(tour PRIVATE -fopenmp -fcheck=bounds)
  target_link_options(tour PRIVATE -fopenmp)
endif()

add_executable(foreigner foreigner.c)
target_compile_options(foreigner PRIVATE -fno-asynchronous-unwind-tables -fno-unwind-tables)
target_link_libraries(foreigner PRIVATE Bellows::bellows)

add_executable(lottery lottery/draw.cpp lottery/main.cpp)
target_link_libraries(lottery PRIVATE Bellows::bellows)
add_executable(echoes-c echoes.c)
target_compile_options(echoes-c PRIVATE -Wno-unused-parameter)
target_link_libraries(echoes-c PRIVATE Bellows::bellows)
if(TARGET Bellows::fortran)
  add_executable(echoes-fortran echoes.f90)
  target_link_libraries(echoes-fortran Bellows::fortran)
endif()
