#pragma once

#include <map>
#include <vector>

#include "protocol/bulk/sender.hpp"
#include "protocol/work/move/admission.hpp"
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
  /// The rate is zero if it is not known.
  void advance(double link_bytes_per_s);

  bool is_to_move(TileId tile) const { return moves_.contains(tile); }
  bool is_fed(TileId tile) const;
  /// Whether it should not run yet, so that its seed can still be checked in this superstep.
  bool awaits_seeding(TileId tile) const;
  /// Whether its future owner would rather have the seed of the next step.
  bool is_wanted_later(TileId tile) const;
  /// Some tile has yet to reach the node that it is to go to.
  bool has_seeds_to_send() const;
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
    std::uint64_t resize = 0;  ///< Zero once it is committed.
    bool is_cost_told = false;
    Seconds taken_since = 0;  ///< Its seed.
    int retakes = 0;
    /// A layout. The record that moves the tile on again may overtake the order that switches it.
    std::uint64_t committed_in = 0;
    Step switched_at = kNoStep;
    Step taken_at = kNoStep;  ///< The new owner has the tile at this step, and its faces.
  };

  Stock stock_of(NodeId receiver, TileId tile) const;
  void review_waiting();
  void review_admission(double link_bytes_per_s);
  void seed_arrived(TileId tile);
  void open(TileId tile, Move& move, const wire::Pull& pull, Step step);
  Replicas::Visit seed_visit(TileId tile, const Loaded& loaded);
  void tell_costs(NodeId to);
  void close(Move& move, bool tell);
  void send_if_needed(NodeId to, const Feed& feed, Logged& logged);
  void limit_logs(std::uint64_t cursor_bytes);

  Context& context_;
  Replicas& replicas_;
  const Inbox& inbox_;
  Outbox& outbox_;
  Tasks tasks_{context_.world()};
  std::map<TileId, Move> moves_;
  std::vector<std::uint64_t> still_seeding_;  ///< As the tiles were last ranked.
  bool are_seeds_first_ = false;
  Seconds wait_until_ = kNever;
  std::uint64_t reviewed_order_ = 0;
  Admission admission_;
  std::map<TileId, Seconds> on_their_way_;  ///< Seeds, with when they were taken.
  Seconds quickest_seed_s_ = kNever;
  std::vector<TileId> switched_;
  std::uint64_t logged_bytes_ = 0;
  std::uint64_t max_logged_bytes_ = 0;
};

}  // namespace bellows::protocol
