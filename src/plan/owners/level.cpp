#include <algorithm>
#include <set>

#include "plan/owners/stages.hpp"

namespace bellows::plan {
namespace {

/// A step time this close to the least conceivable is left alone.
constexpr double kCloseEnough = 1.02;
/// An exchange must shorten the slowest node's time by this part.
constexpr double kLeastGain = 0.002;
/// How many of the quickest nodes are tried as partners, before all are.
constexpr int kPartners = 24;
/// Bounds the exchanges that are weighed, and so the time that a plan takes.
constexpr std::int64_t kMaxTrials = 5'000'000;
constexpr TileId kNoTile = ~TileId{0};

class Leveller {
 public:
  Leveller(Draft& draft, double max_moved_bytes)
      : draft_(draft), max_moved_bytes_(max_moved_bytes), times_(draft.node_count()) {
    for (NodeIndex node = 0; node < draft.node_count(); ++node) {
      if (!draft.problem().nodes[node].leaving) rank(node);
    }
  }

  void run() {
    while (trials_ < kMaxTrials) {
      const auto [time, slowest] = *by_time_.rbegin();
      if (time <= draft_.least_time() * kCloseEnough) return;
      auto exchange = best_exchange(slowest, /*swap=*/false, kPartners);
      if (!exchange) exchange = best_exchange(slowest, /*swap=*/true, kPartners);
      if (!exchange) exchange = best_exchange(slowest, /*swap=*/true, draft_.node_count());
      if (!exchange) return;
      draft_.assign(exchange->given, exchange->partner);
      if (exchange->taken != kNoTile) draft_.assign(exchange->taken, slowest);
      rank(slowest);
      rank(exchange->partner);
    }
  }

 private:
  struct Exchange {
    TileId given;
    NodeIndex partner;
    TileId taken;
  };

  /// The work of the node's two costliest tiles.
  std::pair<double, double> costliest(NodeIndex node) const {
    std::pair<double, double> top;
    for (const TileId tile : draft_.movable(node)) {
      top.second = std::max(top.second, draft_.work()[tile]);
      if (top.second > top.first) std::swap(top.first, top.second);
    }
    return top;
  }

  void rank(NodeIndex node) {
    by_time_.erase({times_[node], node});
    times_[node] = draft_.time(node, draft_.load(node), costliest(node).first);
    by_time_.emplace(times_[node], node);
  }

  bool allowed(NodeIndex slowest, const Exchange& it) const {
    const auto& live = draft_.problem().live_bytes;
    double moved = draft_.moved_bytes() + draft_.extra_bytes(it.given, it.partner);
    std::uint64_t taken_bytes = 0;
    if (it.taken != kNoTile) {
      taken_bytes = live[it.taken];
      moved += draft_.extra_bytes(it.taken, slowest);
      if (!draft_.accepts(slowest, it.taken)) return false;
    }
    return moved <= max_moved_bytes_ && draft_.has_room(slowest, taken_bytes, live[it.given]) &&
           draft_.has_room(it.partner, live[it.given], taken_bytes);
  }

  /// The slowest is to be relieved by those who have yet to come.
  bool is_beyond_its_share(NodeIndex node, double more_work) const {
    return draft_.problem().expects_more() &&
           draft_.time(node, draft_.load(node) + more_work, 0) > draft_.least_time() * kCloseEnough;
  }

  /// Bytes decide between exchanges that do about as well, and then surface.
  double blemish(NodeIndex slowest, const Exchange& it) const {
    const auto of = [&](TileId tile, NodeIndex from, NodeIndex to) {
      const auto contact = [&](NodeIndex node) {
        return draft_.geometry().contact(tile, node, draft_.owners());
      };
      const double bytes = draft_.extra_bytes(tile, to);
      return 4.0 * ((bytes > 0) - (bytes < 0)) + contact(from) - contact(to);
    };
    return of(it.given, slowest, it.partner) +
           (it.taken == kNoTile ? 0 : of(it.taken, it.partner, slowest));
  }

  std::optional<Exchange> best_exchange(NodeIndex slowest, bool swap, int partners) {
    static const std::vector<TileId> kNothing = {kNoTile};
    const auto [first, second] = costliest(slowest);
    const Seconds now = times_[slowest];
    std::optional<Exchange> best;
    double best_score = 0;
    for (const auto& [partner_time, partner] : by_time_) {
      if (partner == slowest || partners == 0 || trials_ >= kMaxTrials) break;
      if (!draft_.receives(partner) || !draft_.has_room(partner, swap ? 0 : 1)) continue;
      --partners;
      for (const TileId given : draft_.movable(slowest)) {
        const double out = draft_.work()[given];
        for (const TileId taken : swap ? draft_.movable(partner) : kNothing) {
          ++trials_;
          const double in = swap ? draft_.work()[taken] : 0;
          if (in >= out) continue;
          const double left = std::max(in, out == first ? second : first);
          const Seconds after =
              std::max({draft_.time(slowest, draft_.load(slowest) - out + in, left),
                        draft_.time(partner, draft_.load(partner) + out - in, out), partner_time});
          const Exchange exchange{given, partner, taken};
          if (is_beyond_its_share(partner, out - in)) continue;
          if (after > now * (1 - kLeastGain) || !allowed(slowest, exchange)) continue;
          const double score =
              std::max(after, draft_.least_time()) / now + kLeastGain * blemish(slowest, exchange);
          if (!best || score < best_score) std::tie(best, best_score) = std::pair(exchange, score);
        }
      }
    }
    return best;
  }

  Draft& draft_;
  const double max_moved_bytes_;
  std::vector<Seconds> times_;
  std::set<std::pair<Seconds, NodeIndex>> by_time_;
  std::int64_t trials_ = 0;
};

}  // namespace

void level(Draft& draft, double max_moved_bytes) {
  Leveller(draft, max_moved_bytes).run();
}

}  // namespace bellows::plan
