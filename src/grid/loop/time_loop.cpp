#include "grid/loop/time_loop.hpp"

#include <numeric>
#include <tuple>
#include <utility>

#include "base/check.hpp"
#include "grid/loop/loop_run.hpp"
#include "grid/loop/results.hpp"
#include "grid/loop/takeover.hpp"
#include "grid/slip.hpp"

namespace bellows::grid {
namespace {

wire::Trail parse(std::string_view bytes) {
  wire::Trail trail;
  if (!trail.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())))
    throw Error("the record of its iteration is damaged");
  return trail;
}

bool is_at(const LoopRun& run, Step step, std::uint32_t phase, std::string_view globals) {
  return run.last_step() == step && run.decision().phase == phase &&
         run.decision().globals == globals;
}

/// Without what depends on when a helper has closed a draft.
Bytes without_drafts(std::string_view bytes) {
  wire::Trail trail = parse(bytes);
  if (trail.has_drafts()) {
    trail.clear_drafts();
    trail.clear_said();
    trail.clear_closing();
    trail.mutable_before_report()->clear_said();
  }
  return trail.SerializeAsString();
}

}  // namespace

bool is_same_course(const Decision& one, const Decision& other) {
  return std::tie(one.phase, one.globals) == std::tie(other.phase, other.globals) &&
         (one.trail == other.trail || without_drafts(one.trail) == without_drafts(other.trail));
}

bool gives_results(const Definition& definition, std::uint32_t phase) {
  return !definition.phases.at(phase).reductions.empty() ||
         phase == RuntimePhases(definition).gathering();
}

TimeLoop::~TimeLoop() {
  delete kept_.load();
}

Call TimeLoop::call(Step step) const {
  return {.function = "the loop", .step = step};
}

Decision TimeLoop::keep(std::unique_ptr<LoopRun> run) const {
  Decision decision = run->take_decision();
  if (decision.phase) delete kept_.exchange(run.release());
  return decision;
}

Decision TimeLoop::begin(const Partial& start) const {
  return run_user_code(call(0), [&] {
    delete kept_.exchange(nullptr);  // Its body may hold what the new one needs, as a Fortran unit.
    wire::Trail trail;
    std::vector<std::uint32_t> reductions(start.columns().size());
    std::iota(reductions.begin(), reductions.end(), 0);
    if (reductions.size() > definition_.reductions.size()) reductions.clear();
    record_results(definition_, reductions, 0, start, trail);
    auto run = std::make_unique<LoopRun>(definition_, definition_.first_globals, std::move(trail));
    run->replay(0);
    run->hold_opening(start.lines());
    return keep(std::move(run));
  });
}

Decision TimeLoop::decide(Step step, std::uint32_t phase, std::string_view globals,
                          std::string_view trail, const Partial& total,
                          const Chapters& chapters) const {
  return run_user_code(call(step), [&] {
    if (has_contradicted_itself_) give_up();
    std::unique_ptr<LoopRun> run(kept_.exchange(nullptr));
    if (!run || !is_at(*run, step - 1, phase, globals) || run->decision().trail != trail) {
      run.reset();
      run = std::make_unique<LoopRun>(definition_, globals, parse(trail), chapters);
      if (!run->replay(step - 1) || !is_at(*run, step - 1, phase, globals)) give_up();
    }
    run->advance(total);
    return keep(std::move(run));
  });
}

void TimeLoop::follow(Step step, const Partial& total) const {
  std::unique_ptr<LoopRun> run(kept_.exchange(nullptr));
  while (run && run->last_step() < step) {
    const Step next = run->last_step() + 1;
    if (next < step && gives_results(definition_, *run->decision().phase)) break;
    run_user_code(call(next), [&] {
      run->follow(next == step ? total : Partial());
      if (!run->decision().phase) run.reset();
    });
  }
  if (run) delete kept_.exchange(run.release());
}

void TimeLoop::give_up() const {
  has_contradicted_itself_ = true;
  throw impurity(
      "it decided otherwise when an iteration was run again, so it looks at a clock or a file, or "
      "keeps a variable of its own between iterations: keep that in the globals");
}

Decision TimeLoop::take_over(Step step, std::string_view globals, std::string_view trail,
                             const Chapters& chapters) const {
  std::string refusal;  // It is no failure of the program's code.
  Decision decision = run_user_code(call(step), [&] {
    try {
      delete kept_.exchange(nullptr);
      const wire::Trail whole = unsealed(parse(trail), chapters);
      std::unique_ptr<LoopRun> run = take_over_loop(definition_, step, globals, whole);
      return keep(std::move(run));
    } catch (const TakeoverRefused& refused) {
      refusal = refused.what();
      return Decision();
    }
  });
  if (!refusal.empty()) throw Error("this program cannot take over at step {}: {}", step, refusal);
  return decision;
}

}  // namespace bellows::grid
