#pragma once

#include <algorithm>
#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <ranges>
#include <unordered_map>
#include <utility>
#include <vector>

#include "base/types.hpp"
#include "plan/apartness.hpp"
#include "protocol/core/tuning.hpp"
#include "wire/message.pb.h"
#include "wire/peer.hpp"
#include "wire/stop.hpp"

namespace bellows::protocol {

/// One version of the record, indexed. The member list, read as a heap, is the tree.
class View {
 public:
  explicit View(wire::Record record);
  View(wire::Record record, Bytes serialized);

  const wire::Record& record() const { return record_; }
  const Bytes& serialized() const { return serialized_; }

  const wire::Member* member(NodeId node) const;
  std::optional<std::size_t> position(NodeId node) const;
  bool is_working(NodeId node) const;

  /// Zero for the root, and for a stranger.
  NodeId parent(NodeId node) const;
  std::vector<NodeId> children(NodeId node) const;

 private:
  void index();

  wire::Record record_;
  Bytes serialized_;
  std::unordered_map<NodeId, std::size_t> positions_;
  std::size_t fan_out_ = 0;
};

/// std::erase_if, for a list in a message.
template <class Item, class Unwanted>
int erase_if(google::protobuf::RepeatedPtrField<Item>& list, Unwanted unwanted) {
  const int before = list.size();
  list.erase(std::remove_if(list.begin(), list.end(), unwanted), list.end());
  return before - list.size();
}

/// For a record, or anything else that names one by its term and version.
bool is_newer(const auto& a, const auto& b) {
  return std::pair(a.term(), a.version()) > std::pair(b.term(), b.version());
}

/// A leaver whose turn has come.
inline bool is_draining(const wire::Member& member) {
  return member.has_deadline() && !member.queued();
}

/// What the committed layout will be once the drains and any balancing are done.
inline const wire::Layout& next_layout(const wire::Record& record) {
  return record.has_target() ? record.target() : record.layout();
}

/// The resizes whose moves are in the record's target: all but the waves.
inline auto resizes_in_target(const wire::Record& record) {
  return record.resizes() | std::views::filter([](const auto& resize) { return !resize.wave(); });
}

/// All but those that wait for another.
inline auto resizes_under_way(const wire::Record& record) {
  return record.resizes() |
         std::views::filter([](const auto& resize) { return resize.awaits() == 0; });
}

inline bool has_drains(const wire::Record& record) {
  return std::ranges::any_of(record.resizes(), &wire::Resize::drain);
}

/// The leavers hold so much of a save on that layout that a new cut is quicker than to move their
/// copies. Their tiles then go in one drain, and that cut is of its target.
bool is_deep_drain(const wire::Layout& layout, const std::function<bool(NodeId)>& leaves);
bool is_deep_drain(const View& view, const wire::Layout& layout);

bool has_ended(const wire::Record& record);
const wire::Member* find_member(const wire::Record& record, NodeId node);
const wire::Member* member_named(const wire::Record& record, const std::string& name);
std::optional<wire::Departure::Why> why_departed(const wire::Record& record, NodeId node);
/// Null unless the node is being retired, or was a short while ago.
const wire::Retirement* retirement_of(const wire::Record& record, NodeId node);
/// Why it was; empty for any other node.
std::string evidence_against(const wire::Record& record, NodeId node);
/// What the record has to say to a node that is not a member.
wire::Dismissal dismissal_of(const wire::Record& record, NodeId node);
/// The job has yet to choose what to go on from, and so may need the copies of a node that is out.
bool is_taking_stock(const wire::Record& record);
/// Whether the scheduler has asked for it. A sick node has a deadline too.
bool is_wanted_back(const wire::Record& record, const wire::Member& member);

/// What the ledger's swap compares. No two records share one.
std::string stamp_of(const wire::Record& record);

/// The stamp of one who asks, through the ledger, whether the coordinator is alive.
inline bool is_knock(const std::string& stamp) {
  return stamp.starts_with("knock.");
}

inline wire::Peer peer_of(const wire::Member& member) {
  return {member.info().id(), member.info().address()};
}

inline NodeId owner_of(const wire::Layout& layout, TileId tile) {
  return layout.nodes(static_cast<int>(layout.owners(static_cast<int>(tile))));
}

inline NodeId keeper_of(const wire::Layout& layout, TileId tile) {
  return layout.nodes(static_cast<int>(layout.keepers(static_cast<int>(tile))));
}

inline bool gives_tiles_to(const wire::Resize& resize, NodeId node) {
  return std::ranges::find(resize.nodes(), node) != resize.nodes().end();
}

/// Its nodes, without those that only keep copies.
std::vector<NodeId> owners_in(const wire::Layout& layout);
bool owns_tiles(const wire::Layout& layout, NodeId node);

inline int owner_count(const wire::Layout& layout) {
  return layout.nodes_size() - static_cast<int>(layout.idle_keepers());
}

/// Whether the node owns or keeps any tile.
bool takes_part(const wire::Layout& layout, NodeId node);

/// Whether to go back to the last checkpoint at that job time would cost no more than a save may.
inline bool has_fresh_checkpoint(const wire::Order& order, Seconds at) {
  return order.checkpoint_s() > 0 && order.checkpointed_at() > at - tuning::kMostAtRisk;
}

/// One that is long enough to skew.
inline bool is_long_stretch(const wire::Order& order) {
  return std::cmp_greater_equal(order.ahead_size(), tuning::kStepsInStretch);
}

/// Its owners decide for themselves, so only its first cursor is known.
inline bool is_open(const wire::Order& order) {
  return order.open_until() > 0;
}

/// The step at which the order's supersteps end, and the next barrier is.
/// An open order may end sooner.
inline Step horizon_of(const wire::Order& order) {
  if (is_open(order)) return order.open_until();
  return order.cursor().step() + (order.cursor().finished() ? 0 : 1 + order.ahead().size());
}

template <class Visit>
void for_each_cursor(const wire::Order& order, Visit&& visit) {
  visit(order.cursor());
  for (const auto& cursor : order.ahead()) visit(cursor);
}

/// Calls `visit(tile, future_owner)` for each move of a resize.
template <class Visit>
void for_each_move(const wire::Resize& resize, Visit&& visit) {
  for (int i = 0; i < resize.tiles_size(); ++i) {
    visit(resize.tiles(i), resize.nodes(static_cast<int>(resize.to(i))));
  }
}

/// It has been retired with no drain, and stays only while it has the last copy of something.
bool is_to_be_lost(const wire::Record& record, NodeId node);

/// What every save on that layout outlives.
plan::Apartness apartness_of(const wire::Layout& layout);
plan::Apartness apartness_between(const wire::NodeInfo& a, const wire::NodeInfo& b);
/// Whether copies on these two would outlive all that as well.
bool are_apart(const wire::NodeInfo& a, const wire::NodeInfo& b, plan::Apartness least);

/// The old owner of a moving tile, if its copy can stand in for the keeper's: it must be as far
/// from the new owner as the keeper is. Otherwise zero.
NodeId interim_holder(const View& view, const wire::Layout& source, const wire::Layout& target,
                      TileId tile);

}  // namespace bellows::protocol
