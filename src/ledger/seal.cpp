#include "ledger/seal.hpp"

#include <openssl/evp.h>
#include <openssl/rand.h>

#include "base/check.hpp"
#include "net/openssl.hpp"

// AES-256-GCM, with the stamp as associated data. The form is nonce, cipher text, tag.
namespace bellows::ledger {
namespace {

constexpr std::size_t kNonceBytes = 12;
constexpr std::size_t kTagBytes = 16;

using Cipher = net::Owned<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free>;
enum class Direction : bool { kOpen, kClose };

const unsigned char* bytes_of(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

/// Does all but deal with the tag. `out` takes as many bytes as `in` has.
Cipher transform(Direction direction, const net::Secret& key, std::string_view nonce,
                 std::string_view stamp, std::string_view in, char* out) {
  Cipher cipher(EVP_CIPHER_CTX_new());
  const auto update = [&](std::string_view from, char* to) {
    int size = 0;
    return from.empty() ||
           EVP_CipherUpdate(cipher.get(), reinterpret_cast<unsigned char*>(to), &size,
                            bytes_of(from), static_cast<int>(from.size())) == 1;
  };
  const bool is_done = cipher &&
                       EVP_CipherInit_ex(cipher.get(), EVP_aes_256_gcm(), nullptr, key.data(),
                                         bytes_of(nonce), static_cast<int>(direction)) == 1 &&
                       update(stamp, nullptr) && update(in, out);
  BELLOWS_CHECK(is_done);
  return cipher;
}

bool finish(const Cipher& cipher) {
  unsigned char nothing = 0;  // GCM holds no bytes back.
  int size = 0;
  return EVP_CipherFinal_ex(cipher.get(), &nothing, &size) == 1;
}

}  // namespace

Seal::Seal(const net::Credentials& credentials, const std::string& job_id)
    : key_(net::derive_secret(credentials, "ledger of " + job_id)) {}

Bytes Seal::close(std::string_view stamp, std::string_view value) const {
  Bytes sealed(kNonceBytes + value.size() + kTagBytes, '\0');
  const bool has_nonce =
      RAND_bytes(reinterpret_cast<unsigned char*>(sealed.data()), kNonceBytes) == 1;
  char* const text = sealed.data() + kNonceBytes;
  const Cipher cipher = transform(Direction::kClose, key_, sealed, stamp, value, text);
  const bool is_sealed =
      has_nonce && finish(cipher) &&
      EVP_CIPHER_CTX_ctrl(cipher.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, text + value.size()) == 1;
  BELLOWS_CHECK(is_sealed);
  return sealed;
}

std::optional<Bytes> Seal::open(std::string_view stamp, std::string_view sealed) const {
  if (sealed.size() < kNonceBytes + kTagBytes) return std::nullopt;
  Bytes value(sealed.size() - kNonceBytes - kTagBytes, '\0');
  Bytes tag(sealed.substr(kNonceBytes + value.size()));
  const Cipher cipher = transform(Direction::kOpen, key_, sealed, stamp,
                                  sealed.substr(kNonceBytes, value.size()), value.data());
  if (EVP_CIPHER_CTX_ctrl(cipher.get(), EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag.data()) != 1 ||
      !finish(cipher)) {
    return std::nullopt;
  }
  return value;
}

}  // namespace bellows::ledger
