find_package(prometheus-cpp REQUIRED)
find_package(spdlog REQUIRED)
bellows_layer(node bellows_grid bellows_store bellows_hdf5 bellows_protocol bellows_ledger
              prometheus-cpp::pull spdlog::spdlog elf dw seccomp ${CMAKE_DL_LIBS})

# Debian's GCC comes with libbacktrace, in a folder that other compilers and linters do not search.
# Without it, a crash's backtrace has addresses in place of lines.
execute_process(COMMAND ${CMAKE_CXX_COMPILER} -print-file-name=include/backtrace.h
                OUTPUT_VARIABLE backtrace_header OUTPUT_STRIP_TRAILING_WHITESPACE)
if(IS_ABSOLUTE ${backtrace_header})
  configure_file(${backtrace_header} ${PROJECT_BINARY_DIR}/generated/backtrace.h COPYONLY)
  set_source_files_properties(backtrace.cpp PROPERTIES COMPILE_DEFINITIONS BELLOWS_LIBBACKTRACE)
  target_link_libraries(bellows_node PUBLIC backtrace)
endif()

# What a program links. Contraction into fused multiply-adds would tie results to the processor.
add_library(bellows_program INTERFACE)
add_library(Bellows::bellows ALIAS bellows_program)
target_link_libraries(bellows_program INTERFACE bellows_node)
target_compile_features(bellows_program INTERFACE cxx_std_20)
target_compile_options(bellows_program INTERFACE $<$<NOT:$<CONFIG:Debug>>:-O3> -ffp-contract=off)
target_compile_definitions(bellows_program INTERFACE $<$<CONFIG:Debug>:BELLOWS_CHECK_BOUNDS=1>)
# See base/vectorise.cpp.
target_link_options(bellows_program INTERFACE LINKER:--wrap=__cpu_indicator_init)
# Every job keeps a copy of its program, and four fifths of that would be for backtraces.
target_link_options(bellows_program INTERFACE $<INSTALL_INTERFACE:LINKER:--compress-debug-sections=zlib>)
