#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "protocol/bulk/receiver.hpp"
#include "protocol/core/tasks.hpp"
#include "protocol/work/move/admission.hpp"

namespace bellows::protocol {

/// Fetches the seeds of a future owner's shadows, a few at a time.
class Pulls {
 public:
  /// A live tile, with the faces that it gives to its neighbours.
  struct Unpacked {
    std::shared_ptr<grid::Tile> tile;
    std::vector<grid::Face> faces;
  };
  struct Hooks {
    std::function<void(wire::Pull&)> sending;
    std::function<void(TileId, Result<Unpacked>)> arrived;
  };

  Pulls(Context& context, Receiver& receiver, Hooks hooks)
      : context_(context), receiver_(receiver), hooks_(std::move(hooks)), tasks_(context.world()) {}

  void add(TileId tile, NodeId source);
  void drop(const std::set<TileId>& tiles);
  void advance();

  /// Saved copies have yet to make way for the next seed.
  bool waits_for_memory() const;
  bool has_asked_for_all() const { return waiting_.empty(); }
  /// One for each source that has any left. It asks for a source's tiles in rising order.
  std::vector<TileId> next_tiles() const;
  /// The earliest deadline of a leaver whose seeds are yet to come.
  Seconds first_due() const;
  /// Not for ever, or a node that cannot keep up might never be done with seeds.
  bool may_start_afresh() const;
  void started_afresh() { ++fresh_starts_; }
  void forget_fresh_starts() { fresh_starts_ = 0; }
  /// What so many would take at best, if they may be pulled again.
  Seconds time_for(std::size_t seeds) const;
  double recent_bytes_per_s() const { return receiver_.meter().recent_bytes_per_s(); }

 private:
  struct Asked {
    NodeId source = 0;
    Seconds at = 0;
    bool is_offered = false;
    std::uint64_t transfer = 0;  ///< Zero until the bulk lane has sent the pull.
  };

  Seconds deadline_of(NodeId source) const;
  bool is_drained(TileId tile, NodeId source) const;
  std::optional<NodeId> next_source(const std::multiset<NodeId>& except) const;
  void ask(NodeId source);
  void unpack(TileId tile, Cargo cargo, std::function<void()> done);

  Context& context_;
  Receiver& receiver_;
  Hooks hooks_;
  Tasks tasks_;
  Admission admission_;
  std::map<NodeId, std::set<TileId>> waiting_;  ///< In order, so that neighbours come together.
  std::uint64_t waiting_bytes_ = 0;             ///< What those will take as live tiles.
  std::map<TileId, Asked> asked_;
  int fresh_starts_ = 0;
  Seconds quickest_s_ = kNever;  ///< From asking to arrival, since a tile was last added.
};

/// What this node's link carries, by measurement or else by its options; zero if neither says.
double link_rate(const Context& context, const Receiver& receiver);

}  // namespace bellows::protocol
