#include <algorithm>
#include <cmath>
#include <limits>
#include <map>
#include <span>

#include "base/check.hpp"
#include "plan/geometry.hpp"
#include "plan/keeper_rules.hpp"
#include "plan/planner.hpp"

namespace bellows::plan {
namespace {

/// Each owner's tiles are cut into this many pieces, for as many keepers. Evening out adds a few.
constexpr int kPieces = 5;
constexpr std::size_t kMostKeepers = 8;
/// For the sake of costly tiles a keeper may hold this many times its quota, and one tile more.
constexpr double kCostlyOverload = 1.25;
/// Racks can force a quota to be passed. A byte past a keeper's memory then counts this much more.
constexpr double kBeyondRoom = 10;

/// First decides how many of each owner's tiles go to which keeper, and only then which they are.
class KeeperPlan {
 public:
  KeeperPlan(const Problem& problem, const Assignment& owners)
      : problem_(problem),
        rules_(KeeperRules::best(problem, owners)),
        owner_of_(owners),
        unchanged_(owners == problem.owners),
        keepers_(owners.size(), kNobody),
        owners_(problem.nodes.size()),
        kept_(problem.nodes.size()),
        wards_(problem.nodes.size()) {
    for (TileId tile = 0; tile < owners.size(); ++tile) {
      bytes_.push_back(std::max<double>(1, problem.bytes[tile]));
      owners_[owners[tile]].open.push_back(tile);
      owners_[owners[tile]].tile_bytes += bytes_.back();
    }
    for (const NodeIndex node : rules_.ring()) {
      Owner& owner = owners_[node];
      if (owner.open.empty()) continue;
      owner.tile_bytes /= owner.open.size();
      owner.piece = (owner.open.size() + kPieces - 1) / kPieces;
    }
  }

  Assignment choose() {
    const bool recovering = std::ranges::count(problem_.owners, kNobody) > 0;
    if (recovering && !problem_.keepers.empty()) {
      for (const NodeIndex owner : rules_.ring()) keep_all_copies(owner);
    } else if (is_shallow_drain()) {
      for (const NodeIndex owner : rules_.ring()) keep_copies_in_drain(owner);
    }
    for (const bool preemptible : {true, false}) {
      std::vector<NodeIndex> group;
      for (const NodeIndex node : rules_.ring()) {
        if (problem_.nodes[node].preemptible == preemptible) group.push_back(node);
      }
      quotas_ = rules_.quotas(preemptible);
      if (!recovering && !problem_.keepers.empty()) {
        for (const NodeIndex owner : group) keep_good_pieces(owner);
      }
      deal(group);
    }
    even_out();
    cut_pieces();
    if (!recovering) part_costly_tiles();
    return keepers_;
  }

 private:
  struct Share {
    NodeIndex owner;
    NodeIndex keeper;
    int tiles;
  };
  struct Owner {
    std::vector<TileId> open;  ///< Its tiles that need a new keeper.
    double tile_bytes = 0;     ///< On average.
    int piece = 0;             ///< In tiles.
    std::vector<NodeIndex> keepers;
  };

  double excess(NodeIndex keeper) const {
    return kept_[keeper] - quotas_[keeper] +
           kBeyondRoom * rules_.beyond_room(keeper, kept_[keeper]);
  }
  bool uses(NodeIndex owner, NodeIndex keeper) const {
    return std::ranges::count(owners_[owner].keepers, keeper) > 0;
  }
  /// A host's nodes are lost together, and a keeper for two of them would take over from both.
  bool mate_uses(NodeIndex owner, NodeIndex keeper) const {
    return std::ranges::any_of(wards_[keeper], [&](NodeIndex ward) {
      return ward != owner && problem_.nodes[ward].host == problem_.nodes[owner].host;
    });
  }
  void charge(NodeIndex owner, NodeIndex keeper, double bytes) {
    kept_[keeper] += bytes;
    if (uses(owner, keeper)) return;
    owners_[owner].keepers.push_back(keeper);
    wards_[keeper].push_back(owner);
  }
  void keep(NodeIndex owner, TileId tile) {
    keepers_[tile] = problem_.keepers[tile];
    charge(owner, keepers_[tile], bytes_[tile]);
  }
  void close_kept(NodeIndex owner) {
    std::erase_if(owners_[owner].open, [&](TileId tile) { return keepers_[tile] != kNobody; });
  }

