find_package(fmt REQUIRED)
bellows_layer(base fmt::fmt boost_context xxhash z zstd)
# It calls the C library before the loader has set up the table for such calls.
set_source_files_properties(vectorise.cpp PROPERTIES COMPILE_OPTIONS -fno-plt)
