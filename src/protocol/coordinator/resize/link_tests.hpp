#pragma once

#include <map>
#include <set>

#include "protocol/coordinator/costs/survey.hpp"
#include "protocol/coordinator/state/coordinator_state.hpp"

namespace bellows::protocol {

/// A keeper whose link carries no tiles, or crawls, would hold up every save. So a spare becomes
/// one only once it has fetched seeds or samples in good time. One that fails goes on trying.
class LinkTests {
 public:
  LinkTests(CoordinatorState& state, const Survey& survey) : state_(state), survey_(survey) {}

  void review();
  /// Unless it has passed, or is being tried.
  void call(NodeId spare);
  bool has_passed(NodeId node) const { return passed_.contains(node); }
  bool is_failing(NodeId node) const;

 private:
  Seconds time_for_sample() const;

  CoordinatorState& state_;
  const Survey& survey_;
  std::set<NodeId> passed_;
  std::map<NodeId, Seconds> due_at_;  ///< For those that are being tried.
};

}  // namespace bellows::protocol
