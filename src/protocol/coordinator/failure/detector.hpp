#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "protocol/coordinator/failure/last_copy.hpp"
#include "protocol/coordinator/failure/links.hpp"
#include "protocol/coordinator/failure/recovery.hpp"
#include "protocol/coordinator/failure/refusals.hpp"
#include "protocol/coordinator/failure/roll_call.hpp"
#include "protocol/coordinator/state/coordinator_state.hpp"
#include "protocol/core/contacts.hpp"

namespace bellows::protocol {

/// Looks into suspicions, and removes the nodes that are dead or cannot be worked with.
class Detector {
 public:
  Detector(CoordinatorState& state, Contacts& contacts, Recovery& recovery, LastCopy& last_copy)
      : state_(state), contacts_(contacts), recovery_(recovery), last_copy_(last_copy) {}

  void receive(NodeId accuser, const wire::Suspicion& suspicion);

  /// Finds out whether a member is alive, giving it the whole failure timeout to answer.
  void probe(NodeId node);

  /// From a node on the same machine, which can look its process up.
  void hear_of_death(NodeId node);

  /// A member has found that its own link crawls.
  void retire_crawler(NodeId node, const std::string& evidence);

  void review();
  bool is_idle() const { return cases_.empty() && verdicts_.empty() && links_.is_idle(); }
  /// Nothing waits for a newcomer, and a successor will hear of its silence again.
  bool is_idle_but_for_newcomers() const;

 private:
  struct Case {
    Seconds opened_at = 0;
    Seconds verdict_at = 0;
    Seconds next_ping = 0;
    Seconds pressed_at = kNever;  ///< Since then it is pinged in every round of the roll call.
  };
  /// An eviction that the ledger has yet to confirm.
  struct Verdict {
    wire::Member member;
    Seconds at = 0;
  };

  Seconds reached_at(NodeId node) const;
  bool is_a_child_overdue() const;
  void open(NodeId node, Seconds patience);
  /// Returns whether the case is closed.
  bool review(NodeId node, Case& open_case);
  void review_refusals();
  void note_the_silent();
  void bypass_the_unanswering();
  void probe_those_awaited();
  bool is_refused(NodeId node) const;
  const char* sign_of_loss(NodeId node) const;
  bool may_believe_refusal(const wire::Member& member, const Case& open_case) const;
  Seconds time_waited() const;
  Seconds worth_of_save() const;
  Seconds patience_for(const wire::Member& lost) const;
  LastCopy::Stays those_heard(Seconds since) const;
  bool is_safe_with_those_heard(Seconds since) const;
  bool would_take_the_save_along(const wire::Member& member, Seconds since) const;
  bool waits_for_the_save(const wire::Member& member, const Case& open_case);
  bool may_put_out(NodeId node);
  bool review_the_living(const wire::Member& member, const Case& open_case);
  void press(const std::set<NodeId>& suspects);
  bool may_convict(NodeId node, const Case& open_case) const;
  std::vector<NodeId> silent_with(NodeId node, Seconds since) const;
  void evict_the_sick();
  void stand_down(const wire::Retirement& retirement);
  void name_itself_in_history(const wire::Retirement& retirement);
  void put_out(NodeId node, const std::string& why, wire::Departure::Why how);
  void evict(NodeId node, const std::string& why, wire::Departure::Why how);
  /// Returns whether the verdict is done with.
  bool review(const Verdict& verdict);

  CoordinatorState& state_;
  Contacts& contacts_;
  Recovery& recovery_;
  LastCopy& last_copy_;
  RollCall roll_call_{state_, contacts_};
  Refusals refusals_{state_, contacts_};
  std::map<NodeId, Case> cases_;
  std::vector<Verdict> verdicts_;
  mutable std::map<Seconds, bool> is_safe_since_;  ///< Until the next eviction, or review.
  Seconds next_probing_ = kNever;
  Links links_{state_, contacts_};
  enum class Naming { kNotBegun, kUnderWay, kDone };
  Naming naming_ = Naming::kNotBegun;  ///< Of this node as sick, without the ledger.
  const Seconds began_at_ = state_.context.now();
  Seconds unheard_since_ = kNever;  ///< Since then, verdicts have waited only for the save's sake.
  Seconds last_waited_at_ = -kNever;
  Seconds outnumbered_at_ = -kNever;  ///< The same, with no majority.
  Seconds stuck_since_ = kNever;      ///< Since then, a living node has kept the job from running.
  bool is_anyone_kept_ = false;       ///< For that reason, in the last review.
};

}  // namespace bellows::protocol
