#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>
#include <numeric>
#include <queue>
#include <tuple>

#include "plan/owners/stages.hpp"

namespace bellows::plan {
namespace {

constexpr Seconds kNever = std::numeric_limits<Seconds>::infinity();

/// A move must gain this part of a tile's time. Less is not worth the bytes.
constexpr double kLeastGain = 0.2;

/// Deals out tiles as if all were the average one, one at a time, from the slowest node to the one
/// that would finish first. With equal tiles that is the best balance, by the fewest moves.
class Dealer {
 public:
  Dealer(const Draft& draft, std::span<const TileId> tiles)
      : draft_(draft), held_(draft.node_count()), gained_(draft.node_count()) {
    for (const TileId tile : tiles) {
      work_ += draft.work()[tile];
      live_bytes_ += draft.problem().live_bytes[tile];
      const NodeIndex owner = draft.owners()[tile];
      ++(owner == kNobody ? homeless_ : held_[owner]);
    }
    work_ /= tiles.size();
    live_bytes_ /= tiles.size();
    const double mean = std::reduce(draft.work().begin(), draft.work().end()) / draft.work().size();
    is_costly_ = work_ > 1.5 * mean;
    if (!is_wave_) ceiling_ = ceiling(tiles);
    for (NodeIndex node = 0; node < draft.node_count(); ++node) {
      offer(node);
      ask(node);
    }
  }

  std::vector<double> quotas() {
    for (; homeless_ > 0 && !takers_.empty(); --homeless_) take();
    while (!givers_.empty() && !takers_.empty()) {
      const auto [slowest, most_bytes, giver] = givers_.top();
      const auto [soonest, fewest_bytes, taker] = takers_.top();
      const bool quicker = soonest + least_gain(soonest) * work_ / node(taker).speed < slowest;
      const bool free = soonest == ceiling_;
      if (gained_[giver] > 0) {
        givers_.pop();
      } else if (gained_[taker] < 0 || taker == giver || (slowest < kNever && has_share(taker))) {
        takers_.pop();
      } else if (quicker || (free && fewest_bytes + kLeastGain * live_bytes_ < most_bytes)) {
        give();
        take();
      } else {
        break;
      }
    }
    std::vector<double> quotas(gained_.size());
    std::ranges::transform(gained_, quotas.begin(), [&](int tiles) { return tiles * work_; });
    return quotas;
  }

 private:
  using Entry = std::tuple<Seconds, double, NodeIndex>;

  /// How long the superstep will take anyway, because of costlier tiles, if that is more than the
  /// fair time. Below it, time is free, and it is the bytes that are levelled.
  Seconds ceiling(std::span<const TileId> tiles) const {
    std::vector<double> own(draft_.node_count());
    for (const TileId tile : tiles) {
      if (draft_.owners()[tile] != kNobody) own[draft_.owners()[tile]] += draft_.work()[tile];
    }
    Seconds most = draft_.least_time();
    for (NodeIndex index = 0; index < own.size(); ++index) {
      most = std::max(most, (draft_.load(index) - own[index]) / node(index).speed);
    }
    return most > draft_.fair_time() * 1.01 ? static_cast<float>(most) : 0;
  }

  const Node& node(NodeIndex index) const { return draft_.problem().nodes[index]; }
  double load(NodeIndex index) const { return draft_.load(index) + gained_[index] * work_; }

  double bytes(NodeIndex index, int more) const {
    return draft_.live_bytes(index) + (gained_[index] + more) * live_bytes_;
  }
  bool overflows(NodeIndex index, int more) const {
    return bytes(index, more) > static_cast<double>(node(index).capacity_bytes);
  }

  /// In a wave, those who may not receive can be far behind. Newcomers must not make up for it.
  bool has_share(NodeIndex index) const {
    return is_wave_ && load(index) >= draft_.fair_time() * node(index).speed * (1 - 1e-9);
  }

  /// A costly tile that a wave leaves behind sends many cheap ones down its owner's link instead.
  /// So the odd one goes to the newcomer, as long as that is within its share.
  double least_gain(Seconds soonest) const {
    return is_wave_ && is_costly_ && soonest <= draft_.fair_time() ? -0.5 : kLeastGain;
  }

  // Rounded, so that ties between nodes are not broken by the order in which loads were summed.
  Seconds time(NodeIndex index, int more) const {
    const float exact = draft_.time(index, load(index) + more * work_, work_);
    return std::max<Seconds>(exact, ceiling_);
  }

  void offer(NodeIndex index) {
    if (held_[index] + gained_[index] <= 0) return;
    givers_.emplace(overflows(index, 0) ? kNever : time(index, 0), bytes(index, 0), index);
  }
  void ask(NodeIndex index) {
    if (draft_.receives(index) && !overflows(index, 1))
      takers_.emplace(time(index, 1), bytes(index, 1), index);
  }
  void give() {
    const NodeIndex index = std::get<NodeIndex>(givers_.top());
    givers_.pop();
    --gained_[index];
    offer(index);
  }
  void take() {
    const NodeIndex index = std::get<NodeIndex>(takers_.top());
    takers_.pop();
    ++gained_[index];
    ask(index);
  }

  const Draft& draft_;
  const bool is_wave_ = std::ranges::any_of(
      draft_.problem().nodes, [](const Node& it) { return !it.may_receive && !it.leaving; });
  double work_ = 0;  ///< Of the average tile.
  double live_bytes_ = 0;
  Seconds ceiling_ = 0;
  bool is_costly_ = false;
  int homeless_ = 0;
  std::vector<int> held_;
  std::vector<int> gained_;
  std::priority_queue<Entry> givers_;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> takers_;
};

}  // namespace

std::vector<double> choose_quotas(const Draft& draft, std::span<const TileId> tiles) {
  return Dealer(draft, tiles).quotas();
}

}  // namespace bellows::plan
