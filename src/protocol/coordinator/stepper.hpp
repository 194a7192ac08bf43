#pragma once

#include <memory>
#include <string>
#include <vector>

#include "protocol/coordinator/lookahead.hpp"
#include "protocol/coordinator/openings.hpp"
#include "protocol/coordinator/state/coordinator_state.hpp"
#include "protocol/core/tasks.hpp"
#include "store/publish/file_kinds.hpp"

namespace bellows::protocol {

/// Ends each superstep and starts the next. It never waits for the ledger or a disk.
class Stepper {
 public:
  explicit Stepper(CoordinatorState& state) : state_(state) {}

  /// Waits until every tile has done the superstep under way, or has been restored, and then until
  /// `not_before`, in job time. True once both have come.
  bool pass_barrier(Seconds not_before);

  /// Once the barrier is reached: starts the program's decision, and says whether it has been made.
  bool has_decided();

  void new_era();
  /// Leaves the restored cursor in CoordinatorState::next_cursor, or the decision if one was
  /// needed.
  void end_restoring();

  /// Logs the superstep, and leaves the decision in CoordinatorState::next_cursor.
  void end_step();

  /// Issues CoordinatorState::next_cursor, under the committed layout if all have heard of it.
  /// Short supersteps go several at a time, unless something `needs_every_boundary`.
  void start_step(bool needs_every_boundary);
  /// Cuts the stretch under way short, if it has outlasted its time, or something
  /// `needs_every_boundary` and would have to wait. True at the moment that the horizon moves.
  bool cut_short(bool needs_every_boundary);
  /// In an open stretch. The job must then go back, and no order is open again.
  bool have_owners_diverged();
  /// Nodes do not begin the superstep that they are told of next, until they are let go.
  void hold();
  void let_go();

 private:
  using Lines = std::vector<std::string>;
  struct Decided {
    grid::Decision decision;
    std::vector<Lines> earlier_output;
    Lookahead lookahead;
  };
  wire::Cursor cursor_of(grid::Decision decision, Step step, const wire::Cursor& before) const;
  void time_phases(const wire::StepTally& tally);
  std::optional<Lookahead::LongStretch> long_stretch(std::uint32_t phase, Seconds took) const;
  const wire::StepTally* open_stretchs_tally() const;
  bool follow_open_stretch(const wire::StepTally& tally);
  std::optional<Step> furthest_reach() const;
  void tell_waiting_bodies(const wire::StepTally& tally);
  void count_supersteps(const wire::StepTally& tally);
  void log_step(Step step, const wire::Traffic& traffic, Seconds ended_at);
  void log_output(Step step, const std::vector<std::string>& output);

  CoordinatorState& state_;
  Tasks tasks_{state_.context.world()};
  std::pair<std::uint64_t, Step> deciding_;  ///< The era and the superstep.
  std::optional<grid::Decision> decision_;
  std::vector<Lines> earlier_output_;  ///< The tiles', in the stretch's other supersteps.
  /// For the thread that decides.
  std::shared_ptr<store::FileKinds> file_kinds_ = std::make_shared<store::FileKinds>();
  Lookahead lookahead_{state_.context.engine().tiling().members()};
  Openings openings_{state_.context.config().opens_regardless};
  bool waits_to_open_ = false;            ///< Until the early decisions have been used.
  bool has_ended_early_ = false;          ///< The open stretch under way.
  Seconds expected_s_ = 0;                ///< How long the stretch under way was to take.
  bool is_resumed_ = false;               ///< From the disk or the start, in this term.
  bool has_braked_ = false;               ///< In it. A second time would gain nothing.
  Seconds timed_ = 0;                     ///< When the last superstep that was timed began.
  std::optional<Seconds> counted_until_;  ///< In the order's phase_times.
};

}  // namespace bellows::protocol
