#include "sim/checks/baseline.hpp"

#include <algorithm>

#include "protocol/core/context.hpp"
#include "protocol/core/memory.hpp"

namespace bellows::sim {

void Baseline::on_record(const wire::Record& written) {
  Holdings holdings = holdings_of(written.layout());
  for (const auto& [node, tiles] : holdings) {
    if (!before_.contains(node)) before_[node] = nominal();
  }
  layouts_.insert_or_assign(written.layout().number(), std::move(holdings));
  if (written.has_target())
    layouts_.insert_or_assign(written.target().number(), holdings_of(written.target()));
  for (const wire::Resize& resize : protocol::resizes_in_target(written))
    drained_onto_.insert(resize.nodes().begin(), resize.nodes().end());
}

void Baseline::forget_layouts_before(std::uint64_t number) {
  layouts_.erase(layouts_.begin(), layouts_.lower_bound(number));
}

Seconds Baseline::nominal() const {
  Seconds slowest = 0;
  for (const auto& [number, holdings] : layouts_) {
    slowest = std::max(slowest, step_time(cluster_, holdings));
  }
  return slowest;
}

Seconds Baseline::with_crawlers(Seconds since) const {
  Seconds slowest = nominal();
  for (const auto& [number, holdings] : layouts_) {
    std::set<NodeId> crawlers;
    Seconds at_their_speed = 0;
    for (const auto& [node, tiles] : holdings) {
      const auto [slowdown, until] = cluster_.process(node).crawl();
      if (until < since) continue;
      const Seconds crawling = slowdown * step_time(cluster_, node, tiles);
      if (before_.contains(node)) slowest = std::max(slowest, std::min(crawling, before_.at(node)));
      if (!drained_onto_.contains(node)) continue;
      crawlers.insert(node);
      at_their_speed = std::max(at_their_speed, crawling);
    }
    if (!crawlers.empty() && !can_do_without(holdings, crawlers))
      slowest = std::max(slowest, at_their_speed);
  }
  return slowest;
}

/// Each of their tiles goes to the other node that has the most room.
bool Baseline::can_do_without(const Holdings& holdings, const std::set<NodeId>& crawlers) const {
  const Scenario& scenario = cluster_.scenario();
  const auto bytes_of = [&](TileId tile) { return scenario.workload.engine().live_bytes(tile); };
  std::vector<std::uint64_t> held;
  for (const auto& [node, tiles] : holdings) {
    if (crawlers.contains(node)) continue;
    held.push_back(0);
    for (const TileId tile : tiles) held.back() += bytes_of(tile);
  }
  for (const NodeId crawler : crawlers) {
    for (const TileId tile : holdings.at(crawler)) {
      const auto taker = std::ranges::min_element(held);
      if (taker == held.end()) return false;
      if ((*taker += bytes_of(tile)) > protocol::capacity_of(scenario.memory_bytes)) return false;
    }
  }
  return true;
}

}  // namespace bellows::sim
