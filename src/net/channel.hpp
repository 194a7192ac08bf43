#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "net/face_stream.hpp"
#include "net/records.hpp"
#include "net/rings.hpp"
#include "net/station.hpp"

namespace bellows::net {

/// One socket that carries faces both ways, and belongs to no thread: whichever has something to
/// send, or sees that something has come, does the work. None ever waits, for the socket or for
/// another thread's bytes. It keeps each face until the other end has counted it. Thread-safe.
///
/// Between two processes of one host, the faces go through Rings. That is agreed before the channel
/// opens. The socket then only wakes the other end, and tells of its death.
class Channel {
 public:
  using Sink = std::function<void(std::vector<CarriedFace>&)>;

  /// Between two calls of tick().
  static constexpr Seconds kTick = 0.25;

  Channel(Handover handover, const TcpOptions& options);
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;
  ~Channel();

  NodeId peer() const { return peer_; }
  int socket() const { return socket_; }
  /// The end that accepted may not send before it has heard, or its bytes could be taken for TLS.
  /// Nor may one that has offered rings.
  bool is_open() const { return is_open_; }
  bool has_rings() const { return has_rings_; }
  /// In its rings, where no poll of the socket shows it.
  bool has_come() const { return has_rings_ && rings_->has_come(); }
  /// The socket is to tell of what comes next. False if something has come already.
  bool ask_to_be_woken();
  std::uint64_t kept_bytes() const { return kept_bytes_; }

  /// Moves them out. They leave with the next write(). False if it has been closed.
  bool queue(std::uint64_t era, std::span<grid::Face> faces);

  // These four give false if the channel is of no more use.

  /// As far as the socket allows. If another thread is at it, that one does it.
  bool write();
  /// Likewise, all that has come.
  bool read(const Sink& sink);
  /// The same, without a look at the socket.
  bool read_rings(const Sink& sink);
  bool tick();

  /// Gives the faces that may not have arrived. The socket goes with the last owner.
  std::deque<CarriedFace> close();

 private:
  /// Has one thread at a time do something, once more if another has asked meanwhile.
  class Duty {
   public:
    template <class Work>
    bool carry_out(Work work) {
      if (asked_.fetch_add(1) > 0) return true;
      for (std::uint32_t seen = 1; seen > 0; seen = asked_.fetch_sub(seen) - seen) {
        if (!work()) return false;  // Nobody does it again.
      }
      return true;
    }

   private:
    std::atomic<std::uint32_t> asked_ = 0;
  };

  void queue_acknowledgement();
  bool write_all();
  bool write_rings();
  bool write_socket(FaceWriter& writer);
  bool read_socket(const Sink& sink);
  bool hear_first_word();
  bool read_all_rings(const Sink& sink);
  bool deliver(const Sink& sink, std::uint64_t bytes);
  bool count(std::uint32_t arrived, std::uint64_t bytes);
  bool send(std::span<const std::string_view> parts, std::size_t& sent) const;

  const NodeId peer_;
  const int socket_;
  const std::unique_ptr<Records> records_;  ///< Null if it goes plain.
  const std::string host_;
  const Role role_;
  std::unique_ptr<Rings> rings_;  ///< It does not change once the channel is open.
  std::atomic<bool> has_rings_ = false;
  std::atomic<bool> is_open_;
  std::atomic<bool> is_to_wake_peer_ = false;
  std::atomic<std::uint64_t> kept_bytes_ = 0;

  std::mutex mutex_;
  std::vector<FaceWriter::Item> queued_;
  std::vector<FaceHead> words_;  ///< For the socket, whichever way the faces go.
  std::deque<CarriedFace> kept_;
  std::uint32_t counted_ = 0;   ///< By the other end.
  std::uint32_t received_ = 0;  ///< By this one,
  std::uint32_t told_ = 0;      ///< and as it last said.
  std::uint64_t untold_bytes_ = 0;
  std::vector<std::uint32_t> sent_by_tick_;  ///< Within the face timeout, the oldest first.
  std::size_t idle_ticks_ = 0;
  bool is_closed_ = false;

  Duty writing_;
  FaceWriter writer_;
  FaceWriter word_writer_;
  Bytes unsent_;  ///< Sealed already.

  Duty reading_;
  std::atomic<bool> is_socket_to_be_read_ = false;
  FaceReader reader_;
  FaceReader bell_reader_;  ///< For the socket, once faces come by the rings.
};

}  // namespace bellows::net
