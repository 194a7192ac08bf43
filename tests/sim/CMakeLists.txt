find_package(CLI11 REQUIRED)
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "/main.cpp$")
add_library(bellows_simulator STATIC ${sources})
target_include_directories(bellows_simulator PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(bellows_simulator PUBLIC bellows_protocol)
add_executable(bellows-sim main.cpp)
target_link_libraries(bellows-sim bellows_simulator CLI11::CLI11)
target_compile_definitions(bellows-sim
                           PRIVATE BELLOWS_KNOWN_FAILURES="${CMAKE_CURRENT_SOURCE_DIR}/known-failures.txt")

# Campaigns run side by side, and under ASan each worker takes hundreds of megabytes.
# These seeds were chosen before there were channels. Those with long stretches have them anyway.
set(sim bellows-sim --jobs 6 --no-channels)

# A sanitizer makes each seed about ten times as slow.
if(BELLOWS_SANITIZE)
  set(last_seed 500)
else()
  set(last_seed 10000)
endif()
add_test(NAME sim COMMAND ${sim} --seeds 1..${last_seed} --coverage --known mixed)
add_test(NAME sim_regressions
         COMMAND ${sim} --known mixed --seeds-from ${CMAKE_CURRENT_SOURCE_DIR}/regressions.txt)
set_tests_properties(sim PROPERTIES TIMEOUT 3600)
foreach(weather calm newcomers storm)
  add_test(NAME sim_regressions_${weather}
           COMMAND ${sim} --weather ${weather} --known ${weather}
                   --seeds-from ${CMAKE_CURRENT_SOURCE_DIR}/regressions-${weather}.txt)
endforeach()
set(other_mixes ${CMAKE_CURRENT_SOURCE_DIR}/regressions-other-mixes.txt)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${other_mixes})
file(STRINGS ${other_mixes} lines REGEX "^--")
foreach(line IN LISTS lines)
  string(REGEX MATCH "^(.*): (.*)$" line "${line}")
  separate_arguments(options UNIX_COMMAND "${CMAKE_MATCH_1}")
  separate_arguments(seeds UNIX_COMMAND "${CMAKE_MATCH_2}")
  string(MAKE_C_IDENTIFIER "${options}" mix)
  string(REGEX REPLACE "_+" "_" mix "${mix}")
  foreach(seed IN LISTS seeds)
    add_test(NAME sim${mix}_${seed} COMMAND ${sim} --seed ${seed} ${options})
  endforeach()
endforeach()
add_test(NAME sim_failing_disk COMMAND ${sim} --seeds 11000..11500 --weather storm --failing-disk)
add_test(NAME sim_regressions_failing_disk
         COMMAND ${sim} --weather storm --followed --failing-disk
                 --seeds-from ${CMAKE_CURRENT_SOURCE_DIR}/regressions-failing-disk.txt)
add_test(NAME sim_sick_nodes COMMAND ${sim} --seeds 1..1000 --weather rough --sick-nodes)
add_test(NAME sim_slow_store COMMAND ${sim} --seeds 1001..2100 --weather storm --slow-store --nodes 6)
add_test(NAME sim_stream COMMAND ${sim} --seeds 1..500 --stream)
add_test(NAME sim_deep_drains COMMAND ${sim} --seeds 1..500 --deep-drains --weather storm --last-copy)
add_test(NAME sim_slow_links
         COMMAND ${sim} --seeds 1..600 --deep-drains --slow-links --weather storm --last-copy
                 --known=--no-channels,--deep-drains,--slow-links,--weather=storm,--last-copy)
add_test(NAME sim_wrong_node COMMAND ${sim} --seeds 1..500 --wrong-node)
add_test(NAME sim_short_steps COMMAND ${sim} --seeds 1..300 --short-steps)
add_test(NAME sim_regressions_short_steps
         COMMAND ${sim} --short-steps
                 --seeds-from ${CMAKE_CURRENT_SOURCE_DIR}/regressions-short-steps.txt)
