#include <algorithm>
#include <cmath>
#include <random>

#include "plan/owners/stages.hpp"

namespace bellows::plan {
namespace {

// In tile faces. The results hardly change with any of these: see journal/planner-layouts.md.
constexpr double kHot = 1.2;
constexpr double kCold = 0.3;
constexpr double kLooseSpring = 0.15;
constexpr double kTightSpring = 1.5;
constexpr double kLeastPrice = 0.05;
constexpr double kMostPrice = 8;
constexpr double kRackPrice = 0.5;

/// A resize lasts as long as its busiest link, which may get this much busier.
constexpr double kLinkAllowance = 1.01;

// The effort is counted, not timed, so that the same problem always has the same answer.
constexpr std::size_t kMostTrials = 5'000'000;

/// How to anneal. Where a face between racks weighs more, racks take shape at a higher temperature
/// than nodes do, and being larger they take longer.
struct Schedule {
  double uplink_weight = 0;  ///< Added to the weight of a face between racks, which is 1.
  std::size_t least_sweeps = 0;
  std::size_t most_sweeps = 0;
};
constexpr Schedule kForNodes{0, 10, 200};
constexpr Schedule kForRacks{4, 100, 1200};

/// Simulated annealing on the tiles at the edges of regions, with energies in tile faces. A node's
/// load may stray from its target, against a spring, so that tiles can pass along chains of nodes.
/// Bytes have a price, which rises and falls so that the allowance is just spent.
class Annealer {
 public:
  Annealer(Draft& draft, std::span<const TileId> tiles, double allowance, double uplink_weight)
      : draft_(draft), tiles_(tiles), uplink_weight_(uplink_weight), accounts_(draft.node_count()) {
    std::vector<double> had(accounts_.size());
    for (const TileId tile : tiles) {
      const double work = draft.work()[tile];
      const NodeIndex old_owner = draft.old_owner(tile);
      unit_ += work / tiles.size();
      accounts_[owner(tile)].target += work;
      if (old_owner != kNobody) had[old_owner] += work;
      if (old_owner == owner(tile)) accounts_[old_owner].home += work;
    }
    double busiest = 0;
    for (NodeIndex node = 0; node < accounts_.size(); ++node) {
      Account& it = accounts_[node];
      moved_ += it.target - it.home;
      busiest = std::max(busiest, std::max(it.target, had[node]) - it.home);
    }
    for (NodeIndex node = 0; node < accounts_.size(); ++node) {
      Account& it = accounts_[node];
      it.least_home = std::max(it.target, had[node]) - kLinkAllowance * busiest;
    }
    needed_ = moved_;
    max_moved_ = allowance * moved_ + unit_ * 1e-6;
  }

  bool run(int sweeps) {
    if (needed_ < unit_ * 1e-6) return false;
    for (int sweep = 0; sweep < sweeps; ++sweep) {
      const double progress = (sweep + 1.0) / sweeps;
      temperature_ = std::lerp(scale_ * kHot, kCold, progress);
      spring_ = scale_ * std::lerp(kLooseSpring, kTightSpring, std::pow(progress, 12));
      for (const TileId tile : tiles_) try_move(tile);
      price_ *= moved_ - needed_ > 0.8 * (max_moved_ - needed_) ? 1.1 : 0.9;
      price_ = std::clamp(price_, kLeastPrice, kMostPrice);
    }
    return settle();
  }

 private:
  /// In work, which within a band is as good as bytes.
  struct Account {
    double target = 0;
    double surplus = 0;
    double home = 0;        ///< What it owned before, and still does.
    double least_home = 0;  ///< Less would make its link the busiest.

    /// What it will have received, once it is back at its target.
    double inbound(double more_home) const { return std::max(0.0, target - home - more_home); }
  };

  NodeIndex owner(TileId tile) const { return draft_.owners()[tile]; }
  float contact(TileId tile, NodeIndex node) const {
    return draft_.geometry().contact(tile, node, draft_.owners());
  }

  void move(TileId tile, NodeIndex to) {
    const auto book = [&](NodeIndex node, double work) {
      accounts_[node].surplus += work;
      if (node == draft_.old_owner(tile)) accounts_[node].home += work;
    };
    book(owner(tile), -draft_.work()[tile]);
    if (to != kNobody) book(to, draft_.work()[tile]);
    draft_.assign(tile, to);
  }