  /// After a loss the job is exposed until every copy is made, so none is made for balance alone.
  void keep_all_copies(NodeIndex owner) {
    for (const TileId tile : owners_[owner].open) {
      const NodeIndex keeper = problem_.keepers[tile];
      if (keeper != kNobody && rules_.allows(owner, keeper)) keep(owner, tile);
    }
    close_kept(owner);
  }

  std::ptrdiff_t drained_tiles() const {
    const auto is_leavers = [&](NodeIndex owner) {
      return owner != kNobody && problem_.nodes[owner].leaving;
    };
    return std::ranges::count_if(problem_.owners, is_leavers);
  }

  bool is_shallow_drain() const {
    const auto drained = drained_tiles();
    return !problem_.keepers.empty() && drained > 0 && 2 * drained < std::ssize(owner_of_);
  }

  /// Its leavers go once their copies of the kept save are elsewhere, so no other copy should move.
  /// Only the smallest pieces do, so that the tiles that need a new keeper can have one.
  void keep_copies_in_drain(NodeIndex owner) {
    std::map<NodeIndex, std::vector<TileId>> pieces;
    for (const TileId tile : owners_[owner].open) {
      const NodeIndex keeper = problem_.keepers[tile];
      if (keeper != kNobody && rules_.allows(owner, keeper)) pieces[keeper].push_back(tile);
    }
    while (pieces.size() > kMostKeepers - 2) {
      pieces.erase(
          std::ranges::min_element(pieces, {}, [](const auto& it) { return it.second.size(); }));
    }
    for (const auto& [keeper, tiles] : pieces) {
      for (const TileId tile : tiles) keep(owner, tile);
    }
    close_kept(owner);
  }

  /// Keeping every scrap would give an owner more keepers with each resize, so where some of its
  /// tiles need a new keeper anyway, the small pieces are dealt again with them.
  void keep_good_pieces(NodeIndex index) {
    const Owner& owner = owners_[index];
    std::map<NodeIndex, std::vector<TileId>> pieces;
    bool whole = true;
    for (const TileId tile : owner.open) {
      const NodeIndex keeper = problem_.keepers[tile];
      if (keeper != kNobody && rules_.allows(index, keeper)) {
        pieces[keeper].push_back(tile);
      } else {
        whole = false;
      }
    }
    whole = whole && pieces.size() <= kMostKeepers && unchanged_;
    for (auto& [keeper, tiles] : pieces) {
      if (!whole) {
        // A keeper filled to the brim now would have nothing that even_out could pass on.
        const double room = -excess(keeper) / owner.tile_bytes - owner.piece / 2.0;
        tiles.resize(std::clamp<double>(room, 0, std::min<double>(tiles.size(), owner.piece)));
        if (tiles.size() * 3 < owner.piece * 2u || mate_uses(index, keeper)) continue;
      }
      for (const TileId tile : tiles) keep(index, tile);
    }
    close_kept(index);
  }

  /// The keeper with the most to spare, but a new one for this owner while any has room. Ties go
  /// round the ring from `start`, so that neighbouring owners do not all choose alike.
  NodeIndex next_keeper(NodeIndex owner, std::size_t start) const {
    const auto& ring = rules_.ring();
    const Owner& it = owners_[owner];
    const double repeat_bytes = it.keepers.size() < kPieces ? 2.0 * it.piece * it.tile_bytes : 0;
    NodeIndex best = kNobody;
    double least = std::numeric_limits<double>::max();
    for (std::size_t i = start; i < start + ring.size(); ++i) {
      const NodeIndex keeper = ring[i < ring.size() ? i : i - ring.size()];
      double score = excess(keeper);
      if (score >= least || !rules_.allows(owner, keeper)) continue;
      if (it.keepers.size() >= kMostKeepers && !uses(owner, keeper)) continue;
      if (uses(owner, keeper)) {
        score = std::max(score, std::min(score + repeat_bytes, -it.tile_bytes));
      } else if (mate_uses(owner, keeper)) {
        score = std::max(score, std::min(score + repeat_bytes, -1.5 * it.tile_bytes));
      }
      if (score < least) std::tie(best, least) = std::pair(keeper, score);
    }
    return best;
  }

