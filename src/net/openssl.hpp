#pragma once

#include <openssl/err.h>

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

}  // namespace bellows::net