  void try_move(TileId tile) {
    const auto faces = draft_.geometry().faces(tile);
    if (faces.empty()) return;  // It is a whole member.
    const auto dice = random_();
    const NodeIndex from = owner(tile);
    const NodeIndex to = owner(faces[(dice & 0xffff) * faces.size() >> 16].other);
    if (to == from || to == kNobody || accounts_[to].target == 0) return;
    const double work = draft_.work()[tile];
    const NodeIndex home = draft_.old_owner(tile);
    const double more_home = from == home ? -work : to == home ? work : 0;
    double more_moved = 0;
    if (more_home != 0) {
      const Account& it = accounts_[home];
      more_moved = it.inbound(more_home) - it.inbound(0);
      if (more_moved > 0 &&
          (moved_ + more_moved > max_moved_ || it.home + more_home < it.least_home))
        return;
    }
    const double stretch = 2 * work * (accounts_[to].surplus - accounts_[from].surplus + work);
    double energy = (spring_ * stretch / unit_ + scale_ * price_ * more_moved) / unit_;
    for (const auto& face : faces) {
      energy += face.area * ((owner(face.other) == from) - (owner(face.other) == to));
    }
    energy +=
        scale_ * kRackPrice * (draft_.crosses_racks(tile, to) - draft_.crosses_racks(tile, from));
    if (uplink_weight_ > 0) energy += uplink_weight_ * draft_.extra_rack_surface(tile, to);
    if (energy > 0) {
      if (energy > 10 * temperature_) return;
      if (random_() > random_.max() * std::exp(-energy / temperature_)) return;
    }
    if (!draft_.accepts(to, tile) || !draft_.has_room(to, draft_.problem().live_bytes[tile]))
      return;
    moved_ += more_moved;
    move(tile, to);
  }

  /// A node that may not receive can be made whole only with tiles that were its own.
  void fetch_back() {
    const auto missed = [&](TileId tile) {
      const NodeIndex home = draft_.old_owner(tile);
      return home != kNobody && home != owner(tile) && !draft_.receives(home) &&
             -accounts_[home].surplus > unit_ / 2;
    };
    std::vector<TileId> away;
    std::ranges::copy_if(tiles_, std::back_inserter(away), missed);
    std::ranges::stable_sort(away, {}, [&](TileId tile) {
      return contact(tile, owner(tile)) - contact(tile, draft_.old_owner(tile));
    });
    for (const TileId tile : away) {
      if (missed(tile)) move(tile, draft_.old_owner(tile));
    }
  }

  /// Brings every node back to its target. Tiles that were moving anyway are the first to go.
  bool settle() {
    fetch_back();
    std::vector<TileId> loose;
    std::vector<double> quotas(accounts_.size());
    for (const TileId tile : tiles_) {
      if (accounts_[owner(tile)].surplus > unit_ / 2) loose.push_back(tile);
    }
    std::ranges::stable_sort(loose, {}, [&](TileId tile) {
      return std::pair(owner(tile) == draft_.old_owner(tile), contact(tile, owner(tile)));
    });
    for (const TileId tile : loose) {
      if (accounts_[owner(tile)].surplus > unit_ / 2) move(tile, kNobody);
    }
    std::erase_if(loose, [&](TileId tile) { return owner(tile) != kNobody; });
    for (NodeIndex node = 0; node < quotas.size(); ++node) {
      quotas[node] = std::max(0.0, -accounts_[node].surplus);
    }
    return meet_quotas(draft_, loose, std::move(quotas));
  }

  Draft& draft_;
  const std::span<const TileId> tiles_;
  const double uplink_weight_;
  const double scale_ = 1 + uplink_weight_;  ///< Of the energies, with the heaviest face.
  std::vector<Account> accounts_;
  std::minstd_rand random_;  ///< Always the same seed: a plan is a pure function.
  double unit_ = 0;          ///< The average tile's work.
  double needed_ = 0;
  double moved_ = 0;
  double max_moved_ = 0;
  double price_ = 2;
  double temperature_ = 0;
  double spring_ = 0;
};

double surface(const Draft& draft, std::span<const TileId> tiles, double uplink_weight) {
  const auto& nodes = draft.problem().nodes;
  double area = 0;
  for (const TileId tile : tiles) {
    const NodeIndex owner = draft.owners()[tile];
    for (const auto& face : draft.geometry().faces(tile)) {
      const NodeIndex beside = draft.owners()[face.other];
      if (beside == owner) continue;
      const bool crosses_racks = beside != kNobody && nodes[beside].rack != nodes[owner].rack;
      area += face.area * (crosses_racks ? 1 + uplink_weight : 1);
    }
  }
  return area;
}

/// Leaves the draft as it was, and says so, unless the result is better.
bool anneal(Draft& draft, std::span<const TileId> tiles, double allowance,
            const Schedule& schedule) {
  const std::size_t all = draft.owners().size();
  const std::size_t sweeps = std::min({schedule.most_sweeps, all / 3, kMostTrials / all});
  if (sweeps < schedule.least_sweeps) return false;
  const Assignment before = draft.owners();
  const double max_moved_bytes = allowance * draft.moved_bytes();
  const double weight = schedule.uplink_weight;
  const double old_surface = surface(draft, tiles, weight);
  if (Annealer(draft, tiles, allowance, weight).run(static_cast<int>(sweeps)) &&
      draft.moved_bytes() <= max_moved_bytes && surface(draft, tiles, weight) < old_surface) {
    return true;
  }
  for (const TileId tile : tiles) draft.assign(tile, before[tile]);
  return false;
}

}  // namespace

void smooth(Draft& draft, std::span<const TileId> tiles, double allowance) {
  if (draft.problem().owners.empty()) return;
  if (draft.has_racks() && anneal(draft, tiles, allowance, kForRacks)) return;
  anneal(draft, tiles, allowance, kForNodes);
}

}  // namespace bellows::plan
