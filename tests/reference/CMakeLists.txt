add_library(plain_loops STATIC examples.cpp gauntlet.cpp)
target_include_directories(plain_loops PUBLIC ${PROJECT_SOURCE_DIR}/tests)

add_executable(reference main.cpp)
target_link_libraries(reference plain_loops)
