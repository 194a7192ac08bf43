# Joins the files in page/ into one string, in the generated header cli/report/page.hpp.
function(read_page_files variable)
  set(joined "")
  foreach(name IN LISTS ARGN)
    set(path ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/page/${name})
    set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${path})
    file(READ ${path} text)
    string(APPEND joined "${text}")
  endforeach()
  set(${variable} "${joined}" PARENT_SCOPE)
endfunction()

read_page_files(STYLE style.css)
read_page_files(SCRIPT text.js data.js charts.js series.js layouts.js page.js)
read_page_files(PAGE page.html)
string(CONFIGURE "${PAGE}" PAGE @ONLY)
file(CONFIGURE OUTPUT generated/cli/report/page.hpp @ONLY CONTENT [[
#pragma once
#include <string_view>
namespace bellows::cli::report {
inline constexpr std::string_view kPage = R"PAGE(@PAGE@)PAGE";
}
]])
target_include_directories(bellows_cli PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/generated)
