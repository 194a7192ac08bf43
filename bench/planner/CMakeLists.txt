add_executable(planner-bench main.cpp even.cpp uneven.cpp large.cpp)
target_include_directories(planner-bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(planner-bench bellows_plan)
