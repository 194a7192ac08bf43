#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "net/link.hpp"

namespace bellows::net {

/// A thread with connections of its own, which carry chunks in both directions and nothing else.
/// It encrypts straight from a tile's memory, and decrypts within the cache, from where each
/// genuine record goes to the place that was opened for it. The public calls are for the protocol's
/// thread.
class LaneThread final : private Connection::Owner {
 public:
  /// Called on this thread, with what has landed or failed. An exception is its last word.
  using Sink = std::function<void(std::vector<Event> events, std::exception_ptr error)>;

  /// It is known to others as `like` is.
  LaneThread(const Station& like, const Landings& landings, const std::string& name, Sink sink);
  LaneThread(const LaneThread&) = delete;
  LaneThread& operator=(const LaneThread&) = delete;
  ~LaneThread();

  void send(const wire::Peer& to, wire::Message header, std::vector<Slice> bytes);
  void take_over(Handover handover);
  void disconnect(NodeId node);

  /// What it has been given, and has yet to write to a socket.
  std::uint64_t backlog_bytes() const { return posted_bytes_ + queued_bytes_; }
  std::size_t incoming_connections() const;
  std::size_t connections_from(NodeId node) const;

 private:
  void greeted(Connection& /*connection*/) override {}
  void ended(Connection& connection, Ending ending, const std::string& why) override;

  void post(std::function<void()> job);
  void work(const std::string& name);
  void take_turn();

  const Sink sink_;
  const Doorbell doorbell_;
  // For this thread alone.
  Station station_;
  std::map<NodeId, std::shared_ptr<Link>> links_;
  std::vector<std::shared_ptr<Connection>> incoming_;
  std::uint64_t taken_bytes_ = 0;  ///< Of `posted_bytes_`, in this turn.

  mutable std::mutex mutex_;
  std::vector<std::function<void()>> jobs_;
  std::multiset<NodeId> senders_;  ///< One for each connection that it has been handed.
  std::atomic<std::uint64_t> posted_bytes_ = 0;
  std::atomic<std::uint64_t> queued_bytes_ = 0;
  std::atomic<bool> is_stopping_ = false;
  std::thread thread_;
};

}  // namespace bellows::net
