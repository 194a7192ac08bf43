#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "protocol/coordinator/office/office.hpp"
#include "protocol/core/deposits.hpp"
#include "protocol/core/tasks.hpp"

namespace bellows::protocol {

/// What the coordinator knows of the deposits. Each is a *debt*: the job may not finish before it
/// has been dealt with.
class Debts {
 public:
  explicit Debts(Office& office) : office_(office), tasks_(office.context.world()) {}

  /// Looks as a term opens, when a node has gone, and when asked to.
  void review();
  void look_again() { ++wanted_; }
  /// A look has ended, well or not, that began after the last reason for one.
  bool has_looked() const { return tried_ == wanted_; }
  bool is_current() const { return listed_ == wanted_; }
  const std::string& error() const { return error_; }

  const std::vector<Deposits::Specimen>& specimens() const { return deposits_.specimens; }
  /// Those of nodes that have gone take more room than a checkpoint.
  bool are_too_many() const;
  std::vector<wire::Finding> take_findings();

  void note_judged(NodeId owner);
  /// They have computed since, and may have deposited another.
  void forget_judged_members();
  bool can_judge(const wire::Member& member) const;
  /// Gives each judge one specimen at most, of those that have been given out fewer
  /// than so many times.
  void assign(const std::vector<NodeId>& judges, int tries, wire::Audit& audit);
  bool has_any_to_try(int tries) const;
  void forget_tries() { tries_.clear(); }

 private:
  bool is_to_try(const Deposits::Specimen& specimen, int tries) const;
  bool must_judge_itself(const std::vector<NodeId>& judges);

  Office& office_;
  Tasks tasks_;
  Deposits deposits_;
  std::set<NodeId> judged_;  ///< Owners.
  std::map<std::string, int> tries_;
  /// Counts the reasons for a look. Nobody has come before the first coordinator.
  std::uint64_t wanted_ = office_.draft().term() > 1 ? 1 : 0;
  std::uint64_t tried_ = 0;
  std::uint64_t listed_ = 0;
  NodeId last_gone_ = 0;
  Seconds next_look_ = 0;         ///< Never, while one is under way.
  Seconds alone_since_ = kNever;  ///< When the job's end first had only one able judge.
  std::string error_;
};

}  // namespace bellows::protocol
