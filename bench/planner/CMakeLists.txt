add_executable(planner-bench planner_bench.cpp)
target_include_directories(planner-bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(planner-bench bellows_plan)
