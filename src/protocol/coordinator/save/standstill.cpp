#include "protocol/coordinator/save/standstill.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "protocol/coordinator/save/tuning.hpp"

namespace bellows::protocol {

std::optional<std::string> Standstill::review(const wire::Goal& goal,
                                              const wire::GoalTally& tally) {
  const auto& context = state_.context;
  const auto& order = state_.order();
  if (state_.total->step().traffic().save_bytes() > 0) sent_at_ = context.now();
  // Once all nodes have their copies, only their inventories are awaited, and those are repeated.
  const Seconds patience = std::ldexp(tuning::kTimeoutsOfStandstill * context.failure_timeout() +
                                          (tally.all_hold() ? 0 : tuning::kMostAtRisk / 2),
                                      times_);
  const auto last = looks_.find(goal.cut());
  const bool is_new = last == looks_.end() || last->second.revision != goal.revision();
  // Bytes are counted only as supersteps end.
  if (!is_new &&
      (!context.has_passed(last->second.at + patience) ||
       (!tally.all_hold() && order.cursor().issued_at() < context.job_time() - patience / 2) ||
       order.cursor().step() <= last->second.step + 1))
    return std::nullopt;

  std::size_t copies = 0;
  if (is_itemised(goal)) {
    for (const auto& holders : state_.catalog.holders(cut_of(goal))) copies += holders.size();
  }
  std::erase_if(looks_, [&](const auto& look) {
    return look.first != order.kept().cut() && look.first != order.next().cut();
  });
  const Look now{context.now(),
                 order.cursor().step(),
                 goal.revision(),
                 {tally.owners_hold(), tally.all_hold(), copies}};
  const Look before = std::exchange(looks_[goal.cut()], now);
  if (is_new || now.reached != before.reached || sent_at_ > before.at) return std::nullopt;
  ++times_;
  return fmt::format("node {}: as the coordinator, it saw no progress for {:.0f} s, and {}",
                     context.config().info.name(), now.at - before.at, describe(goal, tally));
}

std::string Standstill::describe(const wire::Goal& goal, const wire::GoalTally& tally) const {
  const auto layout = state_.context.layout(goal.layout());
  const auto holders = state_.catalog.holders(cut_of(goal));
  for (TileId tile = 0; layout && is_itemised(goal) && tile < holders.size(); ++tile) {
    for (const NodeId node : {owner_of(*layout, tile), keeper_of(*layout, tile)}) {
      const auto* member = state_.context.view().member(node);
      if (member != nullptr && std::ranges::count(holders[tile], node) == 0)
        return fmt::format("node {} has not listed tile {}", member->info().name(), tile);
    }
  }
  return tally.owners_hold() ? "a keeper lacks a tile" : "an owner lacks a tile";
}

}  // namespace bellows::protocol
