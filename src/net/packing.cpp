#include "net/packing.hpp"

#include <utility>

#include "base/compress.hpp"

namespace bellows::net {

std::optional<Bytes> Packing::pack(const wire::Message& message) {
  if (!message.has_reports() && !message.order().checkpoint().has_owners()) return std::nullopt;
  const std::size_t size = message.ByteSizeLong();
  if (size < kLeastBytes || size > kMostBytes) return std::nullopt;
  Bytes plain = message.SerializeAsString();
  Bytes frame = '\0' + compress(plain, last_);
  last_ = std::move(plain);
  return frame;
}

std::optional<std::string_view> Packing::unpack(std::string_view frame) {
  auto plain = decompress(frame.substr(1), kMostBytes, last_);
  if (!plain) return std::nullopt;
  return last_ = std::move(*plain);
}

}  // namespace bellows::net
