#pragma once

#include <array>

#include "protocol/copies/cut.hpp"
#include "wire/message.pb.h"

// What an order's goals come to. A goal says where one cut is wanted.
namespace bellows::protocol {

inline Cut cut_of(const wire::Goal& goal) {
  return {goal.step(), goal.cut()};
}

/// One that the order lacks is empty, and so is not open.
inline std::array<const wire::Goal*, 3> goals_of(const wire::Order& order) {
  return {&order.kept(), &order.next(), &order.for_disk()};
}

/// Null if the order has none for that cut.
inline const wire::Goal* goal_for(const wire::Order& order, Cut cut) {
  for (const auto* goal : goals_of(order)) {
    if (goal->cut() != 0 && cut_of(*goal) == cut) return goal;
  }
  return nullptr;
}

/// Its cut is the one that the era was restored from.
inline bool is_repair(const wire::Goal& goal) {
  return goal.cut() != 0 && goal.purpose() == wire::REPAIR;
}

/// Whether nodes list their copies of it for the catalog. They need not if it is a new cut on the
/// layout that computes it, since the tally then says just who holds what.
inline bool is_itemised(const wire::Goal& goal) {
  return is_repair(goal) || goal.is_moving() || goal.layout() != goal.source_layout();
}

/// Some cut is being pinned or copied.
inline bool has_open_goal(const wire::Order& order) {
  return order.kept().is_open() || order.has_next() || order.for_disk().is_open();
}

inline bool is_repairing(const wire::Order& order) {
  return order.kept().is_open() && is_repair(order.kept());
}

/// The copies of some save go before the seeds of a grow.
inline bool has_urgent_save(const wire::Order& order) {
  const auto is_urgent = [](const wire::Goal& goal) {
    return goal.is_open() && goal.purpose() == wire::RECLAIM;
  };
  return is_urgent(order.kept()) || is_urgent(order.next());
}

}  // namespace bellows::protocol
