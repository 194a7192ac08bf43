#pragma once

#include <cstdint>
#include <set>

#include "protocol/coordinator/state/coordinator_state.hpp"

namespace bellows::protocol {

/// Whether a node that lists this for a recovery has the chapters of its cursor.
bool comes_with_chapters(const wire::Holding& listed);

/// Gets a save's chapters for a coordinator that lacks them, from one of the nodes that have listed
/// it. They cross once, since they can take seconds. A second is asked only if the first is slow.
class ChapterSearch {
 public:
  explicit ChapterSearch(CoordinatorState& state) : state_(state) {}

  /// To be called until it returns true, when the coordinator's state has that chain.
  bool fetch(std::uint64_t last);

 private:
  CoordinatorState& state_;
  std::uint64_t wanted_ = 0;
  std::set<NodeId> asked_;
  Seconds next_question_ = 0;
};

}  // namespace bellows::protocol
