#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <tuple>
#include <vector>

#include "protocol/coordinator/costs/survey.hpp"
#include "protocol/copies/reconciler.hpp"

namespace bellows::protocol {

/// Frees leavers from the kept save, and from the one under way, with no new save: it has other
/// nodes fetch their copies. The moves are in the record, and belong to no resize. So neither a
/// later request nor an abort takes back a copy that has moved.
class CopyMover {
 public:
  CopyMover(CoordinatorState& state, const Survey& survey) : state_(state), survey_(survey) {}

  void review();
  bool has_moves_for(const wire::Goal& goal) const;
  /// Its moves only stand in for some keepers, and the others still have to fetch their copies.
  bool has_slow_keeper(const wire::Goal& goal) const;
  /// Fills in which cuts can do without their leavers.
  void describe(Facts& facts) const;

 private:
  /// Why a cut's copies are not moved.
  enum class Bar : std::uint8_t {
    kNone,
    kNoPlace,  ///< The nodes that stay cannot hold them as far apart.
    kTooMany,  ///< A deep drain has come, whose own cut is quicker.
    kStuck,    ///< It has been tried.
  };
  struct Course {
    Bar bar = Bar::kNone;
    std::pair<Seconds, std::size_t> first_left;  ///< The earliest deadline, and its tiles to go.
    Seconds progressed_at = 0;
    std::set<NodeId> slow_keepers;  ///< Others fetch their copies too.
  };

  Bar bar_to(const wire::Goal& goal) const;
  bool is_movable(const wire::Goal& goal) const;
  void watch(const wire::Goal& goal);
  void find_slow_keepers(const wire::Goal& goal);
  void plan();
  bool is_shallow() const;

  CoordinatorState& state_;
  const Survey& survey_;
  std::map<std::uint64_t, Course> courses_;  ///< By cut.
  Seconds looked_for_slow_at_ = -kNever;
  /// The record's version, and the two goals, when the moves were last planned.
  std::tuple<std::uint64_t, std::uint64_t, bool, std::uint64_t, std::uint64_t> planned_for_;
};

}  // namespace bellows::protocol
