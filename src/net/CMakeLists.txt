find_package(OpenSSL 3 REQUIRED)
find_package(Threads REQUIRED)
bellows_layer(net bellows_wire OpenSSL::SSL Threads::Threads)

# Asio 1.22 otherwise chooses its allocator by the order of a file's includes, and frees with one
# what it took from the other.
target_compile_definitions(bellows_net PUBLIC $<BUILD_INTERFACE:ASIO_DISABLE_STD_ALIGNED_ALLOC>)

# See wide_cipher.hpp. Later versions of OpenSSL need no such help.
find_library(IPSEC_MB libIPSec_MB.a)
if(IPSEC_MB AND OPENSSL_VERSION VERSION_LESS 3.1)
  include(CheckLibraryExists)
  check_library_exists(${IPSEC_MB} aes_gcm_init_128_vaes_avx512 "" HAS_WIDE_CIPHER)
endif()
if(HAS_WIDE_CIPHER)
  target_link_libraries(bellows_net PRIVATE ${IPSEC_MB})
  set_source_files_properties(wide_cipher.cpp PROPERTIES COMPILE_DEFINITIONS BELLOWS_WIDE_CIPHER)
endif()
