#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

namespace bellows::net {

/// AES-128-GCM under one key. Every library gives the same bytes, so two ends need not agree on
/// theirs. For one thread at a time.
class Gcm {
 public:
  using Key = std::array<unsigned char, 16>;
  using Nonce = std::array<unsigned char, 12>;
  static constexpr std::size_t kTagBytes = 16;

  /// The slowest first, as long as OpenSSL is 3.0. From 3.1 on it has the wide AES instructions
  /// itself, and is used alone. They take 0.37, 0.25 and 0.08 s a GB: see journal/cheap-bytes.md.
  enum class Library : std::uint8_t { kOpenSsl, kIpsecMbAvx2, kIpsecMbVaes };
  static Library fastest();

  /// `library` is no later than the fastest.
  static std::unique_ptr<Gcm> make(const Key& key, Library library = fastest());
  virtual ~Gcm() = default;

  /// Writes the parts end to end, encrypted, and then the tag.
  virtual void seal(const Nonce& nonce, std::span<const std::string_view> parts, char* out) = 0;

  /// Undoes seal(). `out` is where `sealed` begins, or lies apart from it. If the tag is wrong it
  /// gives false, and what it wrote must not be used.
  [[nodiscard]] virtual bool open(const Nonce& nonce, std::string_view sealed, char* out) = 0;
};

}  // namespace bellows::net
