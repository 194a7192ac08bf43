#include "grid/loop/takeover.hpp"

#include <fmt/core.h>

#include <optional>
#include <utility>

namespace bellows::grid {
namespace {

using Place = wire::Trail::Place;
using Run = std::unique_ptr<LoopRun>;

/// Where the closing report of a finished job began. Format 2 says that only of a report which was
/// the whole iteration; and with between(), an iteration was no unit of the program's own.
std::optional<Place> start_of_report(const wire::Trail& trail) {
  if (trail.has_before_report()) return trail.before_report();
  if (!trail.has_changes_hash() || trail.changes_hash() != 0 || !trail.planned().empty())
    return std::nullopt;
  Place top;
  top.set_step(trail.first_step());
  return top;
}

class Handover {
 public:
  Handover(const Definition& definition, Step step, std::string_view globals, wire::Trail trail)
      : definition_(definition), step_(step), globals_(globals), trail_(std::move(trail)) {}

  Run of_unfinished_job() const {
    Run run = replay(trail_, jobs_place());
    const Differences differences = run->differences();
    refuse_ambiguity(differences);
    if (!is_accepted(differences)) {
      run.reset();  // Its body may hold what the next one needs, as a Fortran unit.
      run = with_old_globals(differences);
    }
    check_planned_phase(*run);
    check_delivery(*run);
    if (trail_.has_pending()) {
      run->hold_opening({trail_.opening().begin(), trail_.opening().end()});
    } else {
      run->take_decision();  // Before format 2 its lines were not noted, and the history has them.
    }
    return run;
  }

  Run of_finished_job() const {
    Run run = replay(trail_, jobs_place());
    Differences differences = run->differences();
    const std::optional<Place> report = start_of_report(trail_);
    // An iteration that has changed neither a field nor a global has left nothing to contradict.
    if (report && report->step() == trail_.first_step() && !trail_.has_globals())
      differences.in_last_globals = false;
    if (report && differences.in_phases) {
      run.reset();
      run = replay_without(*report);
      differences = run->differences();
      // The report's supersteps stay counted, so this iteration can have no others in their place.
      if (run->last_step() != step_) differences.in_phases = true;
    }
    if (!is_accepted(differences)) {
      run.reset();
      run = next_iteration(differences);
    }
    run->hold_opening({});
    return run;
  }

 private:
  bool has_chosen(Takeover::Globals whose) const { return definition_.takeover.globals == whose; }

  bool is_accepted(const Differences& differences) const {
    return differences.are_supersteps_alike() &&
           (!differences.in_last_globals || has_chosen(Takeover::Globals::kNew));
  }

  Place jobs_place() const {
    Place place;
    place.set_step(step_);
    place.set_phases_hash(trail_.phases_hash());
    place.set_globals_hash(trail_.globals_hash());
    place.set_last_globals_hash(hash_globals(globals_, trail_.globals_hash()));
    *place.mutable_said() = trail_.has_returned() ? trail_.closing() : trail_.said();
    return place;
  }

  Run replay(wire::Trail trail, const Place& place) const {
    auto run = std::make_unique<LoopRun>(definition_, globals_, std::move(trail));
    run->take_over(place, step_);
    return run;
  }

  /// A report has changed no field, so the cells are still those of the place where it began.
  Run replay_without(Place report) const {
    wire::Trail trail = trail_;
    trail.clear_drafts();  // They are of the report's end.
    while (!trail.results().empty() && trail.results().rbegin()->step() > report.step())
      trail.mutable_results()->RemoveLast();
    if (report.step() == trail.first_step()) {
      trail.set_first_step(step_);
      trail.clear_amendments();
      report.set_step(step_);
    }
    return replay(std::move(trail), report);
  }

