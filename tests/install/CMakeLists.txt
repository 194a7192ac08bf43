foreach(test install fetch package)
  add_test(NAME ${test} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/${test}_test.sh ${PROJECT_BINARY_DIR})
  set_tests_properties(${test} PROPERTIES LABELS slow)
endforeach()