add_test(NAME sim_channels COMMAND ${sim} --seeds 1..1000 --channels)
add_test(NAME sim_open_orders COMMAND ${sim} --seeds 1..300 --open-orders)
add_test(NAME sim_open_orders_snapshots COMMAND ${sim} --seeds 301..400 --open-orders --snapshots --sick-nodes)
add_test(NAME sim_open_orders_long_iterations COMMAND ${sim} --seeds 1..60 --open-orders --long-iterations)
add_test(NAME sim_skewing COMMAND ${sim} --seeds 1..150 --skewing)
add_test(NAME sim_members COMMAND ${sim} --seeds 1..600 --members)
add_test(NAME sim_members_skewing COMMAND ${sim} --seeds 1..100 --members --skewing)
add_test(NAME sim_members_snapshots COMMAND ${sim} --seeds 1..200 --members --snapshots --frames)
add_test(NAME sim_frames COMMAND ${sim} --seeds 1..500 --frames --snapshots)
add_test(NAME sim_long_iterations COMMAND ${sim} --seeds 1..500 --long-iterations --weather storm)
add_test(NAME sim_snapshots COMMAND ${sim} --seeds 1..1000 --snapshots)
# A snapshot is begun while the history cannot be read.
add_test(NAME sim_snapshot_reported_once
         COMMAND ${sim} --seed 26038 --weather storm --snapshots --sick-nodes --failing-disk)
add_test(NAME sim_followed COMMAND ${sim} --seeds 1..500 --weather storm --followed)
# Each of these hangs if a leaver goes before its last faces have arrived.
foreach(seed 254 404 441)
  add_test(NAME sim_late_faces_${seed}
           COMMAND ${sim} --seed ${seed} --weather calm --nodes 9 --late-faces 0.05)
endforeach()
add_test(NAME sim_last_copy
         COMMAND ${sim} --seeds 1..300 --weather rough --last-copy --refusals --lasting-full-disk)
add_test(NAME sim_last_copy_sick COMMAND ${sim} --seeds 1..100 --weather rough --last-copy --lasting-sickness)
# The first needs the copy of a node that hangs. In the second, a coordinator that nobody can succeed
# has to publish a checkpoint once its mount has healed.
foreach(seed 300301 300641)
  add_test(NAME sim_last_copy_${seed}
           COMMAND ${sim} --seed ${seed} --last-copy --weather storm --refusals --lasting-full-disk --sick-nodes)
endforeach()

# Fresh seeds that once failed. See journal/fresh-seeds.md.
add_test(NAME sim_fresh_700038038
         COMMAND ${sim} --seed 700038038)
add_test(NAME sim_fresh_704002073
         COMMAND ${sim} --weather=storm --last-copy --seed 704002073)
add_test(NAME sim_fresh_705001935
         COMMAND ${sim} --weather=rough --sick-nodes --seed 705001935)
add_test(NAME sim_fresh_706000977
         COMMAND ${sim} --weather=storm --slow-store --nodes=6 --seed 706000977)
add_test(NAME sim_fresh_711007274
         COMMAND ${sim} --weather=rough --last-copy --refusals --lasting-full-disk --seed 711007274)
add_test(NAME sim_fresh_700052654 COMMAND ${sim} --seed 700052654)
add_test(NAME sim_fresh_800001122 COMMAND ${sim} --last-copy --seed 800001122)
add_test(NAME sim_fresh_1000500780 COMMAND ${sim} --last-copy --seed 1000500780)
add_test(NAME sim_fresh_710000760 COMMAND ${sim} --short-steps --seed 710000760)
add_test(NAME sim_fresh_800130003
         COMMAND ${sim} --weather=rough --last-copy --refusals --lasting-full-disk --seed 800130003)
add_test(NAME sim_fresh_800101673 COMMAND ${sim} --last-copy --seed 800101673)
add_test(NAME sim_fresh_1000621030 COMMAND ${sim} --weather=storm --last-copy --seed 1000621030)
add_test(NAME sim_fresh_1000720383 COMMAND ${sim} --weather=storm --last-copy --seed 1000720383)
add_test(NAME sim_fresh_1000701423 COMMAND ${sim} --last-copy --seed 1000701423)
add_test(NAME sim_frames_5072 COMMAND ${sim} --frames --weather=storm --nodes=2 --seed 5072)