  Run next_iteration(const Differences& differences) const {
    const bool is_alike = differences.are_supersteps_alike();
    if (is_alike && differences.next_phase) {
      throw TakeoverRefused(
          "it comes to other globals than the job ended with, and then runs more phases in that "
          "iteration; if they suit the cells as they are, pass `--unchecked new-globals`");
    }
    if (!has_chosen(Takeover::Globals::kOld)) {
      refuse_ambiguity(differences);
      if (is_alike) {
        throw TakeoverRefused(
            "it leaves other globals after the job's last iteration than the job has; pass "
            "`--unchecked old-globals` to begin the next with the job's, as for a clock that a new "
            "time step would rewrite, or `--unchecked new-globals`, as for a next time step that "
            "the old end had cut short");
      }
      throw TakeoverRefused(
          "it runs the job's last iteration with other {}, so nothing tells whether it wants "
          "another; to leave that one as it was and begin the next, pass `--unchecked old-globals`",
          differences.in_phases ? "phases or reductions" : "globals");
    }
    wire::Trail next;
    next.set_iteration(trail_.iteration() + 1);
    next.set_first_step(step_);
    Place top;
    top.set_step(step_);
    return replay(std::move(next), top);
  }

  /// The job's globals were made ready for one phase, so they can be given to no other.
  Run with_old_globals(const Differences& differences) const {
    const auto refusal = [&](const char* why, const char* or_else) {
      return TakeoverRefused(
          "the job stopped {} supersteps into an iteration, {}; resume the job and stop it "
          "elsewhere, or {}",
          step_ - trail_.first_step(), why, or_else);
    };
    if (differences.in_phases) {
      throw refusal("which this program begins with other phases or reductions",
                    "change only the later part");
    }
    if (!has_chosen(Takeover::Globals::kOld)) {
      throw refusal("in which this program comes to other globals",
                    differences.in_globals
                        ? "finish that iteration with the job's by `--unchecked old-globals`"
                        : "say which go with the cells: the job's by `--unchecked old-globals`, "
                          "the program's by `--unchecked new-globals`");
    }
    wire::Trail trail = trail_;
    wire::Trail::Amendment& amendment = *trail.add_amendments();
    amendment.set_step(step_);
    amendment.set_globals(std::string(globals_));
    Run run = replay(std::move(trail), jobs_place());
    const auto next = run->differences().next_phase;
    if (!next ||
        (trail_.has_pending() && trail_.pending() != short_hash_of(definition_.phases[*next]))) {
      throw refusal("with its globals made ready for a phase that this program does not run next",
                    "change only the later part");
    }
    return run;
  }

  static void refuse_ambiguity(const Differences& differences) {
    if (differences.ambiguous_kernel.empty()) return;
    throw TakeoverRefused(
        "the job has results of {} without names, and nothing else tells those reductions apart; "
        "if this program lists them in the same order, pass `--unchecked reductions`, and give "
        "them names so as not to be asked again",
        differences.ambiguous_kernel);
  }

  /// What is in transit would be lost.
  void check_delivery(const LoopRun& run) const {
    const auto next = run.decision().phase;
    if (!trail_.awaits_delivery() ||
        (next && short_hash_of(definition_.phases[*next]) == trail_.pending()))
      return;
    throw TakeoverRefused(
        "the job's last phase sent, accumulated or summed other things than it does in this "
        "program, and "
        "they are still in transit; resume the job and stop it elsewhere");
  }

  /// A job that was made with between() has its next phase in the trail, and not in its globals.
  void check_planned_phase(const LoopRun& run) const {
    const auto next = run.decision().phase;
    if (trail_.planned().empty() || !next || definition_.phases[*next].name == trail_.planned())
      return;
    throw TakeoverRefused(
        "the job was to run phase '{}' next, and this program runs '{}'; have it choose "
        "that one when loop.step() is {}",
        trail_.planned(), definition_.phases[*next].name, step_);
  }

  const Definition& definition_;
  const Step step_;
  const std::string_view globals_;
  const wire::Trail trail_;
};

}  // namespace

Takeover takeover_of(const wire::Computation& computation) {
  return {.globals = static_cast<Takeover::Globals>(computation.final_globals()),
          .are_reductions_in_order = computation.are_reductions_in_order()};
}

Run take_over_loop(const Definition& definition, Step step, std::string_view globals,
                   wire::Trail trail) {
  trail.DiscardUnknownFields();
  trail.clear_phases_run();  // They were the other program's.
  const bool has_finished = trail.has_returned();
  // The cursor's globals may be followed by the name of a frame, or of a cell that is to be read.
  const Handover handover(definition, step, globals.substr(0, definition.first_globals.size()),
                          std::move(trail));
  return has_finished ? handover.of_finished_job() : handover.of_unfinished_job();
}

}  // namespace bellows::grid
