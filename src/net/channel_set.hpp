#pragma once

#include <atomic>
#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "net/channel.hpp"
#include "net/connection.hpp"
#include "protocol/channels.hpp"

namespace bellows::net {

/// The Channels for TCP. Of two nodes, the one with the lower id dials, and dials again for as long
/// as faces queue up in the channels that they have.
///
/// A sender seals and writes its own faces. What comes in is read by a compute thread that has
/// nothing else to do, or else by one of this set's own, which sleep on the sockets. See
/// journal/channels.md.
class ChannelSet final : public protocol::Channels, private Connection::Owner {
 public:
  /// `station` is the transport's, and must outlive the call of stop().
  explicit ChannelSet(Station& station);
  ~ChannelSet() override;

  void deliver_to(Receiver receiver) override;
  bool send(const wire::Peer& to, std::uint64_t era, std::vector<grid::Face>& faces) override;
  std::vector<Returned> take_back(bool all) override;

  // ---- For compute threads.

  /// Deals with whatever has come, and does not wait. With `is_on_watch` the caller promises to be
  /// back when it needs faces or to call end_watch(), and its own threads need not be woken for
  /// each packet.
  void attend(bool is_on_watch);
  void end_watch();

  // ---- For the protocol's thread.

  void dial_as_wanted();
  void take_over(Handover handover);
  void disconnect(NodeId node);
  /// Ends its own threads, and closes every channel. Nothing is sent from then on.
  void stop();

 private:
  using Shared = std::shared_ptr<Channel>;

  struct Peer {
    wire::Peer address;
    std::vector<Shared> channels;
    bool wants_another = false;
    Seconds dial_from = 0;
    Seconds rest_s = 0;  ///< After the last failure.
  };
  struct Dial {
    std::shared_ptr<Connection> connection;
    Seconds give_up_at = 0;
  };

  void greeted(Connection& connection) override;
  void ended(Connection& connection, Ending ending, const std::string& why) override;

  Shared choose(const wire::Peer& to);
  void rest(Peer& peer);
  void serve(int timeout_ms);
  void serve(const Shared& channel, std::uint32_t events);
  Shared find_filled_rings();
  bool is_watched() const;
  void deliver(std::vector<CarriedFace>& faces);
  void close(const Shared& channel);
  std::vector<Shared> all_channels();
  void stand_by(std::size_t number);

  Station& station_;
  const NodeId self_;
  const std::size_t most_;  ///< Channels to one peer, and threads.
  const Doorbell* const doorbell_;
  const std::thread::id protocols_thread_ = std::this_thread::get_id();
  const int epoll_;
  const Doorbell stop_bell_;

  std::mutex mutex_;
  std::map<NodeId, Peer> peers_;
  std::map<int, Shared> by_socket_;
  std::shared_ptr<const Receiver> receiver_;
  std::vector<Returned> returned_;
  std::condition_variable watch_ended_;
  std::atomic<bool> is_stopped_ = false;
  std::atomic<bool> is_dial_wanted_ = false;
  std::atomic<bool> has_channels_ = false;
  std::atomic<Seconds> watched_until_ = 0;
  std::atomic<Seconds> heavy_until_ = 0;  ///< Large faces need its own threads, watch or no watch.

  std::mutex rings_mutex_;          ///< After the other. A thread that polls does not wait for it.
  std::vector<Shared> with_rings_;  ///< Those that may have them.
  std::atomic<bool> may_have_rings_ = false;

  std::map<NodeId, Dial> dials_;
  std::vector<std::thread> threads_;
};

}  // namespace bellows::net
