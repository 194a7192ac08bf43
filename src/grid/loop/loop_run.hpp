#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "base/fiber.hpp"
#include "grid/drafts.hpp"
#include "grid/engine.hpp"
#include "grid/loop/snapshot_request.hpp"
#include "grid/tile/runtime_phases.hpp"
#include "grid/user_code.hpp"
#include "wire/trail.pb.h"

namespace bellows::grid {

/// How a replay differed from the record of its iteration.
struct Differences {
  bool in_phases = false;        ///< Or in their reductions. The rest then means nothing.
  std::string ambiguous_kernel;  ///< Whose results could not be told apart, if any. Likewise.
  bool in_globals = false;       ///< That the kernels of some superstep saw.
  bool in_last_globals = false;  ///< When the body next ran a phase, or returned.
  std::optional<std::uint32_t> next_phase;  ///< That phase.

  bool are_supersteps_alike() const {
    return !in_phases && ambiguous_kernel.empty() && !in_globals;
  }
};

/// One run of a program's loop, from the top of some iteration onwards. The body pauses in each
/// run() until that superstep is done, so in the ordinary course of things it is executed once.
///
/// To take over in the middle of an iteration, a new run replays the body: supersteps that are done
/// are skipped, their reductions are taken from the trail, and what it emits is dropped. All calls
/// run the program's code, and throw what that throws. The run is of no use afterwards.
class LoopRun final : private LoopContext {
 public:
  /// Stands at the top of the trail's iteration. `globals` are the cursor's.
  LoopRun(const Definition& definition, std::string_view globals, wire::Trail trail,
          Chapters chapters = nullptr);

  /// Replays up to the end of superstep `last`, and goes on to the next decision. Gives false if
  /// the body ran other phases or reductions than the trail says.
  bool replay(Step last);

  /// The same, up to a `place` that an earlier program came to. What that one emitted there is not
  /// emitted again. The next iteration begins after superstep `jobs_step` at the earliest.
  void take_over(const wire::Trail::Place& place, Step jobs_step);
  const Differences& differences() const { return differences_; }

  /// The superstep that was decided on is done, with these totals.
  void advance(const Partial& total);
  /// The same, when another node has made the decision. Its files are dropped, and if the body
  /// returns, the run ends.
  void follow(const Partial& total);

  Step last_step() const { return step; }
  const Decision& decision() const { return decision_; }
  /// Leaves it without its output.
  Decision take_decision();

  /// Before a program's first superstep: puts the output so far into the trail, after the start's
  /// `lines`.
  void hold_opening(std::vector<std::string> lines);

 private:
  void run(Phase phase, std::optional<Index> frame) override;
  const std::byte* result(std::uint32_t reduction, WhichMember member) override;
  const std::byte* cell(std::uint32_t field, const Triple& index, Index component,
                        WhichMember member) override;
  std::span<const std::byte> gather(std::uint32_t field, WhichMember member) override;
  void scatter(std::uint32_t field, std::span<const std::byte> values, WhichMember member) override;
  void emit(std::string_view line) override;
  void record(std::string_view name, double value) override;
  const std::string& draft(FileKind kind, std::string_view name) override;
  void snapshot(const Snapshot& options, std::span<const std::uint32_t> fields,
                WhichMember member) override;
  void allow_export() override {
    may_export_ = true;
    trail_.set_globals_at_export(globals);
  }

  bool are_things_in_transit() const;
  void iterate();
  bool run_body();
  void begin_iteration();
  void run_superstep(std::uint32_t phase, std::string_view after_globals);
  void count_superstep(const PhaseSpec& phase, std::string_view attached);
  void take_results();
  void renumber(std::span<wire::Trail::Result* const> results);
  void compare_last_globals(std::optional<std::uint32_t> next_phase);
  void await(std::uint32_t phase, std::string_view after_globals);
  void add_record(std::string record);
  void collect_drafts(Drafts::Occasion occasion);
  const wire::Trail::Lines& release_lines();
  void conclude();
  void seal();
  void omit_cursors_globals();
  bool is_replaying() const { return step < replay_until_; }
  bool has_strayed() const {
    return differences_.in_phases || !differences_.ambiguous_kernel.empty();
  }

  const Definition& definition_;
  const RuntimePhases runtime_phases_{definition_};
  wire::Trail trail_;
  Chapters chapters_;
  int sealed_results_ = 0;  ///< For a replay, the trail begins with those of the chapters.
  Step replay_until_ = 0;
  Differences differences_;
  std::uint64_t phases_hash_ = 0;
  std::uint64_t globals_hash_ = 0;
  int regions_around_ = 0;  ///< OpenMP's, outside the body.
  int results_taken_ = 0;
  std::map<std::uint32_t, ReductionValues> results_;  ///< The latest of each, in this iteration.
  AlignedBytes gathered_;
  const PhaseSpec* last_phase_ = nullptr;
  bool may_export_ = true;
  bool is_following_ = false;
  std::optional<wire::Trail::Place> before_report_;  ///< If the iteration were to end the job now.

  /// What is known of the earlier program, from take_over() to the first decision.
  struct Predecessor {
    Step jobs_step = 0;
    std::optional<std::uint64_t> last_globals_hash;
    wire::Trail::Lines said;
    std::vector<std::string> held;  ///< What this body has emitted in the same place.
    std::set<std::string> series;
    std::vector<std::string> held_records;
  };
  std::optional<Predecessor> predecessor_;

  Output output_;
  Drafts drafts_;
  std::optional<wire::Trail::Drafts> earlier_drafts_;  ///< The trail's, until the replay's end.
  Drafts::Numbers owed_;                               ///< Those that waited there.
  wire::Trail::Lines said_;       ///< This iteration's lines since its last superstep.
  std::set<std::string> series_;  ///< And those of its snapshots.
  Decision decision_;             ///< In the making, while the body runs.
  Fiber fiber_{[this] { iterate(); }};
};

/// As in Trail.pending.
std::uint32_t short_hash_of(const PhaseSpec& phase);

/// As in Trail.globals_hash, which was `so_far` before a superstep with these globals.
std::uint64_t hash_globals(std::string_view globals, std::uint64_t so_far);

}  // namespace bellows::grid
