#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "protocol/coordinator/costs/survey.hpp"
#include "protocol/coordinator/resize/balancing.hpp"
#include "protocol/coordinator/resize/keeper_placement.hpp"
#include "protocol/coordinator/resize/laggards.hpp"
#include "protocol/coordinator/resize/premise.hpp"
#include "protocol/coordinator/resize/proposal.hpp"
#include "protocol/coordinator/resize/uplinks.hpp"
#include "protocol/coordinator/state/coordinator_state.hpp"
#include "protocol/core/tasks.hpp"

namespace bellows::protocol {

/// Chooses the next resize, has it planned, and begins it.
class Planning {
 public:
  Planning(CoordinatorState& state, Survey& survey, Laggards& laggards, Uplinks& uplinks)
      : state_(state),
        survey_(survey),
        laggards_(laggards),
        uplinks_(uplinks),
        tasks_(state.context.world()) {}

  /// A node has come, or been asked to leave. Those that follow closely go into the same resize.
  void nodes_changed();
  bool has_settled() const;
  /// An era has begun, so earlier plans are void.
  void recovered();

  /// A resize with a flaw goes on until its replacement is ready, which keeps what shadows it can.
  /// Waves are replaced together.
  void replace(const wire::Resize& resize, std::string flaw) {
    flaws_[resize.id()] = std::move(flaw);
  }
  bool is_replacing(const wire::Resize& resize) const;
  void forget_flaws() { flaws_.clear(); }
  /// A drain is put off by no more than a short one.
  void pause(Seconds time);

  /// Even once the resizes under way are done.
  bool are_leavers_left_with_tiles() const;

  /// Whether it is better planned again, for those who have come since it began.
  bool should_take_on_newcomers(const wire::Resize& resize) const;

  /// A drain that was planned before any costs were known, and that they now show to be uneven.
  bool was_misjudged(const wire::Resize& resize);

  void review_keepers() { keeper_placement_.review(); }
  std::optional<Aim> choose_aim();
  void plan(Aim aim);
  bool is_busy() const { return busy_; }

 private:
  using Resizes = std::vector<wire::Resize>;

  /// All that a node's being spare rests on. Tiles that are about to change owner cannot be given
  /// away, and the next census may show a gain.
  struct Standing {
    Premise premise;
    std::uint64_t in_force = 0;
    std::uint64_t censuses = 0;
    bool operator==(const Standing&) const = default;
  };

  Standing standing() const {
    return {Premise(state_.draft()), state_.order().cursor().layout(), survey_.censuses()};
  }
  double nodes_in_regrow() const;
  bool has_time_for_two_rounds() const;
  bool is_outgrown(const wire::Resize& wave) const;
  bool wants_newcomers(const wire::Resize& resize) const;
  bool has_room_beside(const wire::Resize& drain) const;
  bool has_room_for_wave() const;
  std::set<NodeId> waiting_newcomers() const;
  bool is_absorbed_by_drain(const wire::Resize& wave) const;
  Resizes going_on_beside(Aim aim) const;
  std::set<NodeId> newcomers_for_drain(const Resizes& going_on) const;
  bool may_be_given_tiles(const wire::Member& newcomer) const;
  Situation members_for(Aim aim, const Resizes& going_on) const;
  Situation situation_for(Aim aim, Situation members, const Resizes& going_on) const;
  void note_spares(std::set<NodeId> newcomers, Standing made_for);
  void change_keepers(Aim aim, Proposal proposal);
  void planned(Aim aim, const Resizes& going_on, std::optional<Proposal> proposal);
  void begin(const Proposal& proposal);

  CoordinatorState& state_;
  Survey& survey_;
  Laggards& laggards_;
  Uplinks& uplinks_;
  Balancing balancing_{state_, survey_};
  KeeperPlacement keeper_placement_{state_, survey_, laggards_};
  Tasks tasks_;
  bool busy_ = false;
  std::map<std::uint64_t, std::string> flaws_;  ///< By resize.
  bool is_short_of_room_ = false;  ///< The last drain did not fit beside the resizes under way.
  Seconds first_change_ = kNever;
  Seconds last_change_ = -kNever;
  Seconds regrew_at_ = -kNever;  ///< Job time of the last plan that expected more nodes.
  Seconds not_before_ = 0;
  bool has_tried_to_suspend_ = false;
  Seconds no_drain_before_ = 0;
  std::uint64_t judged_ = 0;                     ///< The last such drain that was looked at.
  std::map<std::uint64_t, double> planned_for_;  ///< By wave: see Proposal.
  int most_owners_ = 0;                          ///< In any layout that it has planned from.
  std::set<NodeId> spares_;  ///< Newcomers for whom there were no tiles, as things stood.
  std::optional<Standing> spares_standing_;
};

}  // namespace bellows::protocol
