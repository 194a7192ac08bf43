#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "protocol/bulk/receiver.hpp"
#include "protocol/bulk/sender.hpp"
#include "protocol/core/tasks.hpp"
#include "protocol/work/save/copies.hpp"
#include "protocol/work/save/disk_work.hpp"
#include "protocol/work/save/headroom.hpp"
#include "protocol/work/tiles/replicas.hpp"

namespace bellows::protocol {

/// This node's part in the save under way: it pins its own tiles as they reach the step, pulls
/// those that it is keeper of, serves other keepers, and writes its share of a checkpoint.
class Saves : public Supply {
 public:
  Saves(Context& context, Copies& copies, DiskWork::Checkpoint& checkpoint, Replicas& replicas,
        Receiver& receiver);

  void order_changed();

  /// To be called whenever a replica reaches a step.
  void pin_if_wanted(const Replica& replica);
  bool has_tiles_to_pin() const { return duty_ && !duty_->to_pin.empty(); }
  bool lacks_room_for_drain() const { return headroom_.lacks_room_for_drain(); }
  /// How long tiles have waited so far, before they could compute, for their copies to be spilled.
  Seconds spilling_s() const;

  Stock stock(NodeId receiver, const wire::Pull& pull) const override;
  void load(NodeId receiver, const wire::Pull& pull, Loaded loaded) override;

  void receive(const wire::Kept& kept);
  void advance(const LinkUse& link);

  void fill(wire::Tally& tally) const;
  bool is_writing_a_part() const;
  bool awaits_copies() const { return duty_ && duty_->error.empty() && !duty_->missing.empty(); }

 private:
  struct Duty {
    wire::SaveOrder order;
    std::shared_ptr<const wire::Layout> source;
    std::shared_ptr<const wire::Layout> target;
    std::vector<TileId> owned;
    /// The tiles that are not held yet, each with the level that needs it.
    std::map<TileId, wire::SaveLevel> missing;
    std::map<wire::SaveLevel, std::size_t> missing_count;
    std::set<TileId> to_pin;       ///< Expected from a replica here.
    std::set<TileId> standing_in;  ///< Held for a keeper that does not have them yet.
    /// Those of them that could not be held here. Their keepers get them from the new owners.
    std::set<TileId> given_up;
    std::size_t pulling = 0;
    std::size_t losses_before = 0;  ///< See Copies::losses().
    Seconds progressed_at = 0;
    std::uint64_t digest = 0;
    std::string error;
  };
  struct Attempt {
    std::uint64_t layout = 0;
    std::uint64_t save = 0;
  };

  void begin(const wire::SaveOrder& order);
  std::optional<wire::SaveLevel> level_needing(TileId tile) const;
  void pull_in_order(std::vector<TileId> tiles);
  std::vector<NodeId> sources_of(TileId tile, bool frees_old_owner) const;
  void pull(TileId tile);
  bool should_pull_instead(TileId tile) const;
  Replicas::Visit pin_visit(TileId tile);
  void count_spilling(int more_tiles);
  void pull_what_cannot_be_pinned();
  void hold(std::uint64_t save, TileId tile, Result<store::Copy> copy);
  void count_as_held(const store::Copy& copy);
  void cross_off(TileId tile);
  void give_up(TileId tile);
  bool is_only_hope(NodeId receiver, const wire::Pull& pull) const;
  void fail(const std::string& error, bool is_out_of_room = false);
  void limit_waiting();
  wire::SaveLevel level() const;
  void begin_part_if_pinned();

  Context& context_;
  Copies& copies_;
  Replicas& replicas_;
  Receiver& receiver_;
  Tasks tasks_;
  std::optional<Duty> duty_;
  std::map<NodeId, wire::Message> kept_notices_;
  Seconds next_review_ = 0;
  std::uint64_t bytes_moved_ = 0;
  int waits_in_vain_ = 0;
  Attempt pulled_instead_;  ///< The last in which a tile was fetched for lack of room to pin it.
  Seconds spilling_s_ = 0;
  Seconds spilling_counted_at_ = 0;
  int tiles_spilling_ = 0;
  Headroom headroom_;
  DiskWork disk_work_;
};

}  // namespace bellows::protocol
