#pragma once

#include <functional>
#include <memory>

#include "grid/selection.hpp"
#include "protocol/core/context.hpp"
#include "protocol/core/tasks.hpp"
#include "protocol/work/save/copies.hpp"
#include "protocol/work/tiles/replicas.hpp"

namespace bellows::protocol {

/// Makes the visits that put a live tile, as it is now, on the shelf.
class Pinning {
 public:
  using Done = std::function<void(Result<store::Copy>)>;
  struct How {
    bool is_own =
        false;  ///< Otherwise it is a shadow, and a difference is for the resize to judge.
    bool in_place = false;
    /// A stray write to the tile also spoils a copy that borrows from it. So that is only for a
    /// save of which another node will hold a copy of its own.
    bool may_borrow = false;
  };

  Pinning(Context& context, const Copies& copies, const Replicas& replicas)
      : context_(context), copies_(copies), replicas_(replicas), tasks_(context.world()) {}

  Replicas::Visit whole(TileId tile, How how, Done done);
  /// Only the cells that a snapshot wants.
  Replicas::Visit selected(TileId tile, const wire::Snapshot& snapshot,
                           std::shared_ptr<const grid::Selection> selection, Done done) const;

  /// How long tiles have waited so far, before they could compute, for their copies to be spilled.
  Seconds spilling_s() const;

 private:
  void count_spilling(int more_tiles);

  Context& context_;
  const Copies& copies_;
  const Replicas& replicas_;
  Tasks tasks_;
  Seconds spilling_s_ = 0;
  Seconds spilling_counted_at_ = 0;
  int tiles_spilling_ = 0;
};

}  // namespace bellows::protocol
