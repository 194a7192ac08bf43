#pragma once

#include <openssl/types.h>

// OpenSSL 3.0 runs AES-GCM on 128-bit vectors, which was two thirds of what the transport cost.
// Intel's Multi-Buffer library has the same cipher for 512-bit vectors, so OpenSSL is given that as
// a provider. The handshake and the records stay OpenSSL's, and the bytes on the wire are the same.
namespace bellows::net {

/// The property query that picks the wide cipher where there is one, and OpenSSL's own otherwise.
inline constexpr const char* kPreferWideCipher = "?provider=wide";

/// OpenSSL's own algorithms, and the wide cipher if this build and this processor have it. That
/// does only what TLS 1.3 asks of it, so it is kept from the other users of OpenSSL in the process.
OSSL_LIB_CTX* library_with_wide_cipher();

}  // namespace bellows::net
