#pragma once

#include <memory>
#include <set>
#include <vector>

#include "grid/selection.hpp"
#include "protocol/core/context.hpp"
#include "protocol/core/tasks.hpp"
#include "protocol/work/tiles/replicas.hpp"

namespace bellows::protocol {

/// Copies what a snapshot wants of this node's tiles, each before it computes again. A checkpoint
/// that cannot wait for a save wants all of each.
class SnapshotTaking {
 public:
  SnapshotTaking(Context& context, Replicas& replicas, const wire::Writing& order);

  /// To be called whenever a replica reaches a step.
  void take_if_wanted(const Replica& replica);

  bool is_done() const { return !taken_.value || taken_.value->size() == wanted_; }
  Result<std::vector<store::Copy>> hand_over();

 private:
  std::optional<Replicas::Visit> visit(TileId tile, const Replica* at_rest);
  void fail(std::string error);

  Context& context_;
  Replicas& replicas_;
  const Step step_;
  const wire::Snapshot snapshot_;
  const std::shared_ptr<const grid::Selection> selection_;  ///< Null for a checkpoint.
  const std::shared_ptr<SnapshotTaking*> self_;             ///< A visit may outlast this.
  std::set<TileId> to_visit_;
  std::size_t wanted_ = 0;
  Result<std::vector<store::Copy>> taken_;
};

}  // namespace bellows::protocol
