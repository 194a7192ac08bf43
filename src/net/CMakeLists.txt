find_package(OpenSSL 3 REQUIRED)
find_package(Threads REQUIRED)

# OpenSSL 3.0 lacks the wide AES instructions, and this library has them. Debian has it for amd64.
if(OPENSSL_VERSION VERSION_LESS 3.1)
  find_library(BELLOWS_IPSEC_MB IPSec_MB)
  find_path(BELLOWS_IPSEC_MB_HEADERS intel-ipsec-mb.h)
endif()
if(BELLOWS_IPSEC_MB AND BELLOWS_IPSEC_MB_HEADERS)
  set(ipsec_mb ${BELLOWS_IPSEC_MB})
  set_source_files_properties(gcm.cpp PROPERTIES COMPILE_DEFINITIONS BELLOWS_HAS_IPSEC_MB)
  include_directories(${BELLOWS_IPSEC_MB_HEADERS})
endif()
bellows_layer(net bellows_wire OpenSSL::SSL ${ipsec_mb} Threads::Threads)

# Asio 1.22 otherwise chooses its allocator by the order of a file's includes, and frees with one
# what it took from the other.
target_compile_definitions(bellows_net PUBLIC $<BUILD_INTERFACE:ASIO_DISABLE_STD_ALIGNED_ALLOC>)
