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
  for (const wire::Resize& resize : written.resizes()) {
    if (resize.wave()) continue;
    layouts_.insert_or_assign(resize.target().number(), holdings_of(resize.target()));
    drained_onto_.insert(resize.nodes().begin(), resize.nodes().end());
  }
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
    if (!crawlers.empty())
      slowest = std::max(slowest, std::min(at_their_speed, without(holdings, crawlers)));
  }
  return slowest;
}

/// Each of their tiles goes to the other node that would finish first, and has room.
Seconds Baseline::without(const Holdings& holdings, const std::set<NodeId>& crawlers) const {
  const Scenario& scenario = cluster_.scenario();
  const auto time_with = [&](const Holdings::value_type& held, TileId tile) {
    auto tiles = held.second;
    tiles.push_back(tile);
    std::uint64_t bytes = 0;
    for (const TileId one : tiles) bytes += scenario.workload.engine().live_bytes(one);
    const bool fits = bytes <= protocol::capacity_of(scenario.memory_bytes);
    return fits ? step_time(cluster_, held.first, tiles) : protocol::kNever;
  };
  Holdings others = holdings;
  std::erase_if(others, [&](const auto& held) { return crawlers.contains(held.first); });
  for (const NodeId crawler : crawlers) {
    for (const TileId tile : holdings.at(crawler)) {
      const auto taker = std::ranges::min_element(
          others, {}, [&](const auto& held) { return time_with(held, tile); });
      if (taker == others.end() || time_with(*taker, tile) == protocol::kNever)
        return protocol::kNever;
      taker->second.push_back(tile);
    }
  }
  return step_time(cluster_, others);
}

}  // namespace bellows::sim
