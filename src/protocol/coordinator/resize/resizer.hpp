#pragma once

#include <optional>
#include <string>

#include "protocol/coordinator/costs/survey.hpp"
#include "protocol/coordinator/resize/laggards.hpp"
#include "protocol/coordinator/resize/pace.hpp"
#include "protocol/coordinator/resize/planning.hpp"
#include "protocol/coordinator/resize/premise.hpp"
#include "protocol/coordinator/resize/uplinks.hpp"
#include "protocol/coordinator/state/coordinator_state.hpp"
#include "protocol/core/tasks.hpp"

namespace bellows::protocol {

/// Sees each resize through to its commit, or has it replaced.
class Resizer {
 public:
  Resizer(CoordinatorState& state, Survey& survey);

  Planning& planning() { return planning_; }

  const Pace& pace() const { return pace_; }

  void review();
  /// A drain's shadows wait for their owners' kernels while the save is not on disk, and some of
  /// those are so long that the switch would stall.
  bool needs_save_on_disk() const;

 private:
  using Resizes = std::vector<wire::Resize>;
  /// Resizes that are ready, with the layout that they make, and the target of those that are not.
  struct Prepared {
    Resizes resizes;
    Premise made_for;
    wire::Layout layout;
    std::optional<wire::Layout> target;
  };

  bool is_busy() const { return busy_ || planning_.is_busy(); }
  bool abort_on_mismatch();
  void abort_for(const std::string& mismatch);
  void try_again_later();
  void review_memory();
  void find_flaws();
  std::optional<std::string> flaw_in(const wire::Resize& resize);
  bool is_ready(const wire::Resize& resize) const;
  bool awaits_its_save(const wire::Resize& drain) const;
  void commit_if_ready();
  void begin_second_rounds();
  void split_off_the_ready();
  void help_the_slowest();
  Resizes choose_ready() const;
  void commit_prepared();
  void commit(Prepared prepared);

  CoordinatorState& state_;
  Survey& survey_;
  Laggards laggards_{state_, survey_};
  Pace pace_{state_, survey_, laggards_};
  Uplinks uplinks_{state_};
  Planning planning_{state_, survey_, laggards_, uplinks_};
  Tasks tasks_;
  std::uint64_t split_off_ = 0;  ///< The last wave that was, and when.
  Seconds split_at_ = -kNever;
  Seconds looked_for_slow_at_ = -kNever;
  bool busy_ = false;  ///< A layout to commit is being made.
  std::optional<Prepared> prepared_;
  Seconds lacks_memory_since_ = kNever;
  int mismatches_ = 0;
};

}  // namespace bellows::protocol
