#pragma once

#include <openssl/err.h>
#include <openssl/sslerr.h>

#include <memory>
#include <string>

namespace bellows::net {

template <auto Free>
struct FreeWith {
  template <class T>
  void operator()(T* object) const {
    Free(object);
  }
};

/// An OpenSSL object, with the function that frees it.
template <class T, auto Free>
using Owned = std::unique_ptr<T, FreeWith<Free>>;

/// The cause of this thread's last OpenSSL failure, which is then forgotten.
inline std::string take_openssl_error() {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "no reason given";
}

/// Whether the last failure came from a want of memory, or the like, at either end. That says
/// nothing of who the other end is.
inline bool is_internal_openssl_error() {
  const unsigned long first = ERR_peek_error();
  const unsigned long last = ERR_peek_last_error();
  return first == 0 || ERR_FATAL_ERROR(first) || ERR_FATAL_ERROR(last) ||
         ERR_GET_REASON(last) == SSL_R_TLSV1_ALERT_INTERNAL_ERROR;
}

}  // namespace bellows::net
