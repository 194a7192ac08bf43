include(${CMAKE_CURRENT_LIST_DIR}/Dependencies.cmake)

# bellows_layer(NAME [LIBRARY...]) builds the folder's sources into the library bellows_NAME.
function(bellows_layer name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  add_library(bellows_${name} STATIC ${sources})
  target_include_directories(bellows_${name} PUBLIC
    $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src> $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
  target_link_libraries(bellows_${name} PUBLIC ${ARGN})
  set_property(GLOBAL APPEND PROPERTY BELLOWS_LAYER_TARGETS bellows_${name})
  if(NOT name STREQUAL cli)
    # So that the shared library can be made of the same objects.
    target_compile_options(bellows_${name} PRIVATE -fPIC -fno-semantic-interposition)
    cmake_language(EVAL CODE "cmake_language(DEFER CALL bellows_note_dependencies bellows_${name})")
  endif()
endfunction()
