#pragma once

#include <cstdint>
#include <memory>

#include "grid/engine.hpp"
#include "protocol/core/news_reader.hpp"
#include "protocol/world.hpp"
#include "store/disk.hpp"
#include "store/shelf.hpp"

namespace bellows::protocol {

struct NodeConfig {
  wire::Settings settings;
  wire::NodeInfo info;
  std::uint64_t binary_hash = 0;
  std::shared_ptr<const grid::Engine> engine;
  std::shared_ptr<store::Disk> job_disk;
  std::shared_ptr<store::Shelf> shelf;
  std::shared_ptr<NewsReader> news_reader = std::make_shared<NewsReader>();
  /// False for a node that was started before a user suspended the job, and so must not undo that.
  bool may_resume = true;
};

/// What a node is doing, for metrics, and for tests that aim a fault.
struct NodeGauges {
  std::uint64_t era = 0;
  Step step = 0;
  Step saved_step = 0;
  Seconds step_s = 0;
  Seconds busy_s = 0;  ///< In a superstep, of each compute thread.
  std::uint64_t layout = 0;
  std::uint32_t tiles = 0;
  std::uint32_t shadows = 0;
  std::uint32_t transfers = 0;
  std::uint64_t window_bytes = 0;
  bool coordinating = false;
  wire::Traffic sent;  ///< Since the node started.
};

/// One incarnation of a node: the whole protocol, with no socket, clock, thread or disk of its own.
class Node {
 public:
  Node(World& world, NodeConfig config);
  ~Node();

  void receive(const wire::Peer& from, wire::Message message);

  /// A connection to `node` failed, so messages to it may have been lost. The sign is never QUIET.
  void link_failed(NodeId node, wire::Lane lane, wire::Suspicion::Sign sign);

  /// The scheduler wants this node back within so many seconds.
  void demand_release(Seconds within);

  /// Acts on all that has happened. Returns the time by which it must be called again.
  Seconds advance();

  NodeGauges gauges() const;

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace bellows::protocol
