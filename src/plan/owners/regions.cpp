#include <algorithm>
#include <map>
#include <queue>
#include <tuple>

#include "plan/owners/stages.hpp"

namespace bellows::plan {
namespace {

/// Grows the takers' regions a tile at a time, always by the tile that adds least surface.
/// Bringing a tile from another rack counts as one face more.
class Grower {
 public:
  Grower(Draft& draft, std::span<const TileId> tiles, std::vector<double> quotas)
      : draft_(draft), tiles_(tiles), quotas_(std::move(quotas)), open_(draft.owners().size()) {
    for (const TileId tile : tiles) open_[tile] = true;
    for (NodeIndex node = 0; node < draft.node_count(); ++node) {
      if (quotas_[node] > 0) takers_.push_back(node);
    }
    std::ranges::sort(takers_, {}, [&](NodeIndex index) {
      return std::tuple(node(index).rack, node(index).host, index);
    });
  }

  bool run() {
    if (draft_.problem().owners.empty()) cut_afresh();
    extend_regions();
    start_regions();
    return std::ranges::all_of(tiles_, [&](TileId tile) {
      if (owner(tile) != kNobody && draft_.has_room(owner(tile), 0)) return true;
      return place_anywhere(tile);
    });
  }

 private:
  struct Offer {
    float gain;
    std::uint32_t serial;  ///< Older offers win ties, which keeps a region round.
    TileId tile;
    NodeIndex taker;

    bool operator<(const Offer& other) const {
      return std::tie(gain, other.serial) < std::tie(other.gain, serial);
    }
  };
  using Offers = std::priority_queue<Offer>;

  const Node& node(NodeIndex index) const { return draft_.problem().nodes[index]; }
  NodeIndex owner(TileId tile) const { return draft_.owners()[tile]; }
  float contact(TileId tile, NodeIndex with) const {
    return draft_.geometry().contact(tile, with, draft_.owners());
  }

  bool available(TileId tile) const {
    return open_[tile] &&
           (owner(tile) == kNobody || -quotas_[owner(tile)] > draft_.work()[tile] / 2);
  }
  bool wants(NodeIndex taker, TileId tile) const {
    return quotas_[taker] > draft_.work()[tile] / 2 && draft_.accepts(taker, tile) &&
           draft_.has_room(taker, draft_.problem().live_bytes[tile]);
  }

  void move(TileId tile, NodeIndex to) {
    const double work = draft_.work()[tile];
    if (const NodeIndex from = owner(tile); from != kNobody) quotas_[from] += work;
    quotas_[to] -= work;
    open_[tile] = false;
    draft_.assign(tile, to);
  }

  void cut_afresh() {
    std::vector<Geometry::Part> parts;
    for (const NodeIndex taker : takers_) parts.push_back({taker, quotas_[taker]});
    if (parts.empty()) return;
    std::vector<TileId> tiles(tiles_.begin(), tiles_.end());
    Assignment cut(open_.size());
    draft_.geometry().bisect(tiles, draft_.work(), parts, cut);
    for (const TileId tile : tiles) {
      if (draft_.has_room(cut[tile], draft_.problem().live_bytes[tile])) move(tile, cut[tile]);
    }
    for (const NodeIndex taker : takers_) quotas_[taker] = std::max(0.0, quotas_[taker]);
  }

  void offer(Offers& offers, TileId tile, NodeIndex taker) {
    if (!available(tile) || !wants(taker, tile)) return;
    const float gain =
        contact(tile, taker) - contact(tile, owner(tile)) - draft_.crosses_racks(tile, taker);
    offers.push({gain, ++serial_, tile, taker});
  }

  /// Gains only rise as regions grow, so a tile's newest offer is always the one that is taken.
  void take_all(Offers& offers) {
    while (!offers.empty()) {
      const Offer best = offers.top();
      offers.pop();
      if (!available(best.tile) || !wants(best.taker, best.tile)) continue;
      move(best.tile, best.taker);
      for (const auto& face : draft_.geometry().faces(best.tile)) {
        offer(offers, face.other, best.taker);
        if (!starts_.empty()) add_start(face.other);
      }
    }
  }

  /// The takers that touch what is to be had grow into it all at once.
  void extend_regions() {
    Offers offers;
    for (const TileId tile : tiles_) {
      if (!available(tile)) continue;
      for (const auto& face : draft_.geometry().faces(tile)) {
        if (owner(face.other) != kNobody) offer(offers, tile, owner(face.other));
      }
    }
    take_all(offers);
  }

  void add_start(TileId tile) {
    if (!available(tile)) return;
    const NodeIndex source = draft_.old_owner(tile);
    starts_[source == kNobody ? 0 : node(source).rack].push(
        {-contact(tile, owner(tile)), ++serial_, tile, kNobody});
  }

  void grow_from(Offers& starts, NodeIndex taker) {
    while (!starts.empty()) {
      const TileId start = starts.top().tile;
      if (available(start) && !wants(taker, start)) return;
      starts.pop();
      Offers offers;
      offer(offers, start, taker);
      take_all(offers);
    }
  }

  /// The others start new regions, one after another, from the most exposed tile: that leaves the
  /// fewest scraps for the last of them. Each looks in its own rack first.
  void start_regions() {
    for (const TileId tile : tiles_) add_start(tile);
    for (const NodeIndex taker : takers_) {
      if (const auto own = starts_.find(node(taker).rack); own != starts_.end()) {
        grow_from(own->second, taker);
      }
    }
    for (const NodeIndex taker : takers_) {
      for (auto& [rack, starts] : starts_) grow_from(starts, taker);
    }
  }

  /// For what the quotas leave over, because tiles differ: to the node that would finish it first.
  bool place_anywhere(TileId tile) {
    draft_.assign(tile, kNobody);
    const double work = draft_.work()[tile];
    NodeIndex best = kNobody;
    Seconds best_time = 0;
    for (NodeIndex index = 0; index < draft_.node_count(); ++index) {
      const Seconds time = draft_.time(index, draft_.load(index) + work, work);
      if (best != kNobody && time >= best_time) continue;
      if (draft_.accepts(index, tile) &&
          draft_.has_room(index, draft_.problem().live_bytes[tile])) {
        std::tie(best, best_time) = std::pair(index, time);
      }
    }
    draft_.assign(tile, best);
    return best != kNobody;
  }

  Draft& draft_;
  const std::span<const TileId> tiles_;
  std::vector<double> quotas_;
  std::vector<bool> open_;  ///< The tiles that may yet be taken.
  std::vector<NodeIndex> takers_;
  std::map<std::uint32_t, Offers> starts_;  ///< By the rack that they are in now.
  std::uint32_t serial_ = 0;
};

}  // namespace

bool meet_quotas(Draft& draft, std::span<const TileId> tiles, std::vector<double> quotas) {
  return Grower(draft, tiles, std::move(quotas)).run();
}

}  // namespace bellows::plan
