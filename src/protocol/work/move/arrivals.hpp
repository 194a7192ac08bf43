#pragma once

#include <functional>
#include <map>

#include "protocol/bulk/receiver.hpp"
#include "protocol/core/tasks.hpp"
#include "protocol/work/tiles/replicas.hpp"

namespace bellows::protocol {

/// Takes the place of Shadows in the design that is measured against them: a tile changes owner
/// first, and its new owner then fetches it while the superstep waits. The old owner's half is the
/// same in both.
class Arrivals {
 public:
  using Arrived = std::function<void(const Replica&)>;

  Arrivals(Context& context, Replicas& replicas, Receiver& receiver, Arrived arrived)
      : context_(context),
        replicas_(replicas),
        receiver_(receiver),
        arrived_(std::move(arrived)),
        tasks_(context.world()) {}

  /// To be called once for each layout, when it comes into force.
  void switched_to(const wire::Layout& layout);
  void advance();

 private:
  void pull(TileId tile, NodeId source);

  Context& context_;
  Replicas& replicas_;
  Receiver& receiver_;
  Arrived arrived_;
  Tasks tasks_;
  std::map<TileId, NodeId> to_pull_;
};

}  // namespace bellows::protocol
