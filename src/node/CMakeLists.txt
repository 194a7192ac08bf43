find_package(prometheus-cpp REQUIRED)
find_package(spdlog REQUIRED)
bellows_layer(node bellows_grid bellows_store bellows_hdf5 bellows_protocol bellows_ledger
              prometheus-cpp::pull spdlog::spdlog backtrace ${CMAKE_DL_LIBS})

# libbacktrace comes with GCC, whose own folder of headers other compilers and linters do not search.
execute_process(COMMAND g++ -print-file-name=include/backtrace.h
                OUTPUT_VARIABLE backtrace_header OUTPUT_STRIP_TRAILING_WHITESPACE)
configure_file(${backtrace_header} ${PROJECT_BINARY_DIR}/generated/backtrace.h COPYONLY)

# What a program links. Contraction into fused multiply-adds would tie results to the processor.
add_library(bellows_program INTERFACE)
add_library(Bellows::bellows ALIAS bellows_program)
target_link_libraries(bellows_program INTERFACE bellows_node)
target_compile_options(bellows_program INTERFACE $<$<NOT:$<CONFIG:Debug>>:-O3> -ffp-contract=off)
target_compile_definitions(bellows_program INTERFACE $<$<CONFIG:Debug>:BELLOWS_CHECK_BOUNDS=1>)
# See base/vectorise.cpp.
target_link_options(bellows_program INTERFACE LINKER:--wrap=__cpu_indicator_init)
