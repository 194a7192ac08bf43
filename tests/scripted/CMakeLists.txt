file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(scripted_test ${sources})
target_link_libraries(scripted_test bellows_simulator GTest::gmock_main)
add_each_test(scripted_test scripted)
