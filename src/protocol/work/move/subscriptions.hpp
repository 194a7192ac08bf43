#pragma once

#include <map>
#include <set>
#include <vector>

#include "protocol/work/move/shadow.hpp"
#include "protocol/work/tiles/replicas.hpp"

namespace bellows::protocol {

/// Tells owners which faces each shadow needs from them, and how far it has come. A face from a
/// neighbour that is live on this node is made here, and need not cross the network.
class Subscriptions {
 public:
  Subscriptions(Context& context, const ShadowMap& shadows, const Replicas& replicas)
      : context_(context), shadows_(shadows), replicas_(replicas) {}

  void add(TileId tile);
  void remove(TileId tile);
  void layout_changed();

  /// From step `from` on, `supplier` gives the shadows beside it their faces here.
  void set_supplied(TileId supplier, Step from);
  void fill(wire::Pull& pull) const;

  void moved_on(TileId tile) { to_tell_.insert(tile); }
  /// The owner may let go of the tile.
  void end(TileId tile);
  void flush();

 private:
  wire::Following::Shadow& list(TileId tile);

  Context& context_;
  const ShadowMap& shadows_;
  const Replicas& replicas_;
  std::map<TileId, std::vector<Step>> supplied_from_;  ///< For each side.
  std::set<TileId> to_tell_;
  std::map<NodeId, wire::Message> messages_;
};

}  // namespace bellows::protocol
