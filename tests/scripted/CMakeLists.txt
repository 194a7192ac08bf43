file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(scripted_test ${sources})
target_link_libraries(scripted_test bellows_simulator GTest::gmock_main)
# These take 10 to 50 s each, and several times that under a sanitizer.
string(JOIN : long *.SavesGoOnThoughOneSuspensionFails* *.SuspensionsThatFailOneAfterAnother*
       *.ASurvivorThatFallsBehindInADrainsSave* *.SeedsThatCostMuchToMove*
       *.ALeaverGoesOnTimeThoughOutputHoldsSavesUp* */ManyEvents.* */LargeRecovery.*)
add_each_test(scripted_test scripted COST 50 TEST_FILTER ${long})
add_each_test(scripted_test scripted TEST_FILTER -${long})
