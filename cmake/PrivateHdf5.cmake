# A script. It writes OUTPUT, which stands in for each of HDF5's symbols that ARCHIVE uses, and
# names the LIBRARY that has them. See src/bindings/main.cpp.
execute_process(COMMAND ${NM} --undefined-only ${ARCHIVE} OUTPUT_VARIABLE undefined
                COMMAND_ERROR_IS_FATAL ANY)
execute_process(COMMAND ${OBJDUMP} -p ${LIBRARY} OUTPUT_VARIABLE headers COMMAND_ERROR_IS_FATAL ANY)
string(REGEX MATCH "SONAME +([^\n]+)" soname "${headers}")
set(text "#define HIDDEN __attribute__((visibility(\"hidden\")))\n")
string(APPEND text "HIDDEN const char bellows_hdf5_file[] = \"${CMAKE_MATCH_1}\";\n")

string(REGEX MATCHALL " U H5[A-Za-z0-9_]*" names "${undefined}")
list(TRANSFORM names REPLACE "^ U " "")
list(REMOVE_DUPLICATES names)
list(REMOVE_ITEM names H5open)
foreach(name IN LISTS names)
  if(name MATCHES "_g$") # A variable, which holds the number of a type or a class.
    string(APPEND text "HIDDEN void* ${name};\n")
    string(APPEND variables "  {\"${name}\", &${name}},\n")
  else()
    string(APPEND text "HIDDEN void* real_${name};\n__asm__(\".pushsection .text; .globl ${name};"
           " .hidden ${name}; ${name}: jmp *real_${name}(%rip); .popsection\");\n")
    string(APPEND functions "  {\"${name}\", &real_${name}},\n")
  endif()
endforeach()
string(APPEND text "struct Symbol { const char* name; void** place; };\n"
       "HIDDEN const struct Symbol bellows_hdf5_functions[] = {\n${functions}  {0, 0}};\n"
       "HIDDEN const struct Symbol bellows_hdf5_variables[] = {\n${variables}  {0, 0}};\n")
file(WRITE ${OUTPUT} "${text}")
