find_package(nlohmann_json REQUIRED)

add_library(bellows_stories STATIC director.cpp fleet.cpp meter.cpp story.cpp timesheet.cpp)
target_link_libraries(bellows_stories PUBLIC bellows_simulator nlohmann_json::nlohmann_json)

add_executable(bellows-story main.cpp)
target_link_libraries(bellows-story bellows_stories)

add_executable(scale_test regrow_test.cpp scale_test.cpp stream_test.cpp)
target_link_libraries(scale_test bellows_stories GTest::gtest_main)
add_each_test(scale_test scale LABELS slow COST 200)

add_executable(estimate_test estimate_test.cpp)
target_link_libraries(estimate_test bellows_stories GTest::gtest_main)
add_each_test(estimate_test estimate LABELS slow COST 100)
