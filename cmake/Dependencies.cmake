# An installed Bellows names the very files of the libraries that it was built with. So a program
# needs none of their development packages, and cannot pick up other versions. The layers' own
# target_link_libraries are the only list of them. These global properties are derived from it:
#
#   BELLOWS_LINK_FILES     the files' names, in the linker's order
#   BELLOWS_LINK_FOLDERS   where the shared ones are, unless the loader looks there anyway
#   BELLOWS_LINK_ARCHIVES  the paths of the static ones, which are installed with Bellows
#   BELLOWS_HEADER_FOLDERS their headers, for a program that calls one of them itself

# Only the folder that found a package can see its targets, so this runs at the end of each layer's.
function(bellows_note_dependencies layer)
  get_property(items TARGET ${layer} PROPERTY INTERFACE_LINK_LIBRARIES)
  bellows_note_libraries(${items})
  list(TRANSFORM items REPLACE "^.+$" "$<BUILD_INTERFACE:\\0>")
  list(TRANSFORM items REPLACE "^\\$<BUILD_INTERFACE:(.*)>$" "\\1" REGEX ":bellows_")
  set_property(TARGET ${layer} PROPERTY INTERFACE_LINK_LIBRARIES ${items})
endfunction()

function(bellows_note_libraries)
  foreach(item IN LISTS ARGN)
    string(REGEX REPLACE "^\\$<LINK_ONLY:(.*)>$" "\\1" item "${item}")
    string(REGEX REPLACE "^-l" "" item "${item}")
    if(item MATCHES "^(bellows_|::@|\\$<|-|$)" OR item MATCHES "(^|/lib)(m|dl|rt|pthread)(\\.a|\\.so)?$")
      continue() # Our own, no library, or a part of the C library.
    elseif(TARGET ${item})
      get_target_property(type ${item} TYPE)
      if(NOT type STREQUAL INTERFACE_LIBRARY)
        get_target_property(file ${item} LOCATION)
        bellows_note_file(${file})
      endif()
      get_property(headers TARGET ${item} PROPERTY INTERFACE_INCLUDE_DIRECTORIES)
      set_property(GLOBAL APPEND PROPERTY BELLOWS_HEADER_FOLDERS ${headers})
      get_property(further TARGET ${item} PROPERTY INTERFACE_LINK_LIBRARIES)
      bellows_note_libraries(${further})
    elseif(IS_ABSOLUTE ${item})
      bellows_note_file(${item})
    else()
      find_library(BELLOWS_LIB_${item} ${item} HINTS ${CMAKE_CXX_IMPLICIT_LINK_DIRECTORIES} REQUIRED)
      bellows_note_file(${BELLOWS_LIB_${item}})
    endif()
  endforeach()
endfunction()

function(bellows_note_file path)
  file(REAL_PATH ${path} path)
  cmake_path(GET path FILENAME name)
  cmake_path(GET path PARENT_PATH folder)
  if(name MATCHES "\\.a$")
    set_property(GLOBAL APPEND PROPERTY BELLOWS_LINK_ARCHIVES ${path})
  else()
    execute_process(COMMAND ${CMAKE_OBJDUMP} -p ${path} OUTPUT_VARIABLE headers)
    if(headers MATCHES "SONAME +([^\n]+)")
      set(name ${CMAKE_MATCH_1})
    endif()
    if(NOT folder MATCHES "^(/usr)?/lib(64|/${CMAKE_LIBRARY_ARCHITECTURE})?$")
      set_property(GLOBAL APPEND PROPERTY BELLOWS_LINK_FOLDERS ${folder})
    endif()
  endif()
  set_property(GLOBAL APPEND PROPERTY BELLOWS_LINK_FILES ${name})
endfunction()
