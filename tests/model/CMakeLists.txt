function(check_model name expected)
  list(TRANSFORM ARGN PREPEND -D)
  add_test(NAME model_${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check.sh ${expected} ${ARGN})
  set_tests_properties(model_${name} PROPERTIES LABELS "model;slow")
  # A planted bug is found sooner than an optimiser would finish.
  if(NOT expected STREQUAL kept)
    set_tests_properties(model_${name} PROPERTIES ENVIRONMENT OPTIMISE=-O0)
  endif()
endfunction()

check_model(loss kept ELECTIONS=0)
check_model(deposed kept LOSSES=0)
check_model(loss_and_deposed kept LAST_STEP=1)
check_model(two_tiles kept TILES=2 ELECTIONS=0 LAST_STEP=1)

check_model(steering kept STEERING=1 ELECTIONS=0)

check_model(reaches_the_end witness WITNESS LAST_STEP=1)
check_model(early_release releases BUG_EARLY_RELEASE ELECTIONS=0 LOSSES=0)
check_model(saved_with_one_copy saves BUG_SAVED_WITH_ONE_COPY ELECTIONS=0 LOSSES=0)
check_model(early_commit tiles BUG_EARLY_COMMIT ELECTIONS=0 LOSSES=0)
check_model(swap_without_compare layouts BUG_SWAP_WITHOUT_COMPARE SAFETY_ONLY LAST_STEP=1)
check_model(old_orders_obeyed tiles BUG_OLD_ORDERS_OBEYED LOSSES=0)
check_model(stands_until_a_commit progress BUG_STANDS_UNTIL_A_COMMIT STEERING=1 ELECTIONS=0)
