#pragma once

#include <map>
#include <memory>

#include "protocol/bulk/receiver.hpp"
#include "protocol/bulk/sender.hpp"
#include "protocol/work/save/copies.hpp"
#include "protocol/work/save/copy_task.hpp"
#include "protocol/work/save/disk_work.hpp"
#include "protocol/work/save/headroom.hpp"
#include "protocol/work/tiles/replicas.hpp"

namespace bellows::protocol {

/// A node's one loop for copies. For each cut that the order lists, it gets the tiles that it
/// should hold, serves them to others, and writes those that it should write. It drops all other
/// cuts.
class Saves : public Supply {
 public:
  Saves(Context& context, Copies& copies, DiskWork::Checkpoint& checkpoint, Replicas& replicas,
        Receiver& receiver, Arrivals arrivals);

  /// To be called before any tile can pass the order's step.
  void order_changed();

  /// To be called whenever a replica reaches a step.
  void pin_if_wanted(const Replica& replica);

  bool has_tiles_to_pin() const;
  bool is_making_room() const { return headroom_.is_at_work(); }
  bool lacks_room_for_drain() const { return headroom_.lacks_room_for_drain(); }
  Seconds spilling_s() const { return shared_.pinning.spilling_s(); }

  Stock stock(NodeId receiver, const wire::Pull& pull) const override;
  void load(NodeId receiver, const wire::Pull& pull, Loaded loaded) override;

  void advance(const LinkUse& link);
  void fill(wire::Tally& tally) const;
  bool is_writing_a_part() const { return disk_work_.is_needed(); }
  bool awaits_copies() const;
  bool awaits_copies(Cut cut) const;

 private:
  void follow(const wire::Goal& goal, const wire::Writing& writing);
  CopyTask* task_for(Cut cut) const;
  void could_not_load(Cut cut, TileId tile, const Result<Cargo>& cargo);

  Context& context_;
  Copies& copies_;
  CopyTask::Shared shared_;
  std::map<Cut, std::shared_ptr<CopyTask>> copy_tasks_;
  Headroom headroom_;
  DiskWork disk_work_;
};

}  // namespace bellows::protocol
