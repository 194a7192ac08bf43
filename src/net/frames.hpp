#pragma once

#include <google/protobuf/message_lite.h>

#include <cstddef>
#include <functional>
#include <list>
#include <string_view>

#include "base/buffer.hpp"
#include "base/types.hpp"

namespace bellows::net {

// A frame is a message's length in four bytes, least significant first, and then the message.
inline constexpr std::size_t kFrameHeaderBytes = 4;

/// The longest message is a tally: the output of every superstep in a stretch, and the reductions
/// of the last.
inline constexpr std::size_t kMaxFrameBytes = std::size_t{144} << 20;

/// The most that one system call reads or writes: enough to hide its cost, and small enough to stay
/// in a core's cache and to keep no other connection waiting for long.
inline constexpr std::size_t kBatchBytes = std::size_t{128} << 10;

/// Gives the place for the message.
char* write_frame_header(std::size_t message_bytes, char* out);
void append_frame(const google::protobuf::MessageLite& message, Bytes& out);

/// Frames that wait to be written. Small ones lie together, so that they leave in one write.
class FrameQueue {
 public:
  void push(const google::protobuf::MessageLite& message);
  void push_serialized(std::string_view message);
  /// Bare bytes, which the frame before them has announced. Unless they are few, they are not
  /// copied.
  void push(Slice bytes);

  /// The next bytes to write: at most kBatchBytes, and some unless the queue is empty.
  std::string_view front() const;
  void consume(std::size_t bytes);

  std::size_t bytes() const { return bytes_; }
  bool empty() const { return bytes_ == 0; }

 private:
  struct Segment {
    Bytes copied;
    Slice shared;
    std::string_view text() const { return shared.buffer ? shared.text() : copied; }
  };

  Bytes& room_for(std::size_t bytes);

  std::list<Segment> segments_;
  std::size_t consumed_ = 0;  // Of the first segment.
  std::size_t bytes_ = 0;
};

/// Cuts a stream into frames. It holds only the bytes of an unfinished one.
class FrameReader {
 public:
  /// Is given a frame's message, and says whether to go on.
  using Sink = std::function<bool(std::string_view)>;

  /// False if the sink said so, or a frame is over `max_bytes`. The stream is then of no more use.
  bool feed(std::string_view bytes, std::size_t max_bytes, const Sink& sink);

  /// For the sink to call: so many bare bytes follow its frame. It is given them as they come.
  void expect_bare(std::uint64_t bytes) { bare_left_ = bytes; }
  std::uint64_t bare_left() const { return bare_left_; }

  std::size_t held_bytes() const { return partial_.capacity(); }

 private:
  /// Moves bytes to the unfinished frame, and says whether it now has `size` of them.
  bool fill(std::string_view& bytes, std::size_t size);

  Bytes partial_;
  std::uint64_t bare_left_ = 0;
};

}  // namespace bellows::net
