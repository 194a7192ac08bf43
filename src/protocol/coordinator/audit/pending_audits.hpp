#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/coordinator/state/coordinator_state.hpp"
#include "protocol/core/deposits.hpp"
#include "protocol/core/tasks.hpp"

namespace bellows::protocol {

/// What the coordinator knows of the deposits. Each is a *debt*: the job may not finish before it
/// has been dealt with.
class PendingAudits {
 public:
  explicit PendingAudits(CoordinatorState& state) : state_(state), tasks_(state.context.world()) {}

  /// Looks as a term opens, when a node has gone, and when asked to.
  void review();
  void look_again() { ++wanted_; }
  /// A look has ended, well or not, that began after the last reason for one.
  bool has_looked() const { return tried_ == wanted_; }
  bool is_current() const { return listed_ == wanted_; }
  const std::string& error() const { return error_; }

  const std::vector<Deposits::AuditSample>& audit_samples() const {
    return deposits_.audit_samples;
  }
  /// Those of nodes that have gone take more room than a checkpoint.
  bool are_too_many() const;
  std::vector<wire::Finding> take_findings();

  /// As cursors are issued.
  void note_phase(const wire::Cursor& cursor);
  /// Another node has judged an audit sample of that owner's, in that phase.
  void note_judged(NodeId owner, std::uint32_t phase);
  /// That very deposit has been judged.
  void note_paid(const std::string& path, const wire::Comparison& comparison);
  /// It has agreed with another machine, and none of its deposits can be kept.
  void clear_all_of(NodeId owner);
  /// They have computed since, and may have deposited another.
  void forget_judged_members();
  bool can_judge(const wire::Member& member) const;
  /// Gives each judge one audit sample at most, of those that have been given out fewer
  /// than so many times.
  void assign(const std::vector<NodeId>& judges, int tries, wire::Audit& audit);
  bool has_any_to_try(int tries) const;
  void forget_tries() { tries_.clear(); }

 private:
  /// What need not be judged any more. A copy goes with each look.
  struct Cleared {
    /// By owner, with the phases that a fresh audit sample has been judged in.
    std::map<NodeId, std::set<std::uint32_t>> judged;
    std::set<NodeId> wholly;
    std::map<std::string, NodeId> paid;    ///< The owners, by path.
    std::set<std::uint32_t> recurring;     ///< Phases that have run more than once.
    std::optional<std::string> last_host;  ///< If the job has finished on only one.

    bool operator()(const Deposits::AuditSample& audit_sample) const;
  };

  void drop_the_cleared();
  std::optional<std::string> last_host() const;
  const wire::Member* choose_judge(const Deposits::AuditSample& audit_sample,
                                   const std::vector<NodeId>& judges, const std::set<NodeId>& taken,
                                   bool is_alone) const;
  bool is_to_try(const Deposits::AuditSample& audit_sample, int tries) const;
  bool must_judge_itself(const std::vector<NodeId>& judges);

  CoordinatorState& state_;
  Tasks tasks_;
  Deposits deposits_;
  Cleared cleared_;
  std::map<std::string, int> tries_;
  /// Counts the reasons for a look. Nobody has come before the first coordinator.
  std::uint64_t wanted_ = state_.draft().term() > 1 ? 1 : 0;
  std::uint64_t tried_ = 0;
  std::uint64_t listed_ = 0;
  NodeId last_gone_ = 0;
  Seconds next_look_ = 0;         ///< Never, while one is under way.
  Seconds alone_since_ = kNever;  ///< When the job's end first had only one able judge.
  std::string error_;
};

}  // namespace bellows::protocol
