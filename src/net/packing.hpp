#pragma once

#include <optional>
#include <string_view>

#include "base/types.hpp"
#include "wire/message.pb.h"

namespace bellows::net {

/// In a large job, two kinds of message fill the coordinator's link and hardly change: batches of
/// reports, and an order that carries a checkpoint's layout. Each crosses as its difference from
/// the last. One of these serves one direction of one connection. See journal/a-thousand-joins.md.
class Packing {
 public:
  static constexpr std::size_t kLeastBytes = 600;
  static constexpr std::size_t kMostBytes = 4 << 20;

  /// The frame for it. Nothing if it is to go as it is.
  std::optional<Bytes> pack(const wire::Message& message);

  /// No field has the number zero, so no message begins with that.
  static bool is_packed(std::string_view frame) { return frame.starts_with('\0'); }

  /// The message's bytes, until the next call. Nothing if the frame is damaged.
  std::optional<std::string_view> unpack(std::string_view frame);

 private:
  Bytes last_;
};

}  // namespace bellows::net
