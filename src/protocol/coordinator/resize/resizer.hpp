#pragma once

#include <optional>
#include <set>
#include <string>

#include "protocol/coordinator/office/office.hpp"
#include "protocol/coordinator/office/survey.hpp"
#include "protocol/coordinator/resize/laggards.hpp"
#include "protocol/coordinator/resize/pace.hpp"
#include "protocol/coordinator/resize/proposal.hpp"
#include "protocol/coordinator/resize/uplinks.hpp"
#include "protocol/core/tasks.hpp"

namespace bellows::protocol {

/// Plans resizes, and commits or aborts each.
class Resizer {
 public:
  Resizer(Office& office, Survey& survey);

  /// A node has come, or been asked to leave. Those that follow closely go into the same resize.
  void nodes_changed();
  bool has_settled();

  /// An era has begun, so earlier plans are void.
  void recovered(bool is_uneven);

  void step_ended(const wire::StepTally& tally) { pace_.step_ended(tally); }

  void review();

  /// For the design that stops the job to move tiles: whether it should stand at the boundary.
  bool wants_job_stopped() const;

 private:
  /// What a plan was made for. If that has changed by the time it is ready, it is thrown away.
  struct Premise {
    std::uint64_t era = 0;
    std::uint64_t layout = 0;
    std::vector<std::uint64_t> resizes;
    bool operator==(const Premise&) const = default;
  };

  /// All that a node's being spare rests on. Tiles that are about to change owner cannot be given
  /// away, and the next census may show a gain.
  struct Standing {
    Premise premise;
    std::uint64_t in_force = 0;
    std::uint64_t censuses = 0;
    bool operator==(const Standing&) const = default;
  };

  /// A wave that is ready, with the layout that it makes.
  struct Prepared {
    wire::Resize resize;
    Premise made_for;
    wire::Layout layout;
  };

  Premise premise() const;
  Standing standing() const {
    return {premise(), office_.order().cursor().layout(), survey_.censuses()};
  }
  bool has_stood_long() const;
  bool is_available(NodeId node) const;
  bool abort_on_mismatch();
  void find_flaw();
  std::optional<Seconds> stall_at_switch(const wire::Resize& resize) const;
  bool is_last_chance(const wire::Resize& resize, Seconds stall) const;
  void warn_of_stall(const wire::Resize& resize, Seconds stall);
  void commit_if_ready();
  void commit_prepared_wave();
  void commit(std::uint64_t id, wire::Layout layout);
  void cut_slice();
  void commit_slice(wire::Layout layout);

  std::optional<Aim> choose_aim();
  bool has_room_for_wave() const;
  bool do_leavers_own_tiles() const;
  bool are_leavers_left_with_tiles() const;
  std::set<NodeId> waiting_newcomers() const;
  Situation situation_for(Aim aim) const;
  void plan(Aim aim);
  void note_spares(std::set<NodeId> newcomers, Standing made_for);
  void planned(Aim aim, std::optional<Proposal> proposal);
  bool is_worth_balancing(const Proposal& proposal);
  void begin(Proposal proposal);

  Office& office_;
  Survey& survey_;
  Pace pace_{office_, survey_};
  Laggards laggards_{office_, survey_, pace_};
  Uplinks uplinks_{office_};
  Tasks tasks_;
  bool busy_ = false;  ///< The planner is.
  std::optional<Prepared> prepared_;
  bool waits_for_boundary_ = false;
  std::optional<std::string> flaw_;  ///< Why the resizes under way must be replaced.
  Seconds first_change_ = kNever;
  Seconds last_change_ = -kNever;
  Seconds not_before_ = 0;
  std::uint64_t stalls_in_ = 0;  ///< The last layout that was committed with a warning.
  int mismatches_ = 0;
  std::set<NodeId> spares_;  ///< Newcomers for whom there were no tiles, as things stood.
  std::optional<Standing> spares_standing_;
  std::uint64_t balanced_census_ = 0;
  bool is_uneven_ = false;  ///< For a reason that is not noise.
  Seconds balance_pause_ = 0;
  Seconds next_balance_ = 0;
};

}  // namespace bellows::protocol
