#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string_view>

#include "base/fiber.hpp"
#include "grid/engine.hpp"
#include "grid/loop/snapshot_request.hpp"
#include "grid/user_code.hpp"
#include "wire/trail.pb.h"

namespace bellows::grid {

/// One run of a program's loop, from the top of some iteration onwards. The body pauses in each
/// run() until that superstep is done, so in the ordinary course of things it is executed once.
///
/// To take over in the middle of an iteration, a new run replays the body: supersteps that are done
/// are skipped, their reductions are taken from the trail, and what it emits is dropped. All calls
/// run the program's code, and throw what that throws. The run is of no use afterwards.
class LoopRun final : private LoopContext {
 public:
  /// Stands at the top of the trail's iteration. `globals` are the cursor's.
  LoopRun(const Definition& definition, std::string_view globals, wire::Trail trail);

  /// Replays up to the end of superstep `last`, and goes on to the next decision. Gives false if
  /// the body ran other phases or reductions than the trail says, or if `exactly`, with other
  /// globals.
  bool replay(Step last, bool exactly);

  /// Before a replay of the iteration in which an earlier program ended the job with these globals.
  void compare_with(std::string_view final_globals) { final_globals_ = final_globals; }
  /// After it: whether both programs have changed a value since its last superstep, and not alike.
  bool disagrees() const { return disagrees_; }

  /// In place of such a replay, if it would stray: whether this body ends that iteration with no
  /// more than was done in it, and asks for another. Its globals may be others, and it may go on
  /// where the earlier one only reported. The run is of no use afterwards.
  bool has_no_more_to_do(Step last, std::string_view final_globals);

  /// Before a replay of one that it left unfinished, with these globals ready for its next phase.
  void expect_pending(std::string_view its_globals) { pending_globals_ = its_globals; }
  /// After it: whether this body has come to another place, which those globals do not suit.
  bool has_turned_off() const { return has_turned_off_; }

  /// Is given a hash of the course of an iteration that has just ended, and of all that it leaves.
  using AtReturn = std::function<void(std::uint64_t course)>;

  /// The superstep that was decided on is done, with these totals. If the body then returns,
  /// `at_return` is called before another iteration begins.
  void advance(const Partial& total, AtReturn at_return);

  /// The same, but it begins no other iteration, which would have to be abandoned. Gives the
  /// course, or nothing if the body did not return. The run is of no use afterwards.
  std::optional<std::uint64_t> end_iteration(const Partial& total);

  Step last_step() const { return step; }
  const Decision& decision() const { return decision_; }
  /// Leaves it without its output.
  Decision take_decision();

  /// Before a program's first superstep: puts the output so far into the trail, after the start's
  /// `lines`.
  void hold_opening(std::vector<std::string> lines);

 private:
  void run(Phase phase) override;
  const std::byte* result(std::uint32_t reduction) override;
  const std::byte* cell(std::uint32_t field, const Triple& index, Index component) override;
  void emit(std::string_view line) override;
  void snapshot(const Snapshot& options, std::span<const std::uint32_t> fields) override;
  void allow_export() override {
    may_export_ = true;
    trail_.set_globals_at_export(globals);
  }

  void iterate();
  bool run_body();
  bool call_body();
  void begin_iteration();
  void run_superstep(std::uint32_t phase, std::string_view after_globals);
  void take_results();
  void compare_final_globals();
  void compare_with_pending(const PhaseSpec* next);
  void await(std::uint32_t phase, std::string_view after_globals);
  void say(std::string_view line);
  void release_lines();
  void conclude();
  void omit_cursors_globals();
  bool is_replaying() const { return step < replay_until_; }

  const Definition& definition_;
  const std::size_t declared_phases_;
  wire::Trail trail_;
  Step replay_until_ = 0;
  bool must_be_exact_ = false;
  bool has_strayed_ = false;
  bool is_last_iteration_ = false;
  AtReturn at_return_;
  std::uint64_t phases_hash_ = 0;
  std::uint64_t globals_hash_ = 0;
  int regions_around_ = 0;  ///< OpenMP's, outside the body.
  int results_taken_ = 0;
  std::map<std::uint32_t, ReductionValues> results_;  ///< The latest of each, in this iteration.
  const PhaseSpec* last_phase_ = nullptr;
  bool may_export_ = true;
  Bytes globals_seen_;   ///< By the kernels of the last superstep that was replayed.
  Bytes final_globals_;  ///< Until they have been compared.
  bool disagrees_ = false;
  Bytes pending_globals_;  ///< Until they have been compared.
  bool has_turned_off_ = false;
  std::uint64_t changes_hash_ = 0;
  std::uint64_t told_since_change_ =
      0;  ///< A hash of the lines and snapshots since a field changed.
  std::uint64_t told_before_step_ = 0;   ///< What that was at the last superstep.
  std::uint64_t closing_snapshots_ = 0;  ///< A hash of those since then.
  std::optional<bool> goes_on_;          ///< What the body last returned.
  Output output_;
  wire::Trail::Lines closing_;        ///< This iteration's lines since its last superstep.
  std::vector<std::string> recited_;  ///< The same, if the history may have some of them.
  Decision decision_;                 ///< In the making, while the body runs.
  Fiber fiber_{[this] { iterate(); }};
};

/// Adds the totals of `reductions` after superstep `step` to a trail. Throws Error if `total` is
/// not of those.
void record_results(const Definition& definition, std::span<const std::uint32_t> reductions,
                    Step step, const Partial& total, wire::Trail& trail);

}  // namespace bellows::grid
