#include "net/wide_cipher.hpp"

#ifndef BELLOWS_WIDE_CIPHER

OSSL_LIB_CTX* bellows::net::library_with_wide_cipher() {
  return nullptr;
}

#else

#include <intel-ipsec-mb.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/params.h>
#include <openssl/provider.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <new>

#include "base/check.hpp"

// The library exports these but declares only their narrower twins. Its own way to choose among
// them would link 12 MB of other ciphers into every program.
extern "C" {
decltype(aes_gcm_pre_128_sse) aes_gcm_pre_128_vaes_avx512;
decltype(aes_gcm_init_128_sse) aes_gcm_init_128_vaes_avx512;
decltype(aes_gcm_enc_128_update_sse) aes_gcm_enc_128_update_vaes_avx512;
decltype(aes_gcm_dec_128_update_sse) aes_gcm_dec_128_update_vaes_avx512;
decltype(aes_gcm_enc_128_finalize_sse) aes_gcm_enc_128_finalize_vaes_avx512;
decltype(aes_gcm_dec_128_finalize_sse) aes_gcm_dec_128_finalize_vaes_avx512;
}

namespace bellows::net {
namespace {

constexpr std::size_t kKeyBytes = 16;
constexpr std::size_t kNonceBytes = 12;
constexpr std::size_t kTagBytes = 16;

/// One direction of one connection. A record is a nonce, a header, text and a tag, in that order,
/// and a call out of turn fails. So no record can be sealed with the last one's nonce.
struct Cipher {
  enum class Awaits : std::uint8_t { kNonce, kHeader, kText };

