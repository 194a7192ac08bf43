# Without main(), so that unit tests and the simulator can run the program too.
add_library(gauntlet_program STATIC gauntlet.cpp)
target_include_directories(gauntlet_program PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(gauntlet_program PUBLIC bellows_grid)

add_executable(gauntlet gauntlet_main.cpp)
target_link_libraries(gauntlet gauntlet_program Bellows::bellows)

add_executable(ballast ballast.cpp)
target_link_libraries(ballast PRIVATE Bellows::bellows)

add_executable(orchard orchard.cpp)
target_link_libraries(orchard PRIVATE Bellows::bellows)
