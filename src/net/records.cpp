#include "net/records.hpp"

#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <algorithm>

#include "base/check.hpp"
#include "net/openssl.hpp"

namespace bellows::net {

RecordKeys::RecordKeys(const Secret& secret, std::uint64_t blocks_per_key, Gcm::Library library)
    : secret_(secret), blocks_per_key_(blocks_per_key), library_(library) {
  renew();
}

RecordKeys::~RecordKeys() {
  OPENSSL_cleanse(secret_.data(), secret_.size());
}

/// The first block of HKDF-Expand (RFC 5869) gives the key, its first nonce and the next secret.
void RecordKeys::renew() {
  constexpr std::string_view kInfo = "bellows record key\x01";
  struct {
    Gcm::Key key;
    Gcm::Nonce nonce;
    Secret secret;
    std::array<unsigned char, 4> unused;
  } made{};
  static_assert(sizeof made == 512 / 8);
  if (HMAC(EVP_sha512(), secret_.data(), static_cast<int>(secret_.size()),
           reinterpret_cast<const unsigned char*>(kInfo.data()), kInfo.size(),
           reinterpret_cast<unsigned char*>(&made), nullptr) == nullptr) {
    throw Error("cannot derive a key: {}", take_openssl_error());
  }
  cipher_ = Gcm::make(made.key, library_);
  first_nonce_ = made.nonce;
  secret_ = made.secret;
  records_ = blocks_ = 0;
  OPENSSL_cleanse(&made, sizeof made);
}

RecordKeys::Use RecordKeys::next(std::size_t bytes) {
  constexpr std::size_t kBlockBytes = 16;
  if (blocks_ >= blocks_per_key_) renew();
  blocks_ += (bytes + kBlockBytes - 1) / kBlockBytes + 1;  // One more makes the tag.
  Gcm::Nonce nonce = first_nonce_;
  for (std::size_t byte = 0; byte < sizeof records_; ++byte)
    nonce[nonce.size() - 1 - byte] ^= static_cast<unsigned char>(records_ >> (8 * byte));
  ++records_;
  return {*cipher_, nonce};
}

std::size_t RecordSealer::seal(std::span<const std::string_view> parts, std::span<char> room) {
  std::size_t size = 0;
  for (const std::string_view part : parts) size += part.size();
  BELLOWS_CHECK(size > 0 && size <= kMaxRecordBytes && size + kRecordOverhead <= room.size());
  const auto [cipher, nonce] = keys_.next(size);
  // The tag covers the length, as GCM's always does.
  cipher.seal(nonce, parts, write_frame_header(size + Gcm::kTagBytes, room.data()));
  return size + kRecordOverhead;
}

bool RecordOpener::feed(std::string_view bytes, std::span<char> room, const Sink& sink) {
  BELLOWS_CHECK(room.size() >= kMaxRecordBytes);
  return feed(bytes, [&](std::size_t) { return room.data(); }, sink);
}

bool RecordOpener::feed(std::string_view bytes, const std::function<char*(std::size_t)>& place_for,
                        const Sink& sink) {
  const auto open = [&](std::string_view sealed) {
    if (sealed.size() <= Gcm::kTagBytes) return false;
    const std::size_t size = sealed.size() - Gcm::kTagBytes;
    const auto [cipher, nonce] = keys_.next(size);
    char* const place = place_for(size);
    return cipher.open(nonce, sealed, place) && sink({place, size});
  };
  has_failed_ =
      has_failed_ || !reader_.feed(bytes, kMaxRecordBytes + Gcm::kTagBytes, std::ref(open));
  return !has_failed_;
}

}  // namespace bellows::net
