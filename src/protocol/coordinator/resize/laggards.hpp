#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "protocol/coordinator/costs/survey.hpp"
#include "protocol/coordinator/resize/controller.hpp"
#include "protocol/coordinator/state/coordinator_state.hpp"

namespace bellows::protocol {

/// Sets aside the newcomers that hold up a resize, for a while, so that the others can join.
class Laggards {
 public:
  Laggards(CoordinatorState& state, Survey& survey) : state_(state), survey_(survey) {}

  /// Gives the reason, if the resize should be planned again.
  std::optional<std::string> review(const wire::Resize& resize, const Ruling& ruling);

  /// These are ready, and leave the wave. The rest are still measured against them.
  void split_off(const wire::Resize& wave, const std::set<NodeId>& ready);

  /// If the node has been found slow, sets it aside with a clean slate, as it may yet recover.
  bool try_again_later(NodeId node);

  /// For longer each time.
  void set_aside(NodeId node);
  bool is_set_aside(NodeId node) const;
  bool has_a_past(NodeId node) const { return is_set_aside(node) || aside_.contains(node); }
  bool is_known_slow(NodeId node) const;

  void forget_old();

 private:
  /// The least that the deepest debt has been since the last seed came.
  struct Best {
    Seconds debt_s = kNever;
    Seconds at = 0;
  };
  struct Doubt {
    Seconds slow_for_s = 0;  ///< Less the time for which it has not been.
    Seconds as_of = 0;
  };
  struct Race {
    Best best;
    Seconds reviewed_at = 0;
    std::map<NodeId, Doubt> doubts;
    std::map<NodeId, Seconds> heard_at;
    std::optional<Seconds> half_ready_after;
    std::size_t split_off = 0;
    double split_off_bytes = 0;
    Seconds longest_step_s = 0;  ///< So far, since phases differ.
  };
  struct Aside {
    Seconds until = 0;
    int times = 0;
  };

  bool stays_too_slow(const wire::Resize& resize, NodeId node, const Ruling::Each& ruled);
  std::optional<NodeId> find_stuck(const wire::Resize& resize, const Ruling& ruling);
  Seconds seeded_at(const wire::Resize& resize, int index, const Ruling::Each& ruled);
  std::set<NodeId> find_hindrances(const wire::Resize& resize, const Ruling& ruling);
  double bytes_due(const wire::Resize& resize, const Ruling& ruling);
  void give_less_to(NodeId node, const wire::Resize& resize, const Ruling& ruling);

  CoordinatorState& state_;
  Survey& survey_;
  std::map<std::uint64_t, Race> races_;  ///< For each resize.
  /// The longest that half of a resize's nodes have needed to be ready. It outlasts a plan, as
  /// those who keep their shadows are ready at once in the next.
  Seconds seeding_s_ = 0;
  std::map<NodeId, Aside> aside_;
  Seconds next_estimate_ = 0;
  std::set<Seconds>
      tried_for_;  ///< The deadline for which a drain last did without slow newcomers.
};

}  // namespace bellows::protocol
