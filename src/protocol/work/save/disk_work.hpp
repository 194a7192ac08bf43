#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "protocol/work/save/part_writing.hpp"
#include "protocol/work/save/snapshot_taking.hpp"

namespace bellows::protocol {

/// What this node does for the checkpoint and the snapshots that are in the order.
class DiskWork : public Supply {
 public:
  /// What a node has in hand of the checkpoint, if anything. It outlasts an era.
  using Checkpoint = std::shared_ptr<PartWriting>;

  DiskWork(Context& context, Copies& copies, Checkpoint& checkpoint, Replicas& replicas,
           Receiver& receiver);

  /// To be called before any tile can pass the order's step.
  void order_changed();
  void take_if_wanted(const Replica& replica);
  void advance(const LinkUse& link);

  /// A checkpoint's tiles come from a save, and must be held as of its step.
  void begin_checkpoint(const std::vector<TileId>& tiles);
  bool has_begun_checkpoint() const;

  /// Whether some part would be lost if this node left.
  bool is_needed() const;

  // For a deputy's pull.
  Stock stock(NodeId receiver, const wire::Pull& pull) const override;
  void load(NodeId receiver, const wire::Pull& pull, Loaded loaded) override;

 private:
  struct InHand {
    std::optional<SnapshotTaking> taking;
    std::shared_ptr<PartWriting> parts;
  };

  void add(const wire::Writing& order);

  Context& context_;
  Copies& copies_;
  Checkpoint& checkpoint_;
  Replicas& replicas_;
  Receiver& receiver_;
  Tasks tasks_;
  std::map<std::string, InHand> writings_;
};

}  // namespace bellows::protocol
