#include "net/gcm.hpp"

#include <openssl/evp.h>

#include <new>

#ifdef BELLOWS_HAS_IPSEC_MB
#include <cpuid.h>
#include <immintrin.h>
#include <intel-ipsec-mb.h>
#endif

#include "base/check.hpp"
#include "base/wide_vectors.hpp"
#include "net/openssl.hpp"

namespace bellows::net {
namespace {

const unsigned char* octets(const char* text) {
  return reinterpret_cast<const unsigned char*>(text);
}

unsigned char* octets(char* text) {
  return reinterpret_cast<unsigned char*>(text);
}

class OpenSslGcm final : public Gcm {
 public:
  explicit OpenSslGcm(const Key& key) : context_(EVP_CIPHER_CTX_new()) {
    if (!context_ ||
        EVP_CipherInit_ex(context_.get(), EVP_aes_128_gcm(), nullptr, key.data(), nullptr, 1) != 1)
      throw Error("OpenSSL has no AES-GCM: {}", take_openssl_error());
  }

  void seal(const Nonce& nonce, std::span<const std::string_view> parts, char* out) override {
    begin(nonce, true);
    for (const std::string_view part : parts) out = transform(part, out);
    BELLOWS_CHECK(finish() &&
                  EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_GCM_GET_TAG, kTagBytes, out) == 1);
  }

  bool open(const Nonce& nonce, std::string_view sealed, char* out) override {
    const std::size_t size = sealed.size() - kTagBytes;
    std::array<char, kTagBytes> tag{};
    sealed.copy(tag.data(), tag.size(), size);
    begin(nonce, false);
    transform(sealed.substr(0, size), out);
    return EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_GCM_SET_TAG, kTagBytes, tag.data()) == 1 &&
           finish();
  }

 private:
  void begin(const Nonce& nonce, bool seals) {
    BELLOWS_CHECK(
        EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, nonce.data(), seals) == 1);
  }

  char* transform(std::string_view text, char* out) {
    int made = 0;
    BELLOWS_CHECK(text.empty() ||
                  EVP_CipherUpdate(context_.get(), octets(out), &made, octets(text.data()),
                                   static_cast<int>(text.size())) == 1);
    return out + made;
  }

  bool finish() {
    std::array<unsigned char, EVP_MAX_BLOCK_LENGTH> nothing{};
    int made = 0;
    return EVP_CipherFinal_ex(context_.get(), nothing.data(), &made) == 1;
  }

  Owned<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context_;
};

#ifdef BELLOWS_HAS_IPSEC_MB

/// The library asks only the processor. glibc and the compiler know this too, but a job may have
/// told them to deny it, for the sake of its arithmetic. `registers` are bits of XCR0.
[[gnu::target("xsave")]] bool system_keeps(std::uint64_t registers) {
  std::array<unsigned, 4> leaf{};
  return __get_cpuid(1, leaf.data(), &leaf[1], &leaf[2], &leaf[3]) != 0 &&
         (leaf[2] & bit_OSXSAVE) != 0 && (_xgetbv(0) & registers) == registers;
}

IMB_MGR* make_table(std::uint64_t features, std::uint64_t registers, void (*fill)(IMB_MGR*)) {
  Owned<IMB_MGR, free_mb_mgr> made(alloc_mb_mgr(0));
  if (!made) throw std::bad_alloc();
  if ((made->features & features) != features || !system_keeps(registers)) return nullptr;
  fill(made.get());
  clear_wide_vectors();
  return imb_get_errno(made.get()) == 0 ? made.release() : nullptr;
}

/// The library's table of functions, or null if this machine cannot run them. The calls made here
/// only read it, so all threads share it. It is never freed, as they may outlive main().
IMB_MGR* table_of(Gcm::Library library) {
  if (library == Gcm::Library::kIpsecMbVaes) {
    static IMB_MGR* const vaes = make_table(IMB_CPUFLAGS_AVX512_T2, 0xe6, init_mb_mgr_avx512);
    return vaes;
  }
  static IMB_MGR* const avx2 = make_table(IMB_CPUFLAGS_AVX2, 0x6, init_mb_mgr_avx2);
  return avx2;
}

class IpsecMbGcm final : public Gcm {
 public:
  IpsecMbGcm(const Key& key, Library library) : table_(table_of(library)) {
    BELLOWS_CHECK(table_ != nullptr);
    IMB_AES128_GCM_PRE(table_, key.data(), &key_);
    clear_wide_vectors();
  }
  ~IpsecMbGcm() override { OPENSSL_cleanse(&key_, sizeof key_); }

  void seal(const Nonce& nonce, std::span<const std::string_view> parts, char* out) override {
    gcm_context_data state;
    IMB_AES128_GCM_INIT(table_, &key_, &state, nonce.data(), nullptr, 0);
    for (const std::string_view part : parts) {
      if (part.empty()) continue;
      IMB_AES128_GCM_ENC_UPDATE(table_, &key_, &state, octets(out), octets(part.data()),
                                part.size());
      out += part.size();
    }
    IMB_AES128_GCM_ENC_FINALIZE(table_, &key_, &state, octets(out), kTagBytes);
    clear_wide_vectors();
  }

  bool open(const Nonce& nonce, std::string_view sealed, char* out) override {
    const std::size_t size = sealed.size() - kTagBytes;
    // The library refuses an argument by returning with no tag written, which must then be wrong.
    std::array<unsigned char, kTagBytes> tag{};
    tag[0] = ~octets(sealed.data())[size];
    gcm_context_data state;
    IMB_AES128_GCM_DEC(table_, &key_, &state, octets(out), octets(sealed.data()), size,
                       nonce.data(), nullptr, 0, tag.data(), tag.size());
    clear_wide_vectors();
    return CRYPTO_memcmp(tag.data(), sealed.data() + size, tag.size()) == 0;
  }

 private:
  IMB_MGR* const table_;
  alignas(64) gcm_key_data key_{};
};

#endif

}  // namespace

Gcm::Library Gcm::fastest() {
#ifdef BELLOWS_HAS_IPSEC_MB
  // A site in FIPS mode has chosen the module that may encrypt.
  static const bool is_wanted = OPENSSL_version_major() == 3 && OPENSSL_version_minor() == 0 &&
                                EVP_default_properties_is_fips_enabled(nullptr) == 0;
  for (const Library library : {Library::kIpsecMbVaes, Library::kIpsecMbAvx2}) {
    if (is_wanted && table_of(library) != nullptr) return library;
  }
#endif
  return Library::kOpenSsl;
}

std::unique_ptr<Gcm> Gcm::make(const Key& key, Library library) {
#ifdef BELLOWS_HAS_IPSEC_MB
  if (library != Library::kOpenSsl) return std::make_unique<IpsecMbGcm>(key, library);
#endif
  BELLOWS_CHECK(library == Library::kOpenSsl);
  return std::make_unique<OpenSslGcm>(key);
}

}  // namespace bellows::net
