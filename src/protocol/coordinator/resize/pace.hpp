#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "protocol/coordinator/costs/survey.hpp"
#include "protocol/coordinator/resize/controller.hpp"
#include "protocol/coordinator/resize/laggards.hpp"
#include "protocol/coordinator/resize/shortcut.hpp"
#include "protocol/coordinator/state/coordinator_state.hpp"

namespace bellows::protocol {

/// The one place where the controller's rule is applied. It gathers what the rule needs to know of
/// each resize, and holds the boundary for as long as the rule says.
class Pace {
 public:
  Pace(CoordinatorState& state, const Survey& survey, const Laggards& laggards)
      : state_(state), survey_(survey), laggards_(laggards) {}

  void review();
  /// As of the last review.
  const Ruling& ruling_on(const wire::Resize& resize) const;

  /// What its readiness counted on must hold until its switch.
  void committed(const wire::Resize& resize);

  /// In job time. The superstep under way does not end before this.
  Seconds boundary_not_before() const { return not_before_; }
  /// Whether the next one is not to begin yet. Only a deadline brings that about.
  bool holds_the_job() const;
  /// If it does: whether that is for this resize.
  bool is_stood_for(const wire::Resize& resize) const;
  /// Whether a node that stays needs its processors for a drain. Supersteps then wait for that.
  bool is_drain_busy() const;
  /// A stall was announced for a layout, so that must be the one which comes into force.
  bool awaits_its_switch() const { return stop_ && !state_.has_switched(); }

 private:
  /// Of a resize under way.
  struct Course {
    Ruling ruling;
    Shortcut shortcut = Shortcut::kNone;
    std::optional<bool> can_spare_newcomers;
    bool has_matched = false;  ///< Every follower has.
    bool wants_stop = false;
    Seconds published_at = kNever;  ///< In job time.
    Seconds seeded_at = kNever;
    Step step = 0;
    Seconds issued_at = 0;  ///< Of that superstep.
    Seconds lag_s = 0;
    std::map<std::size_t, bool> suffice;  ///< Whether so many of the best nodes hold the tiles.
  };
  /// What is still owed to the resizes that have been committed, and have yet to switch.
  struct Promise {
    Seconds longest_step_s = 0;
    Seconds longest_work_s = 0;
    Seconds to_switch_s = 0;
    bool has_warned = false;  ///< That the switch is awaited for longer.
    Step step = 0;            ///< In which those times were promised.
    std::vector<wire::Resize> resizes;
  };
  struct Stop {
    std::uint64_t layout = 0;  ///< That was in force.
    Seconds until = 0;
    Step passes_after = kNoStep;  ///< The cursor whose successor is let through, for a check.
    std::uint64_t checked = 0;    ///< The drain whose seeds that was for.
    bool is_announced = false;
  };

  std::vector<Follower> followers_of(const wire::Resize& resize) const;
  Follower follower_of(NodeId node, const wire::Seeding& seeding) const;
  Conditions conditions_of(const wire::Resize& resize) const;
  void mark_the_needed(const wire::Resize& drain, Course& course,
                       std::vector<Follower>& followers) const;
  bool can_spare_newcomers(Course& course) const;
  bool do_tiles_fit_without_newcomers() const;
  Seconds heaviest_step_after(const wire::Resize& resize) const;
  bool do_tiles_fit_on(const std::set<NodeId>& nodes) const;
  const Ruling& rule_on(const wire::Resize& resize);
  void warn_unchecked_leavers(std::uint64_t layout);
  void consider_shortcut(const wire::Resize& resize, Conditions conditions,
                         const std::vector<Follower>& followers, Course& course) const;
  void tell_the_nodes();
  Seconds overdue_word(const wire::Resize& resize, Seconds previous_issued_at) const;
  void renew_promise();
  bool is_news_of_commit_on_its_way() const;
  Seconds wait_for_the_news();
  bool is_promise_open() const;
  bool may_stand_still() const;
  void stand_still();
  void let_one_step_pass(const wire::Resize& drain);
  void stand_again_if_replaced();

  CoordinatorState& state_;
  const Survey& survey_;
  const Laggards& laggards_;
  std::map<std::uint64_t, Course> courses_;
  Promise promise_;
  bool wants_stop_ = false;
  std::optional<Stop> stop_;
  Seconds not_before_ = -kNever;
};

}  // namespace bellows::protocol
