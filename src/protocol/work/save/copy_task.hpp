#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/bulk/receiver.hpp"
#include "protocol/copies/goal.hpp"
#include "protocol/work/save/copies.hpp"
#include "protocol/work/save/pinning.hpp"

namespace bellows::protocol {

/// What copies need to know of the tiles that are moving to this node.
struct Arrivals {
  /// The earliest deadline of a leaver whose seeds are yet to come.
  std::function<Seconds()> first_seed_due;
  /// The replica is no shadow, or else is known to be what its owner's tile was at its step.
  std::function<bool(const Replica&)> is_true;
};

/// This node's share in one cut. It gets the tiles that it should hold: by a pin if a replica here
/// will pass the cut's step, and otherwise by a pull.
class CopyTask : public std::enable_shared_from_this<CopyTask> {
 public:
  /// What the copy tasks of one era share. It outlives them, and so do its tasks.
  struct Shared {
    Context& context;
    Copies& copies;
    Replicas& replicas;
    Receiver& receiver;
    Arrivals arrivals;
    Pinning pinning{context, copies, replicas};
    Tasks tasks{context.world()};
    int waits_in_vain = 0;
    /// The last layout and cut for which a tile was pulled, for lack of room to pin it.
    std::pair<std::uint64_t, Cut> pulled_instead{};
  };

  CopyTask(Shared& shared, Cut cut) : shared_(shared), cut_(cut) {}

  /// `writing` is the cut's checkpoint or snapshot, or an empty one.
  void follow(const wire::Goal& goal, const wire::Writing& writing);
  /// The order no longer lists the cut.
  void end();

  void pin_if_wanted(const Replica& replica);
  void advance();
  void fail(const std::string& error, bool is_out_of_room = false);

  bool has_tiles_to_pin() const { return !is_snapshot() && !to_pin_.empty(); }
  /// For the goal, and with hope.
  bool awaits_copies() const;
  bool awaits(TileId tile) const { return missing_.contains(tile); }
  /// Why a tile will not come, if that is known.
  std::string trouble_with(TileId tile) const;
  /// Whether another node may wait here for the tile.
  bool will_serve(TileId tile) const { return error_.empty() && awaits(tile); }
  /// A new owner asks for a tile only if it has not pinned it. So if this node could not hold it
  /// either, nobody has it.
  bool is_only_hope(NodeId receiver, TileId tile) const;
  /// The goal cannot be met, through no fault of this node's.
  void give_up(const std::string& error);

  /// Nothing unless the goal is open.
  std::optional<wire::GoalTally> tally() const;

 private:
  /// Why this node is to hold a tile, the most pressing first.
  enum class Need : std::uint8_t {
    kOwner,
    kSecondCopy,
    kStandIn,      ///< It computes the tile, and holds it until the new keeper does.
    kFreesLeaver,  ///< It is the keeper, and the old owner stands in meanwhile.
    kMoved,        ///< It takes the place of a leaver.
    kReserve,      ///< It is a leaver, and the goal does not wait for it.
    kLastCopy,     ///< Only leavers have it, and they may be killed. Nor does the goal wait for it.
    kExtra,        ///< Only to write it.
  };

  struct Move {
    std::vector<NodeId> from;
    Seconds due = 0;
    bool is_urgent = false;
  };

  bool is_snapshot() const { return selection_ != nullptr; }
  bool is_open() const { return goal_.is_open() && target_ != nullptr; }
  bool computes(TileId tile) const { return owner_of(*source_, tile) == context_.self(); }
  NodeId reserve_of(TileId tile) const { return reserves_.empty() ? 0 : reserves_[tile]; }
  std::optional<Need> need_for(TileId tile) const;
  void forget_redealt(const wire::Layout& redealt);
  void take_share();
  void choose_reserves();
  void follow_moves();
  void follow_last_copies(bool are_wanted);
  void follow_extras(const wire::Writing& writing);
  void want(TileId tile, Need need);
  void cross_off(TileId tile);
  void stop_getting(const std::set<TileId>& tiles);
  void get_moved_copies();
  bool can_stand_in(const Replica* replica) const;
  void pull_unless_seeding();
  void pull_in_order(std::vector<TileId> tiles);
  void pull_for_goal(TileId tile);
  wire::Purpose purpose_of(TileId tile) const;
  void pull(TileId tile, std::vector<NodeId> sources);
  std::optional<Replicas::Visit> pin(TileId tile, const Replica* at_rest);
  bool should_pull_instead(TileId tile) const;
  void pull_what_cannot_be_pinned();
  Pinning::Done holder_of(TileId tile);
  void hold(TileId tile, Result<store::Copy> copy);
  void note_shared_fields(const store::Copy& copy);
  void read_back();
  bool shares_known_damage() const;
  void count_in_digest(const store::Copy& copy);
  void limit_waiting();

  Shared& shared_;
  Context& context_ = shared_.context;
  Copies& copies_ = shared_.copies;
  const Cut cut_;
  wire::Goal goal_;  ///< Without its cursor.
  std::shared_ptr<const wire::Layout> source_;
  std::shared_ptr<const wire::Layout> target_;
  wire::Snapshot snapshot_;
  std::shared_ptr<const grid::Selection> selection_;

  std::map<TileId, Need> missing_;
  std::map<Need, std::size_t> missing_count_;
  std::set<TileId> to_pin_;       ///< Expected from a replica here.
  std::set<TileId> put_off_;      ///< To be moved here, once the seeds before them have come.
  std::set<TileId> after_seeds_;  ///< The same, of those that it keeps.
  std::set<TileId> pulling_;
  std::vector<NodeId> reserves_;  ///< Who holds each tile's. Empty unless the cut is early.
  std::set<TileId> unproven_;     ///< Pinned from a shadow that had yet to match.
  std::map<TileId, Move> moves_;
  std::uint64_t last_copies_dealt_by_ = 0;  ///< A version of the record. Zero if none are wanted.
  std::map<TileId, std::vector<NodeId>> extras_from_;  ///< For the tiles of this node's extras.
  std::map<TileId, std::vector<NodeId>>
      restored_from_;  ///< For a repair: the leavers that have a tile.
  std::map<TileId, std::string> troubles_;
  /// The fields that it has in common with an earlier cut, and those of them that are on the
  /// scratch disk and have yet to be read back, the last first. Both only while the goal is open.
  std::vector<SharedBlob> shared_fields_;
  std::vector<std::pair<TileId, SharedBlob>> unread_;
  bool is_reading_back_ = false;
  bool owns_any_ = false;
  bool lacks_own_tile_ = false;  ///< For good.
  std::uint64_t digest_ = 0;
  std::string error_;
  std::size_t losses_before_ = 0;
  Seconds progressed_at_ = 0;
  std::uint64_t bytes_moved_ = 0;
  Seconds next_review_ = 0;
};

}  // namespace bellows::protocol