  /// A piece for each owner in turn, so that none is left with only its own host to choose from.
  void deal(const std::vector<NodeIndex>& group) {
    std::vector<int> left;
    for (const NodeIndex owner : group) left.push_back(owners_[owner].open.size());
    const std::size_t ring = rules_.ring().size();
    for (int round = 0; round < kPieces; ++round) {
      for (std::size_t i = 0; i < group.size(); ++i) {
        if (left[i] == 0) continue;
        const Owner& owner = owners_[group[i]];
        const int pieces = (left[i] + owner.piece - 1) / owner.piece;
        const int tiles = (left[i] + pieces - 1) / pieces;
        const NodeIndex keeper = next_keeper(group[i], (i + ring / 2 + round) % ring);
        shares_.push_back({group[i], keeper, tiles});
        charge(group[i], keeper, tiles * owner.tile_bytes);
        left[i] -= tiles;
      }
    }
  }

  /// Passes part of one of the shares that `from` keeps, to the node with the most to spare.
  bool relieve(NodeIndex from, std::vector<std::vector<std::size_t>>& held) {
    std::size_t best_share = 0;
    NodeIndex to = kNobody;
    double least = std::numeric_limits<double>::max();
    for (const std::size_t index : held[from]) {
      const Share& share = shares_[index];
      const Owner& owner = owners_[share.owner];
      if (share.tiles == 0) continue;
      const double limit = excess(from) - 1.25 * owner.tile_bytes;
      const auto& candidates = owner.keepers.size() < kMostKeepers ? rules_.ring() : owner.keepers;
      const double crowding = owner.keepers.size() * owner.tile_bytes / kMostKeepers;
      for (const NodeIndex keeper : candidates) {
        if (excess(keeper) > limit || excess(keeper) + crowding >= least) continue;
        if (!rules_.allows(share.owner, keeper)) continue;
        const double shared = mate_uses(share.owner, keeper) ? owner.piece * owner.tile_bytes : 0;
        // Any other share goes before one that would be left on preemptible nodes alone.
        const bool exposes =
            problem_.nodes[share.owner].preemptible && problem_.nodes[keeper].preemptible;
        const double score = excess(keeper) + crowding + shared + (exposes ? quotas_[from] : 0);
        if (score < least) std::tie(best_share, to, least) = std::tuple(index, keeper, score);
      }
    }
    if (to == kNobody) return false;
    const NodeIndex owner = shares_[best_share].owner;
    const double tile_bytes = owners_[owner].tile_bytes;
    const double gap = std::min(excess(from), (excess(from) - std::min(0.0, excess(to))) / 2);
    const double wanted = excess(to) > 0 ? (excess(from) - excess(to)) / 2 : gap;
    const int tiles =
        std::clamp<int>(std::lround(wanted / tile_bytes), 1, shares_[best_share].tiles);
    shares_[best_share].tiles -= tiles;
    kept_[from] -= tiles * tile_bytes;
    held[to].push_back(shares_.size());
    shares_.push_back({owner, to, tiles});
    charge(owner, to, tiles * tile_bytes);
    return true;
  }

  void even_out() {
    std::vector<std::vector<std::size_t>> held(kept_.size());
    for (std::size_t i = 0; i < shares_.size(); ++i) held[shares_[i].keeper].push_back(i);
    std::vector<NodeIndex> fullest = rules_.ring();
    for (std::size_t tries = 4 * fullest.size(); tries > 0 && !fullest.empty(); --tries) {
      const auto from =
          std::ranges::max_element(fullest, {}, [&](NodeIndex n) { return excess(n); });
      if (excess(*from) <= 0.02 * quotas_[*from]) break;
      if (!relieve(*from, held)) fullest.erase(from);
    }
  }

