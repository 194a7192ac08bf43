find_package(OpenSSL 3 REQUIRED)
find_package(Threads REQUIRED)
bellows_layer(net bellows_wire OpenSSL::SSL Threads::Threads)

# Asio 1.22 otherwise chooses its allocator by the order of a file's includes, and frees with one
# what it took from the other.
target_compile_definitions(bellows_net PUBLIC $<BUILD_INTERFACE:ASIO_DISABLE_STD_ALIGNED_ALLOC>)
