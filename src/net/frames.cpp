#include "net/frames.hpp"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/check.hpp"

namespace bellows::net {
namespace {

std::size_t message_size(std::string_view frame) {
  std::uint32_t size = 0;
  google::protobuf::io::CodedInputStream::ReadLittleEndian32FromArray(
      reinterpret_cast<const std::uint8_t*>(frame.data()), &size);
  return size;
}

// `size` is what ByteSizeLong() has just given, which also cached the sizes of the parts.
void append_sized(const google::protobuf::MessageLite& message, std::size_t size, Bytes& out) {
  const std::size_t start = out.size();
  out.resize(start + kFrameHeaderBytes + size);
  char* body = write_frame_header(size, out.data() + start);
  message.SerializeWithCachedSizesToArray(reinterpret_cast<std::uint8_t*>(body));
}

}  // namespace

char* write_frame_header(std::size_t message_bytes, char* out) {
  google::protobuf::io::CodedOutputStream::WriteLittleEndian32ToArray(
      static_cast<std::uint32_t>(message_bytes), reinterpret_cast<std::uint8_t*>(out));
  return out + kFrameHeaderBytes;
}

void append_frame(const google::protobuf::MessageLite& message, Bytes& out) {
  append_sized(message, message.ByteSizeLong(), out);
}

Bytes& FrameQueue::room_for(std::size_t bytes) {
  if (segments_.empty() || segments_.back().shared.buffer ||
      segments_.back().copied.size() + bytes > kBatchBytes) {
    segments_.emplace_back();
  }
  bytes_ += bytes;
  return segments_.back().copied;
}

void FrameQueue::push(const google::protobuf::MessageLite& message) {
  const std::size_t size = message.ByteSizeLong();
  append_sized(message, size, room_for(kFrameHeaderBytes + size));
}

void FrameQueue::push_serialized(std::string_view message) {
  Bytes& out = room_for(kFrameHeaderBytes + message.size());
  out.resize(out.size() + kFrameHeaderBytes);
  write_frame_header(message.size(), out.data() + out.size() - kFrameHeaderBytes);
  out.append(message);
}

void FrameQueue::push(Slice bytes) {
  constexpr std::size_t kWorthSharing = 32 << 10;
  if (bytes.size < kWorthSharing) return void(room_for(bytes.size).append(bytes.text()));
  bytes_ += bytes.size;
  segments_.push_back({.shared = std::move(bytes)});
}

std::string_view FrameQueue::front() const {
  if (segments_.empty()) return {};
  return segments_.front().text().substr(consumed_, kBatchBytes);
}

void FrameQueue::consume(std::size_t bytes) {
  BELLOWS_CHECK(bytes <= front().size());
  bytes_ -= bytes;
  consumed_ += bytes;
  if (!segments_.empty() && consumed_ == segments_.front().text().size()) {
    segments_.pop_front();
    consumed_ = 0;
  }
}

bool FrameReader::fill(std::string_view& bytes, std::size_t size) {
  if (partial_.size() >= size) return true;
  const std::size_t taken = std::min(size - partial_.size(), bytes.size());
  // To grow by doubling would copy a frame twice over. A promise alone is given no room.
  constexpr std::size_t kMostAhead = 16;
  if (size <= kMostAhead * (partial_.size() + taken)) partial_.reserve(size);
  partial_.append(bytes.substr(0, taken));
  bytes.remove_prefix(taken);
  return partial_.size() == size;
}

bool FrameReader::feed(std::string_view bytes, std::size_t max_bytes, const Sink& sink) {
  while (!bytes.empty()) {
    if (bare_left_ > 0) {
      const std::string_view bare = bytes.substr(0, bare_left_);
      bytes.remove_prefix(bare.size());
      bare_left_ -= bare.size();
      if (!sink(bare)) return false;
      continue;
    }
    // Whole frames are parsed where they lie.
    if (partial_.empty() && bytes.size() >= kFrameHeaderBytes) {
      const std::size_t size = message_size(bytes);
      if (size > max_bytes) return false;
      if (bytes.size() >= kFrameHeaderBytes + size) {
        if (!sink(bytes.substr(kFrameHeaderBytes, size))) return false;
        bytes.remove_prefix(kFrameHeaderBytes + size);
        continue;
      }
    }
    if (!fill(bytes, kFrameHeaderBytes)) break;
    const std::size_t size = message_size(partial_);
    if (size > max_bytes) return false;
    if (!fill(bytes, kFrameHeaderBytes + size)) break;
    const Bytes frame = std::exchange(partial_, {});
    if (!sink(std::string_view(frame).substr(kFrameHeaderBytes))) return false;
  }
  return true;
}

}  // namespace bellows::net
