#pragma once

#include <openssl/pem.h>

#include <string_view>

#include "net/openssl.hpp"

namespace bellows::net {

using Key = Owned<EVP_PKEY, EVP_PKEY_free>;
using Certificate = Owned<X509, X509_free>;

/// Null if the text holds none.
inline Key parse_key(std::string_view pem) {
  const Owned<BIO, BIO_free> text(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())));
  return Key(text ? PEM_read_bio_PrivateKey(text.get(), nullptr, nullptr, nullptr) : nullptr);
}

/// Null if the text holds none.
inline Certificate parse_certificate(std::string_view pem) {
  const Owned<BIO, BIO_free> text(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())));
  return Certificate(text ? PEM_read_bio_X509(text.get(), nullptr, nullptr, nullptr) : nullptr);
}

}  // namespace bellows::net
