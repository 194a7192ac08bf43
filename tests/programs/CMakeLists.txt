# Without main(), so that unit tests and the simulator can run the program too.
add_library(gauntlet_program STATIC gauntlet.cpp)
target_include_directories(gauntlet_program PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(gauntlet_program PUBLIC bellows_grid)

add_executable(gauntlet gauntlet_main.cpp)
target_link_libraries(gauntlet gauntlet_program Bellows::bellows)

foreach(program ballast glacier highway orchard survey)
  add_executable(${program} ${program}.cpp)
  target_link_libraries(${program} PRIVATE Bellows::bellows)
endforeach()

add_library(wrong_clock MODULE wrong_clock.cpp)
set_target_properties(wrong_clock PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
