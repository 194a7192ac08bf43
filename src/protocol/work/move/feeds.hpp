#pragma once

#include <map>
#include <vector>

#include "protocol/bulk/sender.hpp"
#include "protocol/work/tiles/inbox.hpp"
#include "protocol/work/tiles/outbox.hpp"
#include "protocol/work/tiles/replicas.hpp"

namespace bellows::protocol {

/// The owner's half of a move: it seeds a tile's shadow, feeds it the tile's inputs, and lets go of
/// the tile once the new owner has all that it needs.
class Feeds : public Supply {
 public:
  Feeds(Context& context, Replicas& replicas, const Inbox& inbox, Outbox& outbox)
      : context_(context), replicas_(replicas), inbox_(inbox), outbox_(outbox) {}

  /// To be called when the record or the layout in force changes.
  void update_plan();

  Stock stock(NodeId receiver, const wire::Pull& pull) const override;
  void load(NodeId receiver, const wire::Pull& pull, Loaded loaded) override;
  bool has_grown_old(const wire::Pull& pull) override;

  void forward(const grid::Face& face);
  void forward(const wire::Cursor& cursor);
  void forward_hash(TileId tile, Step step, const Computed& computed);
  void receive(NodeId from, const wire::Following& following);
  void advance();

  bool is_to_move(TileId tile) const { return moves_.contains(tile); }
  bool is_fed(TileId tile) const;
  /// Whether its future owner would rather have the seed of a later step than this replica's.
  bool is_wanted_later(const Replica& replica) const;
  /// Whether it should not run yet, so that its seed can still be checked in this superstep.
  bool awaits_seeding(const Replica& replica) const;
  bool empty() const { return moves_.empty(); }

 private:
  struct Logged {
    grid::Face face;
    bool sent = false;
  };
  struct Feed {
    std::uint64_t transfer = 0;
    Step step = 0;  ///< How far the shadow has come.
    std::vector<Step> supplied_from;
    /// Even those that the future owner makes itself are kept, in case it no longer can.
    std::map<std::pair<Step, grid::Side>, Logged> log;
  };
  struct Move {
    NodeId to = 0;
    std::optional<Feed> feed;
    bool is_cost_told = false;
    int retakes = 0;
    /// A layout. The record that moves the tile on again may overtake the order that switches it.
    std::uint64_t committed_in = 0;
    Step switched_at = kNoStep;
    Step taken_at = kNoStep;  ///< The new owner has the tile at this step, and its faces.
  };
  struct Wish {
    Step step = 0;
    Seconds may_last_s = 0;
  };

  const Wish* wish_for(TileId tile) const;
  void presume_wish(NodeId of);
  void limit_waiting();
  void open(TileId tile, Move& move, const wire::Pull& pull, Step step);
  void tell_costs(NodeId to);
  void close(Move& move, bool tell);
  void send_if_needed(NodeId to, const Feed& feed, Logged& logged);
  void limit_logs();

  Context& context_;
  Replicas& replicas_;
  const Inbox& inbox_;
  Outbox& outbox_;
  std::map<TileId, Move> moves_;
  std::map<NodeId, Wish> wishes_;  ///< Of future owners, for the seeds that are still to go.
  Step waited_enough_in_ = kNoStep;
  Seconds next_look_ = 0;
  std::vector<TileId> switched_;
  std::uint64_t logged_bytes_ = 0;
  std::uint64_t max_logged_bytes_ = 0;
};

}  // namespace bellows::protocol
