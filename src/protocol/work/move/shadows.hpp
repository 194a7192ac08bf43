#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "protocol/work/move/comparisons.hpp"
#include "protocol/work/move/progress.hpp"
#include "protocol/work/move/pulls.hpp"
#include "protocol/work/move/subscriptions.hpp"
#include "protocol/work/tiles/inbox.hpp"

namespace bellows::protocol {

/// The future owner's half of a move. It keeps a shadow of each tile that the record gives to this
/// node, from the plan until the tile is this node's own.
class Shadows {
 public:
  /// Told of each new replica, with the faces that it gives to its neighbours.
  using Seeded = std::function<void(const Replica&, const std::vector<grid::Face>&)>;

  Shadows(Context& context, Replicas& replicas, const Inbox& inbox, Receiver& receiver,
          Seeded seeded);

  /// To be called when the record or the layout in force changes.
  void update_plan();
  /// So that it can be pulled back. The job may be standing still until it has been.
  bool has_an_old_tile_gone() const;

  void new_cursor(const wire::Cursor& cursor);
  void receive(NodeId from, const wire::Inputs& inputs);
  void replayed(const Replica& replica, const Computed& computed);
  void diverged(TileId tile, const std::string& why);
  void advance();

  bool contains(TileId tile) const { return shadows_.contains(tile); }
  std::size_t size() const { return shadows_.size(); }
  std::uint64_t live_bytes() const;
  Seconds first_seed_due() const { return pulls_.first_due(); }
  /// It is no shadow, or all that it has replayed has been found to match its owner's.
  bool is_true(const Replica& replica) const {
    return !comparisons_.mismatch() &&
           (!contains(replica.id) || comparisons_.open_before(replica.id, replica.step) == 0);
  }
  bool waits_for_memory() const { return pulls_.waits_for_memory(); }

  /// The first step whose inputs this shadow, or any, may yet need.
  Step oldest_step(TileId tile) const;
  Step oldest_step() const;

  /// The drain is taking a shortcut, in which this shadow is not to compute.
  bool awaits_boundary(TileId tile) const;
  /// A kernel may get its process killed, and must not take two holders of the save at once. So
  /// such a node runs none that the owner has yet to survive.
  bool awaits_owner(const Replica& shadow) const;
  /// A shortcut may come, and a shadow from the same owner has computed already.
  bool is_owner_tried(TileId tile) const;

 private:
  void follow_record();
  void note_resizes();
  void find_partners();
  std::map<TileId, NodeId> wanted() const;
  void add(TileId tile, Shadow shadow);
  void drop(const std::set<TileId>& tiles);
  void seed_again(const std::set<TileId>& tiles);
  void feed_closed(NodeId source, std::uint64_t transfer);
  void start_afresh_if_told();
  void seed_at_boundary_if_told();
  void pulled(wire::Pull& pull);
  void arrived(TileId tile, Result<Pulls::Unpacked> seed);
  void expect_seeds();
  void report(wire::Comparison difference);
  bool can_take_over(TileId tile) const;
  void take_over();

  Context& context_;
  Replicas& replicas_;
  const Inbox& inbox_;
  Seeded seeded_;
  ShadowMap shadows_;
  Pulls pulls_;
  Comparisons comparisons_{[this](wire::Comparison difference) { report(std::move(difference)); }};
  Subscriptions subscriptions_{context_, shadows_, replicas_};
  Progress progress_{context_, shadows_, comparisons_, replicas_, pulls_};
  std::set<NodeId> tried_owners_;
  std::vector<TileId> switched_;
  std::vector<TileId> old_tiles_;    ///< Given away, and to come back, but not yet let go.
  std::set<std::uint64_t> resizes_;  ///< Each from its plan until its switch.
  bool seeds_at_boundary_ = false;
  bool has_time_to_spare_ = false;
};

}  // namespace bellows::protocol
