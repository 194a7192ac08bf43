#pragma once

#include <map>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "protocol/coordinator/failure/recovery.hpp"
#include "protocol/coordinator/state/coordinator_state.hpp"
#include "protocol/core/contacts.hpp"
#include "protocol/core/tasks.hpp"

namespace bellows::protocol {

/// Tells a sick node from a faulty program, when one of the program's functions throws, crashes or
/// does not return.
///
/// Kernels are pure, so a second node can make the very same call. The first is taken out of the
/// job, which goes back to its last save and comes to that superstep again. If it gets through, the
/// first node was sick. If that very call fails again, the program is at fault, and the job stops
/// before it loses another node. So it does if more nodes fail than are left. If the call is just
/// as slow there, it is only a long one. A slip (grid/slip.hpp) needs no second node.
class Trials {
 public:
  Trials(CoordinatorState& state, const Contacts& contacts, Recovery& recovery)
      : state_(state), contacts_(contacts), recovery_(recovery), tasks_(state.context.world()) {}

  void review();

  void bequeath(wire::Timers& timers) const;
  void inherit(const wire::Timers& timers);

 private:
  /// A node that has reported a fault.
  struct Suspect {
    wire::NodeInfo node;
    wire::Fault fault;
    bool is_working = true;
  };

  using Call = std::tuple<NodeId, Step, TileId>;
  /// A superstep in which no node is set aside for a call that is no longer than this.
  struct KnownLong {
    std::optional<Step> step;
    Seconds up_to = 0;
    bool is_programs = false;  ///< They were long on most nodes, or one has returned.
  };

  void read_last_words();
  void hear_failures(std::vector<Suspect> suspects);
  bool awaits_more_failures(const std::vector<Suspect>& suspects);
  std::optional<std::string> blame_program(std::vector<Suspect> suspects) const;
  bool have_others_room(const std::vector<Suspect>& suspects) const;
  void stop_for(const std::string& why);
  void hear_damage(const Suspect& suspect);
  void hear_slip(const Suspect& suspect);
  void hear_long_calls(const std::vector<Suspect>& suspects);
  void suspend_without(const Suspect& suspect);
  void compare_long_calls(std::vector<Suspect> suspects);
  void note_standstill(const std::vector<Suspect>& suspects);
  Seconds longest_returned(Step step) const;
  bool is_given_up(const Suspect& suspect) const;
  int hear_second_opinion(const Suspect& suspect);
  bool holds_up_last_resort(const Suspect& suspect) const;
  Seconds timeout(const Suspect& suspect) const;
  void give_verdicts();

  CoordinatorState& state_;
  const Contacts& contacts_;
  Recovery& recovery_;
  Step damaged_step_ = 0;  ///< The furthest at which a damaged frame has set the job back,
  int damaged_times_ = 0;  ///< and how often that has happened since it first came so far.
  Tasks tasks_;
  std::optional<Step> furthest_;  ///< That the job is known to have got, in any era.
  std::set<NodeId> heard_;  ///< Whose failure has been logged. A trial or a halt follows each.
  Seconds failures_settle_at_ = kNever;
  std::uint64_t read_in_era_ = 0;
  KnownLong known_long_;
  std::optional<Step> compared_step_;  ///< The last in which several calls were long.
  int members_at_first_ = 0;           ///< When they began to be.
  std::set<Call> long_calls_;          ///< Of working members.
  std::map<Call, Seconds> ran_for_;    ///< Those, and the ones before them in their superstep.
  Seconds long_calls_since_ = 0;       ///< When one last began or returned.
  std::optional<Step> seconded_;       ///< One that the node now trying it has found long too.
  Seconds busy_s_ = 0;                 ///< The most work that a node had in the last superstep.
  Seconds busy_before_s_ = 0;
  Seconds seen_busy_s_ = 0;
  Seconds longest_busy_s_ = 0;
};

}  // namespace bellows::protocol