  alignas(64) gcm_key_data key{};
  gcm_context_data record{};
  std::array<std::uint8_t, kNonceBytes> nonce{};
  std::array<std::uint8_t, kTagBytes> tag{};  ///< The one just made, or the one to check.
  Awaits awaits = Awaits::kNonce;
  bool has_key = false;
  bool has_tag = false;
  bool seals = false;
};

Cipher* create(void* /*provider*/) {
  return new (std::nothrow) Cipher;
}

void destroy(Cipher* cipher) {
  OPENSSL_cleanse(cipher, sizeof *cipher);
  delete cipher;
}

int set_parameters(Cipher* cipher, const OSSL_PARAM* given) {
  std::size_t nonce_bytes = kNonceBytes;
  if (const auto* length = OSSL_PARAM_locate_const(given, OSSL_CIPHER_PARAM_AEAD_IVLEN)) {
    if (OSSL_PARAM_get_size_t(length, &nonce_bytes) != 1 || nonce_bytes != kNonceBytes) return 0;
  }
  if (const auto* tag = OSSL_PARAM_locate_const(given, OSSL_CIPHER_PARAM_AEAD_TAG)) {
    if (cipher->seals || tag->data == nullptr || tag->data_size != kTagBytes) return 0;
    std::copy_n(static_cast<const std::uint8_t*>(tag->data), kTagBytes, cipher->tag.begin());
    cipher->has_tag = true;
  }
  return 1;
}

bool answer(OSSL_PARAM* wanted, const char* name, std::size_t value) {
  OSSL_PARAM* found = OSSL_PARAM_locate(wanted, name);
  return found == nullptr || OSSL_PARAM_set_size_t(found, value) == 1;
}

int describe(OSSL_PARAM* wanted) {
  return answer(wanted, OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE) &&
         answer(wanted, OSSL_CIPHER_PARAM_AEAD, 1) &&
         answer(wanted, OSSL_CIPHER_PARAM_CUSTOM_IV, 1) &&
         answer(wanted, OSSL_CIPHER_PARAM_BLOCK_SIZE, 1) &&
         answer(wanted, OSSL_CIPHER_PARAM_KEYLEN, kKeyBytes) &&
         answer(wanted, OSSL_CIPHER_PARAM_IVLEN, kNonceBytes);
}

int get_parameters(Cipher* cipher, OSSL_PARAM* wanted) {
  OSSL_PARAM* tag = OSSL_PARAM_locate(wanted, OSSL_CIPHER_PARAM_AEAD_TAG);
  if (tag == nullptr) return describe(wanted);
  return cipher->seals && cipher->has_tag &&
         OSSL_PARAM_set_octet_string(tag, cipher->tag.data(), kTagBytes) == 1;
}

template <bool kSeals>
int begin(Cipher* cipher, const std::uint8_t* key, std::size_t key_bytes, const std::uint8_t* nonce,
          std::size_t nonce_bytes, const OSSL_PARAM* given) {
  if (key != nullptr && key_bytes != kKeyBytes) return 0;
  if (nonce != nullptr && nonce_bytes != kNonceBytes) return 0;
  if (key != nullptr) aes_gcm_pre_128_vaes_avx512(key, &cipher->key);
  if (nonce != nullptr) std::copy_n(nonce, kNonceBytes, cipher->nonce.begin());
  cipher->awaits = nonce != nullptr ? Cipher::Awaits::kHeader : Cipher::Awaits::kNonce;
  cipher->has_key = cipher->has_key || key != nullptr;
  cipher->has_tag = false;
  cipher->seals = kSeals;
  return set_parameters(cipher, given);
}

/// The header is given with no `out`.
int update(Cipher* cipher, std::uint8_t* out, std::size_t* written, std::size_t room,
           const std::uint8_t* in, std::size_t size) {
  if (out == nullptr) {
    if (cipher->awaits != Cipher::Awaits::kHeader || !cipher->has_key) return 0;
    aes_gcm_init_128_vaes_avx512(&cipher->key, &cipher->record, cipher->nonce.data(), in, size);
    cipher->awaits = Cipher::Awaits::kText;
  } else {
    if (cipher->awaits != Cipher::Awaits::kText || room < size) return 0;
    (cipher->seals ? aes_gcm_enc_128_update_vaes_avx512 : aes_gcm_dec_128_update_vaes_avx512)(
        &cipher->key, &cipher->record, out, in, size);
  }
  *written = size;
  return 1;
}

int finish(Cipher* cipher, std::uint8_t* /*out*/, std::size_t* written, std::size_t /*room*/) {
  if (cipher->awaits != Cipher::Awaits::kText) return 0;
  cipher->awaits = Cipher::Awaits::kNonce;
  *written = 0;
  if (cipher->seals) {
    aes_gcm_enc_128_finalize_vaes_avx512(&cipher->key, &cipher->record, cipher->tag.data(),
                                         kTagBytes);
    cipher->has_tag = true;
    return 1;
  }
  std::array<std::uint8_t, kTagBytes> tag{};
  aes_gcm_dec_128_finalize_vaes_avx512(&cipher->key, &cipher->record, tag.data(), kTagBytes);
  return cipher->has_tag && CRYPTO_memcmp(tag.data(), cipher->tag.data(), kTagBytes) == 0;
}

template <class Function>
OSSL_DISPATCH entry(int id, Function* function) {
  return {id, reinterpret_cast<void (*)()>(function)};
}

const OSSL_ALGORITHM* list_algorithms(void* /*provider*/, int operation, int* no_store) {
  static const OSSL_DISPATCH kFunctions[] = {entry(OSSL_FUNC_CIPHER_NEWCTX, create),
                                             entry(OSSL_FUNC_CIPHER_FREECTX, destroy),
                                             entry(OSSL_FUNC_CIPHER_ENCRYPT_INIT, begin<true>),
                                             entry(OSSL_FUNC_CIPHER_DECRYPT_INIT, begin<false>),
                                             entry(OSSL_FUNC_CIPHER_UPDATE, update),
                                             entry(OSSL_FUNC_CIPHER_FINAL, finish),
                                             entry(OSSL_FUNC_CIPHER_GET_PARAMS, describe),
                                             entry(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, get_parameters),
                                             entry(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, set_parameters),
                                             {}};
  static const OSSL_ALGORITHM kCiphers[] = {
      {"AES-128-GCM:id-aes128-GCM", "provider=wide", kFunctions, nullptr}, {}};
  *no_store = 0;
  return operation == OSSL_OP_CIPHER ? kCiphers : nullptr;
}

int start_provider(const OSSL_CORE_HANDLE*, const OSSL_DISPATCH*, const OSSL_DISPATCH** out,
                   void** provider) {
  static const OSSL_DISPATCH kFunctions[] = {
      entry(OSSL_FUNC_PROVIDER_QUERY_OPERATION, list_algorithms), {}};
  *out = kFunctions;
  *provider = nullptr;
  return 1;
}

}  // namespace

OSSL_LIB_CTX* library_with_wide_cipher() {
  static OSSL_LIB_CTX* const library = []() -> OSSL_LIB_CTX* {
    const bool is_wide = __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512vl") &&
                         __builtin_cpu_supports("vaes") && __builtin_cpu_supports("vpclmulqdq");
    // A site that demands certified cryptography must get it.
    if (!is_wide || EVP_default_properties_is_fips_enabled(nullptr) == 1) return nullptr;
    OSSL_LIB_CTX* made = OSSL_LIB_CTX_new();
    BELLOWS_CHECK(made != nullptr && OSSL_PROVIDER_load(made, "default") != nullptr &&
                  OSSL_PROVIDER_add_builtin(made, "wide", start_provider) == 1 &&
                  OSSL_PROVIDER_load(made, "wide") != nullptr);
    return made;
  }();
  return library;
}

}  // namespace bellows::net

#endif
