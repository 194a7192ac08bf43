foreach(example heat converge)
  add_executable(${example} ${example}.cpp)
  target_link_libraries(${example} Bellows::bellows)
endforeach()

add_executable(ported ported/main.cpp ported/diffuse.c)
target_link_libraries(ported Bellows::bellows)
