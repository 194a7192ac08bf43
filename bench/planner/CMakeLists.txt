add_executable(planner_bench planner_bench.cpp)
target_include_directories(planner_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(planner_bench bellows_plan)