  void cut_pieces() {
    const Geometry geometry(problem_.tiling);
    const bool is_deep = 2 * drained_tiles() >= std::ssize(owner_of_);
    std::vector<std::vector<Geometry::Part>> parts(owners_.size());
    for (const Share& share : shares_) {
      if (share.tiles == 0) continue;
      auto& list = parts[share.owner];
      auto part = std::ranges::find(list, share.keeper, &Geometry::Part::node);
      if (part == list.end()) part = list.insert(part, {share.keeper, 0});
      part->share += share.tiles;
    }
    for (const NodeIndex owner : rules_.ring()) {
      // A deep drain's save has two copies once the tiles that do not move have reached their
      // keepers. So every keeper gets its share of those.
      auto& open = owners_[owner].open;
      const auto moving = std::ranges::stable_partition(open, [&](TileId tile) {
                            return !is_deep || problem_.owners[tile] == owner;
                          }).begin();
      for (const auto tiles : {std::span(open.begin(), moving), std::span(moving, open.end())})
        geometry.bisect(tiles, bytes_, parts[owner], keepers_);
    }
  }

  /// A keeper that takes over a tile makes room by passing on its own cheap ones. So where it has
  /// too few of those for a costly tile, that goes to a node which has more. But a save lasts as
  /// long as its busiest link, and where nodes have few tiles each, nearly all tiles are costly.
  void part_costly_tiles() {
    const std::vector<double> costly = work_of_costly_tiles(problem_);
    std::vector<double> cheap(owners_.size());
    for (TileId tile = 0; tile < costly.size(); ++tile)
      cheap[owner_of_[tile]] += problem_.work[tile] - costly[tile];
    std::vector<double> room = cheap;
    std::vector<double> held(owners_.size());
    for (TileId tile = 0; tile < keepers_.size(); ++tile) held[keepers_[tile]] += bytes_[tile];
    for (TileId tile = 0; tile < costly.size(); ++tile) {
      NodeIndex& keeper = keepers_[tile];
      if (cheap[keeper] >= costly[tile]) continue;
      NodeIndex best = kNobody;
      for (const NodeIndex node : rules_.ring()) {
        if (cheap[node] <= cheap[keeper] + costly[tile] / 2) continue;
        if (held[node] >= kCostlyOverload * quotas_[node]) continue;
        if (rules_.allows(owner_of_[tile], node) && (best == kNobody || room[node] > room[best]))
          best = node;
      }
      if (best == kNobody) continue;
      held[keeper] -= bytes_[tile];
      held[best] += bytes_[tile];
      keeper = best;
      room[best] -= costly[tile];
    }
  }

  const Problem& problem_;
  const KeeperRules rules_;
  const Assignment& owner_of_;
  const bool unchanged_;  ///< No tile changes owner.
  Assignment keepers_;
  std::vector<double> bytes_;  ///< Of each tile, never zero.
  std::vector<Owner> owners_;
  std::vector<double> kept_;
  std::vector<std::vector<NodeIndex>> wards_;  ///< The owners for which each node keeps tiles.
  std::vector<double> quotas_;
  std::vector<Share> shares_;
};

bool has_one_owner(const Assignment& owners) {
  return std::ranges::count(owners, owners.front()) == std::ssize(owners);
}

}  // namespace

Apartness best_apartness(const Problem& problem, const Assignment& owners) {
  return KeeperRules::best(problem, owners).apartness();
}

Assignment choose_keepers(const Problem& problem, const Assignment& owners) {
  BELLOWS_CHECK(owners.size() == problem.tiling.tile_count());
  if (has_one_owner(owners) && best_apartness(problem, owners).level == Apartness::kSameNode)
    return owners;
  Assignment keepers = KeeperPlan(problem, owners).choose();
  for (TileId tile = 0; tile < owners.size(); ++tile) {
    BELLOWS_CHECK(keepers[tile] != kNobody && keepers[tile] != owners[tile]);
  }
  return keepers;
}

}  // namespace bellows::plan
