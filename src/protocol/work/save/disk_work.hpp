#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "protocol/work/save/part_writing.hpp"

namespace bellows::protocol {

/// What this node does for the checkpoint and the snapshots that are in the order.
class DiskWork {
 public:
  /// What a node has in hand of the checkpoint, if anything. It outlasts an era.
  using Checkpoint = std::shared_ptr<PartWriting>;

  DiskWork(Context& context, Copies& copies, Checkpoint& checkpoint);

  void order_changed();
  /// `task_for` gives null for a cut that no order of this era has listed yet.
  void advance(const LinkUse& link, const std::function<const CopyTask*(Cut)>& task_for);

  /// This node's copy of that tile could not be read for another writer.
  void spoil(Cut cut, TileId tile, const std::string& error);

  /// Whether some part would be lost if this node left.
  bool is_needed() const;

 private:
  void add(const wire::Writing& order);

  Context& context_;
  Copies& copies_;
  Checkpoint& checkpoint_;
  Tasks tasks_;
  std::map<std::string, std::shared_ptr<PartWriting>> writings_;
};

}  // namespace bellows::protocol
