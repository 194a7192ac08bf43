#include "net/wide_cipher.hpp"

#include <gtest/gtest.h>
#include <openssl/evp.h>
#include <openssl/provider.h>

#include <cstdint>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "net/openssl.hpp"

namespace bellows::net {
namespace {

using Octets = std::vector<std::uint8_t>;
constexpr int kTagBytes = 16;

struct Record {
  Octets nonce;
  Octets header;
  Octets text;
  Octets tag = Octets(kTagBytes);
  bool operator==(const Record&) const = default;
};

/// One direction of a connection. It makes the calls that OpenSSL's TLS 1.3 does.
class Direction {
 public:
  Direction(const char* query, const Octets& key, bool seals)
      : cipher_(EVP_CIPHER_fetch(library_with_wide_cipher(), "AES-128-GCM", query)), seals_(seals) {
    EXPECT_EQ(EVP_CipherInit_ex(get(), cipher_.get(), nullptr, key.data(), nullptr, seals), 1);
  }

  std::string provider() const {
    return OSSL_PROVIDER_get0_name(EVP_CIPHER_get0_provider(cipher_.get()));
  }

  std::optional<Record> pass(Record record) {
    if (EVP_CipherInit_ex(get(), nullptr, nullptr, nullptr, record.nonce.data(), seals_) != 1) {
      return std::nullopt;
    }
    return pass_with_last_nonce(std::move(record));
  }

  std::optional<Record> pass_with_last_nonce(Record record) {
    auto& [nonce, header, text, tag] = record;
    int size = 0;
    const bool passed =
        (seals_ || EVP_CIPHER_CTX_ctrl(get(), EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag.data()) > 0) &&
        EVP_CipherUpdate(get(), nullptr, &size, header.data(), std::ssize(header)) > 0 &&
        EVP_CipherUpdate(get(), text.data(), &size, text.data(), std::ssize(text)) > 0 &&
        EVP_CipherFinal_ex(get(), text.data() + size, &size) > 0 &&
        (!seals_ || EVP_CIPHER_CTX_ctrl(get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag.data()) > 0);
    return passed ? std::optional(record) : std::nullopt;
  }

 private:
  EVP_CIPHER_CTX* get() const { return context_.get(); }

  Owned<EVP_CIPHER, EVP_CIPHER_free> cipher_;
  Owned<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context_{EVP_CIPHER_CTX_new()};
  bool seals_;
};

/// Where there is no wide cipher, these hold OpenSSL's own to the same.
class WideCipher : public ::testing::Test {
 protected:
  Octets noise(std::size_t size) {
    Octets octets(size);
    for (auto& octet : octets) octet = static_cast<std::uint8_t>(random_());
    return octets;
  }
  Record record_of(std::size_t size) { return {noise(12), noise(5), noise(size)}; }

  std::mt19937 random_{1};
  const Octets key_ = noise(16);
  Direction sealer_{kPreferWideCipher, key_, true};
  Direction opener_{kPreferWideCipher, key_, false};
};

TEST_F(WideCipher, IsChosenWhereItExists) {
  EXPECT_EQ(sealer_.provider(), library_with_wide_cipher() != nullptr ? "wide" : "default");
}

TEST_F(WideCipher, AgreesWithOpenSslsOwnAtEveryLength) {
  Direction own("provider=default", key_, true);
  for (std::size_t size = 1; size <= 16385; size += size < 2048 ? 1 : 59) {
    const Record plain = record_of(size);
    const auto sealed = sealer_.pass(plain);
    ASSERT_TRUE(sealed && sealed == own.pass(plain)) << size;
    const auto opened = opener_.pass(*sealed);
    ASSERT_TRUE(opened && opened->text == plain.text) << size;
  }
}

TEST_F(WideCipher, RefusesARecordWithAnyByteChanged) {
  const Record sealed = sealer_.pass(record_of(1000)).value();
  for (const auto part : {&Record::nonce, &Record::header, &Record::text, &Record::tag}) {
    for (std::size_t at = 0; at < (sealed.*part).size(); ++at) {
      Record forged = sealed;
      (forged.*part)[at] ^= 1;
      ASSERT_FALSE(opener_.pass(forged)) << at;
    }
  }
  EXPECT_TRUE(opener_.pass(sealed));
}

TEST_F(WideCipher, SealsNoSecondRecordWithOneNonce) {
  ASSERT_TRUE(sealer_.pass(record_of(100)));
  EXPECT_FALSE(sealer_.pass_with_last_nonce(record_of(100)));
}

}  // namespace
}  // namespace bellows::net
