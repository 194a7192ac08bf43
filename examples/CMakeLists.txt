foreach(example heat converge)
  add_executable(${example} ${example}.cpp)
  target_link_libraries(${example} Bellows::bellows)
endforeach()
