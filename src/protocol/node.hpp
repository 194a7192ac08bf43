#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "protocol/copies/catalog.hpp"
#include "protocol/core/config.hpp"
#include "protocol/core/gauges.hpp"
#include "protocol/work/save/copies.hpp"
#include "protocol/world.hpp"
#include "wire/summary.pb.h"

namespace bellows::protocol {

/// One incarnation of a node: the whole protocol, with no socket, clock, thread or disk of its own.
class Node {
 public:
  /// What an incarnation that was fenced off leaves to the next, which has the same shelf. A save
  /// is of no use without the output before it.
  struct Legacy {
    Copies copies;
    wire::Arrears arrears;
  };

  Node(World& world, NodeConfig config, Legacy earlier = {});
  ~Node();

  void receive(const wire::Peer& from, wire::Message message);

  /// A connection to `node` failed, so messages to it may have been lost. The sign is never QUIET.
  void link_failed(NodeId node, wire::Lane lane, wire::Suspicion::Sign sign);

  /// The Carrier may have lost chunks that were on their way to `node`.
  void chunks_lost(NodeId node);

  /// The scheduler wants this node back within so many seconds.
  void demand_release(Seconds within);

  /// Acts on all that has happened. Returns the time by which it must be called again.
  Seconds advance();

  /// For the job's status. Each call costs a report to the coordinator.
  void report_memory(std::uint64_t resident_bytes);

  NodeGauges gauges() const;
  std::vector<wire::PhaseStatus> phases() const;
  wire::Speeds speeds() const;  ///< Empty unless this node coordinates.
  /// Null unless this node coordinates. It can be called later, on any thread, and may take long.
  std::function<wire::JobSummary()> summary() const;
  const Copies& copies() const;
  Legacy legacy() const;
  /// Null unless this node coordinates.
  const Catalog* catalog() const;

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace bellows::protocol
