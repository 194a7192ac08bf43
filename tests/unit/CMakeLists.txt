# One test program for each layer that has a folder here.
file(GLOB layers LIST_DIRECTORIES true RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} CONFIGURE_DEPENDS *)
foreach(layer ${layers})
  if(TARGET bellows_${layer})
    file(GLOB sources CONFIGURE_DEPENDS ${layer}/*.cpp)
    add_executable(${layer}_test ${sources})
    target_include_directories(${layer}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
    target_link_libraries(${layer}_test bellows_${layer} GTest::gmock GTest::gtest_main rapidcheck)
    add_test(NAME ${layer} COMMAND ${layer}_test)
  endif()
endforeach()

target_link_libraries(grid_test gauntlet_program plain_loops)
target_link_libraries(protocol_test gauntlet_program)

# Each public header must compile alone, with nothing but include/ on the path.
file(GLOB_RECURSE public_headers CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/include/*.hpp)
foreach(header ${public_headers})
  get_filename_component(name ${header} NAME_WE)
  file(CONFIGURE OUTPUT alone/${name}.cpp CONTENT "#include \"${header}\"\n")
  list(APPEND alone_sources ${CMAKE_CURRENT_BINARY_DIR}/alone/${name}.cpp)
endforeach()
add_library(headers_alone OBJECT ${alone_sources})
target_include_directories(headers_alone PRIVATE ${PROJECT_SOURCE_DIR}/include)
