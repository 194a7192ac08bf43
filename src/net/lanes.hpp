#pragma once

#include <algorithm>
#include <exception>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "net/lane_thread.hpp"
#include "protocol/carrier.hpp"

namespace bellows::net {

/// The Carrier for TCP. One thread carries 10 to 40 Gbit/s, so transfers are spread over several.
/// A thread, and its connection to a peer, is made only when those before it are busy. So a slow
/// link has one of each. For the protocol's thread.
class Lanes final : public protocol::Carrier {
 public:
  /// `station` is the transport's, and must outlive the call of stop().
  explicit Lanes(const Station& station)
      : station_(&station), most_threads_(std::max(1U, station.options.lanes)) {}

  void expect(NodeId from, std::uint64_t transfer, std::vector<Buffer> places) override;
  void forget(std::uint64_t transfer) override;
  std::vector<std::optional<std::uint64_t>> finish(std::uint64_t transfer) override;
  void send(const wire::Peer& to, wire::Message header, std::vector<Slice> bytes) override;
  std::size_t lanes() const override { return most_threads_; }

  void take_over(Handover handover);
  void disconnect(NodeId node);

  /// Appends what has landed or failed. The transport's doorbell rings when there is some. Throws
  /// what a thread has died of.
  void take_events(std::vector<Event>& events);

  /// Ends the threads, and closes their connections. Later chunks are dropped.
  void stop();

 private:
  /// The first thread whose `load` is below `light`, or a new one, or else the least loaded.
  template <class Load>
  LaneThread& choose(Load load, std::uint64_t light);
  void collect(std::vector<Event> events, const std::exception_ptr& error);

  const Station* station_;  ///< Null once stopped.
  const std::size_t most_threads_;
  Landings landings_;
  std::mutex mutex_;
  std::vector<Event> events_;
  std::exception_ptr error_;
  std::vector<std::unique_ptr<LaneThread>> threads_;
  /// By receiver and transfer, where the last chunk went if it ended within a buffer.
  std::map<std::pair<NodeId, std::uint64_t>, LaneThread*> unfinished_;
};

}  // namespace bellows::net
