#pragma once

#include <cstdint>
#include <vector>

#include "protocol/coordinator/costs/survey.hpp"
#include "protocol/coordinator/resize/laggards.hpp"
#include "protocol/coordinator/resize/link_tests.hpp"
#include "protocol/coordinator/state/coordinator_state.hpp"

namespace bellows::protocol {

/// Holds the committed layout against the job's members. If those would allow a tile's copies to
/// lie further apart, the keepers are to be dealt again, if need be to nodes that own nothing.
class KeeperPlacement {
 public:
  KeeperPlacement(CoordinatorState& state, const Survey& survey, const Laggards& laggards)
      : state_(state), survey_(survey), laggards_(laggards) {}

  /// Cheap unless the layout or the members have changed.
  void review();
  bool is_due() const;
  /// The layout's nodes, and all others that could keep copies.
  Situation situation() const;
  /// A plan has been made, and is not to be made again until something changes.
  void planned() { has_planned_ = true; }
  /// Whether a plan that has taken its time is still one to commit. Its spares are tried first.
  bool accepts(const wire::Layout& target);

 private:
  bool is_candidate(const wire::Member& member) const;
  void compare();

  CoordinatorState& state_;
  const Survey& survey_;
  const Laggards& laggards_;
  LinkTests link_tests_{state_, survey_};
  std::uint64_t layout_ = 0;  ///< With the candidates, what was last reviewed.
  std::vector<NodeId> candidates_;
  bool has_planned_ = false;
};

}  // namespace bellows::protocol
